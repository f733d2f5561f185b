# Checking the upgrade to directory version 3, and the installation

Each check ran on one busy 32-core machine. The directories were opened with 9fdfbb5, 670efaf and 4a69d82. The comparisons below
omit a `stale` flag that the elapsed time changed, and a replay that the check itself added.

## Data directories

234be93 and 2ed56e9 each ran their own documented examples on a grid of 30 buses and 8 feeders, and added an infeasible forecast. That
left two model versions, results, a study and a replay. 2ed56e9 also stored a correction, N-1 reports, a token rotation, a second grid
with a degraded result, and a backup. Every successful HTTP read of the grids, cases and result files was recorded.

| Check | 234be93 | 2ed56e9 |
|---|---|---|
| Recorded reads | 114 | 229 |
| Files and JSON fields that differ after the upgrade | Only the OpenDSS scripts, which are generated on request | The same |
| After a restoration into a new cluster | The same; its backup was made after the upgrade | The same, from its own backup |
| A replay and a new forecast; `grid add` and a further forecast | Published | Published |
| `tdopf verify` on two earlier ordinary results | Passes | Passes |
| Its quick start, API and operations examples, with the new and with its own client | Pass | Pass |

The degraded result showed two breaks, which the changelog now lists:

- `tdopf verify` refuses it. It imports the grid again, and the overloaded delta-wye transformer's most loaded limit is now a coil,
  so the stored row has another value.
- Its replay costs 8,749 instead of 8,742 $/h, and exceeds 70 instead of 85 limits, because excesses are now priced.

## Installation and procedures

`scripts/demo` ran in a fresh clone without etcd on `PATH`. Its download came from a local mock of Debian's mirror, with the package
that `apt-get download` gave; Debian's index has the pinned URL and SHA-256. The fallback to the snapshot archive was not tried.
`scripts/check-install` passed for a wheel and a git URL.

| One run each, at a load average of about 50 | Wall, s | CPU, s |
|---|---|---|
| `scripts/setup runtime` | 46 | 36 |
| First `scripts/demo` | 119 | 276 |
| Second `scripts/demo` | 17 | 75 |
| First `tdopf solve` of `tests/fixtures/small_grid` | 78 | 247 |
| Second `tdopf solve` | 3 | 5 |

The documented rolling restart, change of a setting and replacement of a host ran on loopback addresses, with `tdopf node` in place of
the systemd unit. A forecast was published while each of three hosts was down, and after each returned.

## Repetition

New directories of 234be93 and 2ed56e9, with the same kinds of content, were opened with d3556d2. Of 121 and 220 recorded reads, no file or JSON field
differed except the OpenDSS scripts, also after a restoration. Every other row of the first table passed again. The degraded result was read and followed by a new
forecast, but not verified or replayed.

`scripts/demo` passed in a fresh clone of 21515e3, and `scripts/check-install` for a wheel and a git URL of ef8c9c2, each with an empty cache and etcd on `PATH`.
The README's commands for a user's own grid passed at d3556d2.
