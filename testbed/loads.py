"""Transmission networks at other load levels."""

from dataclasses import replace


def scale_loads(network, scale):
    """Return ``network`` with the P and Q of its loads multiplied by ``scale``, a number or one value per bus."""
    buses = network.buses
    return replace(network, buses=replace(buses, load_mw=scale * buses.load_mw, load_mvar=scale * buses.load_mvar))
