"""Seeded generator of grids and forecasts."""
