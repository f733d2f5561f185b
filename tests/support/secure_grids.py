"""Small grids with ``[security]``."""

from tdopf.model.grid import Grid, GridHeader, GridSettings
from tdopf.model.security import SecurityPolicy


def create_secure_grid(network, **policy):
    return Grid(GridHeader("secure", GridSettings(security=SecurityPolicy(**policy)), network, (), ()), ())
