# A stored model kept what its importer had misread

**Found by** an audit of upgrades.

**Symptom.** A grid that 2ed56e9 had imported published verified results that exceeded a present limit by 0.032 pu. Only health warned.

**Cause.** The cluster stores the imported model, not its files, and solved a model of any format version.

**Fix.** The model format version is 4. A fix that needs only stored data applies when the model is used, as the cap of a generator
at its `kW` does. A model that only shows that it is affected gets 409 for new forecasts, studies and batches, naming `grid add`:
every model of version 1 or 2, and one of version 3 that optimizes a regulator whose range lacks the ratio 1
(`formats/grid/misread_models.py`). The refusal starts once every host is upgraded, because `grid add` is refused until then.
Replays and exports of its earlier cases still work. Migrating the tap ranges was rejected: the stored element index lacks the taps, so
every gateway and leader would have to read all feeders.

**Cost.** Such a grid publishes nothing between the last host's upgrade and `grid add`. What a model of version 3 cannot show, such
as a continuation that edited the wrong element, remains until `grid add`, and health warns.

**Test.** `tests/formats/grid/test_misread_models.py`, and `test_stored_directory_serves_its_results_and_solves_new_cases`.

## Keeping the bundle

The next release fixed several misreadings, and a stored model shows none of them for certain. The closest is the warning about an open fuse,
which a model that opens the fuse's line also gets. So from model format 5 each version keeps its bundle, and a gateway imports it again
(`service/reimport.py`).

| Decision | Rejected, by reasoning |
|---|---|
| The manifest records the build | The importer's own digest includes the engine's version, which hosts of one build can differ in. Their gateways would replace each other's models for ever. The feeders' source digests still skip unchanged work |
| Import only while all running coordinators and workers have the gateway's build | Waiting for every host lets one dead host keep a misread model in service |
| The claim and the refusal are one etcd key under a lease | A durable record needs a format, a backup and a deletion, and a new attempt recreates it |
| Switch while no forecast is pending or due, and only if the latest forecast is valid for the new model | Switching at once makes a forecast wait for the workers to load the model, or refuses it |
| A refused model stays in service, and health reports a problem | Refusing forecasts would let a stricter importer stop a correct service |

**Cost.** Each model version stores its whole bundle, even if only one feeder changed.

**Test.** `tests/service/test_reimport.py`.

## Refusing what cannot be imported again

A health warning still let misread models publish wrong setpoints, so two of those decisions are reversed for a model of an earlier format than the release's:

- New cases get 409 if the model has no bundle, once `grid add` is possible, or if the new importer refuses its bundle. A failure of the cluster during the import refuses nothing.
- The new model replaces it even if it refuses the latest forecast. That forecast gets an error that names its row, which is better than a result from a misread model.

**Cost.** Such a grid publishes nothing until `grid add`. A model with a bundle is still used between the last host's upgrade and the end of its import. If the gateway that holds a refusal stops, it is used
until another has repeated the import.

**Test.** `test_stored_directory_serves_its_results_and_solves_new_cases` and `tests/service/test_reimport.py` replace the expected failure on a misread CGMES equivalent.
Three hosts of b9ffad89 were also upgraded one at a time, with two grids that published after each step. Within 8 s of the last, one had a new model, whose draw went from 0.73 to -0.72 Mvar
[with a cable's charging](energised-cable-lacks-charging.md), and its first case still replayed. The other, with a negative `ramp_10`, got 409 until it was corrected and added again.
