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
