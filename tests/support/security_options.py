"""Options with which a small network's N-1 passes take a given course."""

from tdopf.solver.options import RefreshOptions, SecurityOptions

# A large network's single correction, which has a proximal term.
DAMPED_PASS = SecurityOptions(
    exact_bus_limit=0, final_pass_limit=0, refresh=RefreshOptions(correction_limit=1, undamped_correction_limit=0)
)
