"""The shadow price of each row of limits.parquet: the $/h that relaxing the limit by one unit would save."""

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.capability import compute_capability_lines, compute_curve_slopes
from tdopf.model.circuit import Circuit
from tdopf.model.prices import UNIQUE_PRICE_FRACTION, FeederPrices, LimitPrice, TransmissionPrices
from tdopf.model.ratings import get_rated_element
from tdopf.model.result import Columns
from tdopf.model.result_tables import LIMITS
from tdopf.model.transmission import DcLines, Generators, TransmissionNetwork, find_bus_indices
from tdopf.model.unit_ranges import list_unit_ranges
from tdopf.verification.findings import Elements

_EDGE_OFFSET_MW = 1e-6  # At a bound of P on a corner of a polygon, it selects the edge within the range.
_UNIQUE_PRICE_PER_PU = 0.1  # A limit's price is also unique if it is determined to within this many $/h per pu.


def price_feeder_limits(circuit: Circuit, prices: FeederPrices | None, limits: Columns) -> Columns:
    """Return the columns of ``LIMITS.price_schema`` for a feeder's binding or exceeded ``limits``."""
    rows = list(zip(limits["element"].tolist(), limits["limit"].tolist(), strict=True))
    if prices is None or not rows:
        return dict.fromkeys(LIMITS.price_schema, np.array([np.nan] * len(rows)))
    ports, by_row, totals = Elements(circuit.nodes.name, "node.", circuit.voltage_limits.port), {}, {}
    for limit in {row[1] for row in rows}:
        own = [each for each in prices.limits if each.limit == limit]
        indices = [each.subject_index for each in own]
        totals[limit] = _keep_unique_price(own)
        is_current = limit == b"current_max"
        names = (
            [get_rated_element(circuit, index).encode() for index in indices]
            if is_current
            else ports.list_names(indices)
        )
        for name, each in zip(names, own, strict=True):
            by_row[name, limit] = np.nan if each.is_shared else _keep_unique_price([each])
    # The ratings of a feeder are relaxed together by a common fraction of each.
    unit = np.where(limits["limit"] == b"current_max", limits["bound"], 1.0)
    columns = np.array([[by_row.get(row, 0.0) for row in rows], [totals[row[1]] for row in rows]]) / unit
    return {"shadow_price": columns[0], "feeder_shadow_price": columns[1]}


def _keep_unique_price(limits: list[LimitPrice]) -> float:
    """Return the total price of ``limits``, or NaN if it is not unique."""
    price = sum(each.price for each in limits)
    uncertainty = sum(each.uncertainty for each in limits) + abs(sum(each.bound_response for each in limits))
    return np.nan if uncertainty > max(UNIQUE_PRICE_FRACTION * price, _UNIQUE_PRICE_PER_PU) else price


def price_transmission_limits(
    network: TransmissionNetwork, prices: TransmissionPrices | None, limits: Columns
) -> Columns:
    """Return the columns of ``LIMITS.price_schema`` for the transmission network's binding ``limits``."""
    own, total = np.full((2, len(limits["limit"])), np.nan)
    if prices is not None and len(own):
        kind, number = split_element_names(limits["element"])
        quantity, _, side = np.strings.rpartition(limits["limit"], b"_")
        sign, index = np.where(side == b"max", 1.0, -1.0), number - 1
        rows = kind == b"bus"
        own[rows] = prices.voltage_price[find_bus_indices(network.buses, number[rows].tolist())]
        rows = quantity == b"apparent_power"
        own[rows] = prices.rating_price[index[rows]]
        rows = quantity == b"angle_difference"
        own[rows] = prices.angle_price[index[rows]]
        if network.interfaces is not None:
            rows, names = kind == b"interface", [f"interface.{name}".encode() for name in network.interfaces.names]
            own[rows] = prices.interface_price[[names.index(name) for name in limits["element"][rows].tolist()]]
        rows, margin = quantity == b"unit_p", prices.generator_margin.copy()
        own[rows] = _price_units(network.generators, prices.unit_price, margin, index[rows], index[quantity == b"p"])
        rows = (kind == b"gen") & ~rows
        arguments = index[rows], quantity[rows], sign[rows], limits["bound"][rows]
        own[rows] = _divide_generator_margins(network.generators, margin, *arguments)
        if network.dc_lines is not None:
            rows, margin = kind == b"dcline", margin[len(network.generators.bus_index) :]
            own[rows] = _select_dc_line_margins(network.dc_lines, margin, index[rows], quantity[rows])
            converter_price = prices.converter_price[len(network.generators.bus_index) :].reshape(2, -1)
            for name, price in zip((b"apparent_power_from", b"apparent_power_to"), converter_price, strict=True):
                own[quantity == name] = price[index[quantity == name]]
        own = np.maximum(sign * own, 0.0) + 0.0  # The sum turns -0.0 into 0.0.
    return {"shadow_price": own, "feeder_shadow_price": total}


