"""DC lines in the formulation: each end's converter is a further generator row.

The rows of all from ends follow the network's generators, and then those of all to ends. A from end injects minus the
line's flow, and ``dc_gain`` times that injection enters the to bus. A to end's P is fixed at minus the constant loss.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import DcLines, Generators


def append_converters(generators: Generators, lines: DcLines) -> Generators:
    count, line_count = len(generators.bus_index), len(lines.from_index)
    limits = np.array([lines.p_min_mw, lines.p_max_mw])
    with np.errstate(all="ignore"):  # A line that is out of service may have any data.
        lowest, highest = np.where(limits < 0, (limits + lines.loss_mw) / (1 - lines.loss_per_mw), limits)

    def pad_rows(values: FloatArray, fill: float = 0.0) -> FloatArray:
        return np.concatenate([values, np.full((2 * line_count, *values.shape[1:]), fill)])

    own, flow_polynomial = generators.cost_polynomial, lines.cost.polynomial
    polynomial = np.zeros((count + 2 * line_count, max(own.shape[1], flow_polynomial.shape[1])))
    polynomial[:count, : own.shape[1]] = own
    degrees = np.arange(flow_polynomial.shape[1])
    polynomial[count : count + line_count, degrees] = flow_polynomial * (-1.0) ** degrees
    curve, q_per_p, reactive = generators.capability_curve, generators.q_per_p, generators.reactive_cost
    return Generators(
        bus_index=np.concatenate([generators.bus_index, lines.from_index, lines.to_index]),
        in_service=np.concatenate([generators.in_service, lines.in_service, lines.in_service]),
        p_min_mw=np.concatenate([generators.p_min_mw, -highest, -lines.loss_mw]),
        p_max_mw=np.concatenate([generators.p_max_mw, -lowest, -lines.loss_mw]),
        q_min_mvar=np.append(generators.q_min_mvar, lines.q_min_mvar.T),
        q_max_mvar=np.append(generators.q_max_mvar, lines.q_max_mvar.T),
        cost_polynomial=polynomial,
        segment_generator=np.append(generators.segment_generator, count + lines.cost.segment_owner),
        segment_slope=np.append(generators.segment_slope, -lines.cost.segment_slope),
        segment_intercept=np.append(generators.segment_intercept, lines.cost.segment_intercept),
        capability_curve=None if curve is None else pad_rows(curve),
        q_per_p=None if q_per_p is None else pad_rows(q_per_p, np.nan),
        curve_points=generators.curve_points,
        unit_ranges=generators.unit_ranges,
        reactive_cost=reactive and replace(reactive, polynomial=pad_rows(reactive.polynomial)),
    )


def compute_dc_gains(lines: DcLines) -> FloatArray:
    return np.where(lines.in_service, lines.loss_per_mw - 1, 0.0)


def compute_dc_line_power(lines: DcLines, p_mw: FloatArray, q_mvar: FloatArray) -> FloatArray:
    """Return ``TransmissionSolution.dc_line_power``, given the injections of the converters' rows."""
    p_from, p_to = p_mw.reshape(2, -1)
    return np.column_stack([0.0 - p_from, p_to + compute_dc_gains(lines) * p_from, *q_mvar.reshape(2, -1)])
