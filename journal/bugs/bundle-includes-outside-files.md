# `grid add` uploaded any file that a model named

**Found by** a review of the model sandbox. 7f6e97a7 lists it as a known issue.

**Symptom.** A model with `csvfile=../unrelated/table.csv` put that file into the bundle.

**Cause.** On the client, references could lead anywhere, because public models redirect to `../IEEELineCodes.DSS`.

| Option | Outcome |
|---|---|
| Allow only the directories of the grid and the entry files | Refuses three IEEE feeders, and every wrapper that redirects to a shared model |
| Allow the directory of every redirected file | Any file that is empty or starts a block comment passes for a script, and would open its directory |
| **Allow the directory of every redirected `.dss` file, and declared roots** | Chosen. All public models and the real day's grids import without a root |

The check uses each file's target after symbolic links, and runs in the script reader, so `grid check`, `solve` and `grid add` give the same
message. A gateway does not repeat it: a bundle has no links, and its files are already uploaded.

The first version also refused a transmission model or a table that `grid.toml` names elsewhere. That broke documented grids for no gain: the user
names that file, and it must parse as what it is named for.

**Cost.** A model can still upload other `.dss` files and
the data files beside them.

**Test.** `tests/formats/grid/test_readable_directories.py`.