def split_element_names(elements: np.ndarray) -> tuple[np.ndarray, IntegerArray]:
    """Return the kind and the number of transmission elements such as ``gen.7``. An interface has the number 0."""
    if not len(elements):
        return elements, np.empty(0, np.int64)
    kind, _, number = np.strings.partition(elements, b".")
    return kind, np.where(kind == b"interface", b"0", number).astype(np.int64)


def _price_units(
    generators: Generators, unit_price: FloatArray, margin: FloatArray, index: IntegerArray, bounded: IntegerArray
) -> FloatArray:
    """Return the signed price of the unit of each generator ``index``, and subtract it from its fixed machines' margin.

    It is not unique, nor are those margins, if all of the unit's machines are among the ``bounded`` generators.
    """
    price = np.full(len(index), np.nan)
    for unit in list_unit_ranges(generators):
        rows = unit.generator_index
        if (is_own := index == rows[0]).any():
            price[is_own] = value = next(iter(unit_price[np.setdiff1d(rows, bounded)]), np.nan)
            margin[rows, 0] += unit_price[rows] - value
    return price


def _divide_generator_margins(
    generators: Generators,
    margin: FloatArray,
    index: IntegerArray,
    quantity: np.ndarray,
    sign: FloatArray,
    bound: FloatArray,
) -> FloatArray:
    """Return signed prices. A generator's margin is the sum of its binding limits' gradients times their prices."""
    price = margin[index, (quantity != b"p").astype(int)]
    q_per_p = np.full(len(margin), np.nan) if generators.q_per_p is None else generators.q_per_p
    coupled = np.unique(index[(quantity == b"capability") | ~np.isnan(q_per_p[index])])
    if not len(coupled):
        return price
    slopes, curves = compute_capability_lines(generators)[0], generators.curve_points or {}
    for row in np.flatnonzero((quantity == b"p") & np.isin(index, list(curves))):
        slopes[index[row]] = compute_curve_slopes(curves[index[row]], bound[row] - sign[row] * _EDGE_OFFSET_MW)
    slope = slopes[index, (sign > 0).astype(int)]
    gradient = np.column_stack([np.where(quantity == b"capability", -slope, quantity == b"p"), quantity != b"p"])
    for generator in coupled:
        rows, ratio = index == generator, q_per_p[generator]
        # A minimum and a maximum that coincide are one equality, with one signed price.
        distinct, owner = np.unique(
            np.column_stack([gradient[rows], quantity[rows] == b"q"]), axis=0, return_inverse=True
        )
        matrix = distinct[:, :2].T if np.isnan(ratio) else np.array([[1.0, ratio]]) @ distinct[:, :2].T
        is_unique = np.linalg.matrix_rank(matrix) == len(distinct)
        price[rows] = (np.linalg.pinv(matrix) @ margin[generator, : len(matrix)])[owner] if is_unique else np.nan
    return price


def _select_dc_line_margins(
    lines: DcLines, margin: FloatArray, index: IntegerArray, quantity: np.ndarray
) -> FloatArray:
    """Return signed prices. The margin of a from end is that of an injection, which is minus the line's flow."""
    from_end, to_end = margin[index], margin[len(lines.from_index) + index]
    return np.select(
        [quantity == b"p_from", quantity == b"p_to", quantity == b"q_from"],
        [-from_end[:, 0], -from_end[:, 0] / (1 - lines.loss_per_mw[index]), from_end[:, 1]],
        to_end[:, 1],
    )
