"""The sources and the parts of bus loads that end with the outage of a branch."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.forecast import split_status_column
from tdopf.model.transmission import TransmissionNetwork

_ROUNDING_TOLERANCE_MVA = 1e-9


def scale_branch_loads(
    own: TransmissionNetwork, network: TransmissionNetwork, columns: dict[str, FloatArray]
) -> TransmissionNetwork:
    """Fit ``bus_load_mva`` to the forecast's ``network``. Its ``columns`` start with the buses.

    Without a scale, each connected part takes its share of the change in its bus's load since the model ``own``.
    """
    branches = network.branches
    if (load_mva := branches.bus_load_mva) is None:
        return network
    ends = np.column_stack([branches.from_index, branches.to_index])
    is_opened = own.branches.in_service & ~branches.in_service
    if "in_service" in columns:  # A line that is open at one end keeps its load until its outage is stated.
        is_opened |= split_status_column(own, columns["in_service"])[1] == 0

    def compute_change(part: FloatArray, own_total: FloatArray, name: str) -> FloatArray:
        total = columns[name][: len(own_total)] if name in columns else np.full(len(own_total), np.nan)
        own_total = own_total - np.bincount(ends[is_opened].ravel(), part[is_opened].ravel(), len(total))
        share = np.divide(part, own_total[ends], out=np.zeros(ends.shape), where=own_total[ends] != 0)
        return share.clip(0, 1) * ~is_opened[:, None] * np.nan_to_num(total - own_total)[ends]

    scaled_mva = load_mva + compute_change(load_mva.real, own.buses.load_mw, "p_mw")
    scaled_mva += 1j * compute_change(load_mva.imag, own.buses.load_mvar, "q_mvar")
    if (scale := columns.get("scale")) is not None:
        scaled_mva = np.where(np.isnan(scale[ends]), scaled_mva, scale[ends] * load_mva)
    return replace(network, branches=replace(branches, bus_load_mva=scaled_mva))


def remove_branch_loads(
    network: TransmissionNetwork, rows: IntegerArray, columns: dict[str, FloatArray]
) -> tuple[TransmissionNetwork, list[str]]:
    """Return ``network`` without the ``bus_load_mva`` of the branches ``rows``, and a warning for each such load.

    A bus keeps the ``p_mw`` and ``q_mvar`` that the forecast's ``columns`` state.
    """
    buses, branches = network.buses, network.branches
    if branches.bus_load_mva is None or not branches.bus_load_mva[rows].any():
        return network, []
    ends = np.column_stack([branches.from_index[rows], branches.to_index[rows]])
    lost_mva, remaining_mva = branches.bus_load_mva[rows], branches.bus_load_mva.copy()
    remaining_mva[rows] = 0
    load_mw, load_mvar = buses.load_mw.copy(), buses.load_mvar.copy()
    for name, load, lost in (("p_mw", load_mw, lost_mva.real), ("q_mvar", load_mvar, lost_mva.imag)):
        if name in columns:
            lost[~np.isnan(columns[name][ends])] = 0
        np.subtract.at(load, ends, lost)
        load[abs(load) < _ROUNDING_TOLERANCE_MVA] = 0
    warnings = [
        f"{power.real:g} MW and {power.imag:g} Mvar of load are not served, behind the switches of branch.{row + 1}"
        for row, power in zip(rows, lost_mva.sum(axis=1), strict=True)
        if power
    ]
    buses = replace(buses, load_mw=load_mw, load_mvar=load_mvar)
    return replace(network, buses=buses, branches=replace(branches, bus_load_mva=remaining_mva)), warnings


def describe_disconnected_sources(own: TransmissionNetwork, rows: IntegerArray) -> list[str]:
    """Return a warning for each generator in service in the model ``own`` that the outage of ``rows`` stops."""
    if (branch_index := own.generators.branch_index) is None:
        return []
    return [
        f"gen.{row + 1} is out of service, behind the switches of branch.{branch_index[row] + 1}"
        for row in np.flatnonzero(own.generators.in_service & np.isin(branch_index, rows))
    ]
