"""Conversion of a network to another power base."""

from dataclasses import replace

from tdopf.model.transmission import TransmissionNetwork

STANDARD_BASE_MVA = 100.0


def convert_to_base(network: TransmissionNetwork, base_mva: float) -> TransmissionNetwork:
    """Return the same physical network in per unit of ``base_mva``."""
    ratio, branches = base_mva / network.base_mva, network.branches
    branches = replace(
        branches,
        resistance_pu=ratio * branches.resistance_pu,
        reactance_pu=ratio * branches.reactance_pu,
        charging_pu=branches.charging_pu / ratio,
        end_shunt_pu=None if branches.end_shunt_pu is None else branches.end_shunt_pu / ratio,
    )
    return replace(network, base_mva=float(base_mva), branches=branches)
