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

## Left as it is

- `api.types` imports five types from `cluster.catalog.records`, so a stored record and its public form change together.
- `formats.opendss` imports the verifier, the one exception to the layers: each import checks itself with it.
- The gateway reuses `cluster.coordinator.case_inputs`.
- The master and the feeders each have a one-line complex dot product and a real-by-complex product. The two
  forms of the latter generate different instructions, so merging them could change rounding.
- The solver's barrier rules and diagnosis still have literal factors.
- Benchmarks use both argparse and Click, and import their cluster control from `tests/support`.
