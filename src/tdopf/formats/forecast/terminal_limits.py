"""The permanent limits at the terminals of loads and generators, which a forecast could otherwise exceed."""

from dataclasses import replace

import numpy as np

from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray
from tdopf.model.forecast import override_values
from tdopf.model.transmission import Buses, Generators, TransmissionNetwork

_ROUNDING_TOLERANCE = 1e-9  # Relative.
_LISTED_GENERATOR_COUNT = 8


def apply_shared_limits(network: TransmissionNetwork) -> TransmissionNetwork:
    """Lower the limits of the elements that share a closed switch once one of them has returned."""
    if (shared := network.shared_limits) is None:
        return network
    buses, generators, bus_count = network.buses, network.generators, len(network.buses.number)
    limits = np.full((bus_count + len(generators.bus_index), 5), np.inf)
    limits[:bus_count, :3] = np.inf if buses.load_limits is None else buses.load_limits
    limits[:bus_count, 3:] = np.inf if buses.load_current_limits is None else buses.load_current_limits
    limits[bus_count:, 3] = np.inf if generators.max_mva_per_pu is None else generators.max_mva_per_pu
    limits[bus_count:, 0] = np.inf if generators.terminal_limit_mw is None else generators.terminal_limit_mw
    limits[bus_count:, 1] = np.inf if generators.terminal_limit_mva is None else generators.terminal_limit_mva
    is_active = np.append(generators.in_service, network.branches.in_service)[shared.returning_index]
    np.minimum.at(limits[:, :3], shared.limited_index[is_active], shared.limits[is_active])
    if shared.current_limits is not None:
        np.minimum.at(limits[:, 3:], shared.limited_index[is_active], shared.current_limits[is_active])
    limit_mw, limit_mva, _, currents, _ = limits[bus_count:].T.copy()
    if generators.q_voltage_exponent is not None:
        limit_mvar = np.where(generators.q_voltage_exponent > 0, limit_mva, np.inf)
        q_min_mvar, q_max_mvar = np.clip([generators.q_min_mvar, generators.q_max_mvar], -limit_mvar, limit_mvar)
        generators = replace(generators, q_min_mvar=q_min_mvar, q_max_mvar=q_max_mvar)
    return replace(
        network,
        buses=replace(buses, load_limits=limits[:bus_count, :3], load_current_limits=limits[:bus_count, 3:]),
        generators=replace(
            generators, terminal_limit_mw=limit_mw, terminal_limit_mva=limit_mva, max_mva_per_pu=currents
        ),
    )


def compute_load_scale(bus_count: int, values: dict[str, FloatArray]) -> FloatArray:
    """Return each bus's factor on the model's loads; it is 0 if the forecast states only their total power."""
    scale, p_mw = (values.get(name, np.full(bus_count, np.nan))[:bus_count] for name in ("scale", "p_mw"))
    return override_values(np.isnan(p_mw).astype(float), scale)


def check_load_limits(buses: Buses, values: dict[str, FloatArray], problems: ProblemList) -> None:
    """Check the forecast's ``buses``. ``values`` is per target of the transmission network."""
    if (limits := buses.load_limits) is None:
        return
    scale = override_values(np.ones(len(limits)), values["scale"][: len(limits)] if "scale" in values else None)
    actual = np.abs([buses.load_mw, buses.load_mw + 1j * buses.load_mvar, scale]).T
    is_excess = buses.in_service[:, None] & (actual > limits * (1 + _ROUNDING_TOLERANCE))
    units = ("MW", "MVA", "times the model's")

    def describe_excess(row: int) -> str:
        column = is_excess[row].argmax()
        return (
            f"bus.{buses.number[row]}: its load is {actual[row, column]:g} {units[column]}, but the permanent limits "
            f"of its loads' terminals allow {limits[row, column]:g} {units[column]}"
        )

    problems.add_where(np.asarray(is_excess.any(axis=1)), describe_excess)


def apply_generator_limits(generators: Generators, problems: ProblemList) -> tuple[Generators, list[str]]:
    """Narrow each range of active power to its terminal's limit; also return a warning about those."""
    if (limit_mw := generators.terminal_limit_mw) is None:
        return generators, []
    p_min_mw, p_max_mw, allowed_mw = generators.p_min_mw, generators.p_max_mw, limit_mw * (1 + _ROUNDING_TOLERANCE)
    required_mw = np.maximum(p_min_mw, -p_max_mw)
    problems.add_where(
        generators.in_service & (required_mw > allowed_mw),
        lambda k: (
            f"gen.{k + 1}: it must run at {required_mw[k]:g} MW, but the permanent limit of its terminal allows "
            f"{limit_mw[k]:g} MW with its reactive power"
        ),
    )
    rows = np.flatnonzero(generators.in_service & (np.maximum(-p_min_mw, p_max_mw) > allowed_mw))
    warnings = [
        f"gen.{row + 1} is limited to {limit_mw[row]:g} MW by the permanent limit of its terminal"
        for row in rows[:_LISTED_GENERATOR_COUNT]
    ]
    if len(rows) > _LISTED_GENERATOR_COUNT:
        warnings.append(f"{len(rows) - _LISTED_GENERATOR_COUNT} more generators are limited by their terminals")
    p_min_mw, p_max_mw = np.clip([p_min_mw, p_max_mw], -limit_mw, limit_mw)
    return replace(generators, p_min_mw=p_min_mw, p_max_mw=p_max_mw), warnings
