"""The coordinator role: leads grids, solves their master problems and publishes results."""
