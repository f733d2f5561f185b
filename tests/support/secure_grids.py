"""Small grids with ``[security]``."""

from tdopf.model.grid import Grid, GridHeader, GridSettings
from tdopf.model.security import SecurityPolicy
from testbed.service import write_grid

# Forecasts for ``write_secure_grid``. Without one, the result is secure.
OVERLOADED = b"element,scale\nbus.10,1.35\n"  # 74 MW remain on one branch with 70 MVA.
UNRESOLVED = b"element,scale\nbus.*,1.45\n"  # After the outage of gen.2, gen.1 cannot supply the load.


def create_secure_grid(network, **policy):
    return Grid(GridHeader("secure", GridSettings(security=SecurityPolicy(**policy)), network, (), ()), ())


def write_secure_grid(directory, name):
    return write_grid(directory, name, security={"excluded_outages": ["gen.1"], "rating": "A", "rating_scale": 0.7})
