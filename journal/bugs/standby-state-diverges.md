# A standby replayed to another state after a derating

**Found by** an independent test of the coordinators and workers. With optimized devices, one forecast with a `rating_scale`
row made every later result differ from a fault-free run's whenever a worker was paused.

**Cause.** An optimized device's control is a ratio relative to the setting at which the network was compiled. A derating or a
`hold` row compiled it at the present taps, and only the worker that finalized the feeder kept that network. Its standby,
and any worker that loaded the feeder later, had another reference, so equal warm starts and requests gave other iterates.

**Fix.** A device with a ratio stage is always compiled at the model's own setting. The compiled network is then a function of
the case's conditions, and keeping it for the next case is only a cache. A device that no ratio reproduces still stays at the
case's setting, which takes a second `build_wiring`. [A checksum of each reply](unequal-replicas.md) now detects any other cause.

`benchmarks.discrete intervals --seed 9731 --grids 6` published 1,200 of 1,200 forecasts before and after, with equal iteration counts and device steps.
`discrete latency --seed 9737` solved four forecasts at full scale.

**Test.** `tests/solver/test_formulation_cache.py`.
