# Review of the installation and the structure

**Problem.** The packages were written in parallel, so the same logic could exist several times, and the README had not
been followed on a clean account.

## Installation

Each run had an empty home directory, so no pip, etcd or Numba cache, and Python 3.11.7. The three ran at once at
3203f41, on 32 cores with a load average of 50-190, so the times are upper bounds. One sample each.

| From | Command | Total, s | Cluster start, with etcd's download and compilation, s | Published |
|---|---|---|---|---|
| A clone | `scripts/setup runtime` (64 s), then `scripts/demo` | 158 | 70 | 5 of 5 |
| A wheel | `scripts/check-install wheel` | 143 | 62 | 2 of 2 |
| A git URL | `scripts/check-install git` | 151 | 70 | 2 of 2 |

The demo's solves took 7 s; the first run is over its target of two minutes because of pip and Numba. The README said
`pip install .` with no virtual environment, which distribution Pythons refuse. It also omitted `python3-venv`, where
a first grid comes from, why tests are skipped, and one page of the manual.

`scripts/test --numprocesses 6` in that clone took 282 s: 1,276 passed, 26 were skipped for lack of public data, and
one failed, on a checkpoint during a line search, which f440be7 fixes.

## Structure

Three searches were used: repeated runs of lines, `vulture`, and reading. Repeated lines found almost nothing, because
parallel copies share a purpose but no text. `vulture` on `src` alone found code that only tests called.

| Finding | Change |
|---|---|
| Two benchmarks of study load, each with its own readers | One, `many_users`, on the readers that `faults` uses |
| Bus look-up (3 copies), forecast digest (3), BLAS thread variables (4, not all equal), grid indexing (4), device ranges (2) | One function or constant each |
| Core count (6 copies); the generator's ignored the affinity mask | `cpu.count_cores` |
| The catalog's tests called a policy setter that the gateway bypassed | Both call `Catalog.update_policy` |
| Durable writes under `cluster.config`, time formatting in the catalog, array constructors in `model.result` | Moved to `formats.durability`, `model.forecast_time` and `model.arrays` |
| Unused: etcd's descending and keys-only reads and delete method; the master's `concave_count` and repeated correctors | Removed |
| Unnamed placement weights, verifier thresholds and storage timeouts | Named |
| The manual gave a Parquet limit of 4 GiB on one page and 2 GiB on another | 2 GiB, as enforced |

Result digests of two grids were identical before and after the changes in the solver.

**Numba's cache.** Outside the solver, no kernel calls a kernel of another module. Six read `GROUND` or `NOT_FOUND` from
one; both are -1 and cannot change. The solver's own cache tracks `from MODULE import name` but not
`from PACKAGE import module`, which no kernel relies on. `tests/repository/test_kernel_cache.py` keeps both facts true.

## The kernel rewrite, deferred steps and the import cache

A second review read the changes from ee8a20d to cc6642e: the cluster, service, formats and verifier, and the solver's
control flow and memory handling. It did not check the arithmetic of the solver's kernels.

| Finding | Change |
|---|---|
| After SIGTERM, the process pools of `verify` and `generate` kept running, with their memory | Each process exits with its parent |
| A forecast whose grid got priority during its solve waited for itself, 5 s per iteration up to half of its deadline | The pause reads the grid's present policy |
| `local.verify` also held a parallel map, and `cluster.runtime.process` the `prctl` calls | Moved to `local.forked_map` and `prctl` |
| Unnamed primal targets of a closing feeder, and factors of the proximal weight | Named |
| The import cache was missing from the limits, deployment and stored formats; nothing said that hosts need one release | Documented |

Eight result digests (four random grids, with and without deferral) were identical before and after.

**Raw pointers.** `Subproblem` holds every array that its packed buffer points to, and replaces only `iterate`, which
packs it again. Nine solves of the fixture, random, public and generated feeders were replayed with NaN, and then 1e30, in
the shared workspace before each command and in each new linearization. Every reply was bitwise equal, and no guard of
512 bytes around the arrays of an iterate or a linearization changed. `tests/solver/test_replay.py` keeps the
workspace check. Reads outside an array that do not affect a reply would go unnoticed.

Reading found no fault in the import cache's key, the repeated-bundle shortcut, the release cache or the checkpoints
of deferred steps. Among the 25 longest of 34 runs of repeated lines, these changes added only imports, the border's
`save_` functions and the two passes of the verifier's symbolic analysis.

## Left as it is

- `api.types` imports five types from `cluster.catalog.records`, so a stored record and its public form change together.
- `formats.opendss` imports the verifier, the one exception to the layers: each import checks itself with it.
- The gateway reuses `cluster.coordinator.case_inputs`.
- The master and the feeders each have a one-line complex dot product and a real-by-complex product. The two
  forms of the latter generate different instructions, so merging them could change rounding.
- The solver's barrier rules, diagnosis and a few kernels still have literal factors.
- Only tests and benchmarks call `read_grid_directory`.
- Tests that run local commands fill the user's own import cache.
- Benchmarks use both argparse and Click, and import their cluster control from `tests/support`.
