"""The as-found day: the real day with utility feeders at their own ratings, ANSI C84.1 range A, and two outages."""

from testbed.real_day.feeders import AS_FOUND_MODELS

# Keyword arguments of write_real_grid and write_rts_grid.
AS_FOUND_OPTIONS = {
    "models": AS_FOUND_MODELS,
    "has_outages": True,
    "voltage_min_pu": 0.95,
    "voltage_max_pu": 1.05,
    "emergency_limits": {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.5},
    "shortage": {},  # The evening peak can exceed what the network delivers.
}
