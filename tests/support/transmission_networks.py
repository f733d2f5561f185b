"""A small seeded transmission network, and variants of it that each add one model feature."""

from dataclasses import fields, replace

import numpy as np

from tdopf.model.transmission import (
    Branches,
    Buses,
    CostCurves,
    DcLines,
    Generators,
    Interfaces,
    Reserves,
    TransmissionNetwork,
    UnitRange,
)

BUS_COUNT = 12
LEAF_BUS = 11
LEAF_BRANCH = 0
# A leaf, a ring of eleven buses, three chords, and two parallel branches of which one is reversed.
BRANCH_ENDS = [(5, LEAF_BUS), *((bus, (bus + 1) % 11) for bus in range(11)), (0, 5), (8, 2), (3, 9), (0, 1), (1, 0)]
GENERATOR_BUSES = [0, 0, 3, 6, 9]


def create_network(seed=0):
    rng = np.random.default_rng(seed)
    generator_count, branch_count = len(GENERATOR_BUSES), len(BRANCH_ENDS)
    from_index, to_index = np.array(BRANCH_ENDS, np.int32).T
    is_transformer = np.arange(branch_count) % 5 == 3
    return TransmissionNetwork(
        base_mva=100.0,
        buses=Buses(
            number=101 + np.arange(BUS_COUNT),
            in_service=np.ones(BUS_COUNT, bool),
            is_reference=np.arange(BUS_COUNT) == 0,
            load_mw=rng.uniform(20, 40, BUS_COUNT),
            load_mvar=rng.uniform(2, 12, BUS_COUNT),
            shunt_mw=rng.uniform(0, 1, BUS_COUNT),
            shunt_mvar=rng.uniform(-3, 3, BUS_COUNT),
            base_kv=np.full(BUS_COUNT, 230.0),
            voltage_min_pu=np.full(BUS_COUNT, 0.94),
            voltage_max_pu=np.full(BUS_COUNT, 1.06),
        ),
        generators=Generators(
            bus_index=np.array(GENERATOR_BUSES, np.int32),
            in_service=np.ones(generator_count, bool),
            p_min_mw=np.full(generator_count, 10.0),
            p_max_mw=np.full(generator_count, 160.0),
            q_min_mvar=np.full(generator_count, -60.0),
            q_max_mvar=np.full(generator_count, 60.0),
            cost_polynomial=np.array([[100.0, 15 + 5 * index, 0.02] for index in range(generator_count)]),
            segment_generator=np.zeros(0, np.int32),
            segment_slope=np.zeros(0),
            segment_intercept=np.zeros(0),
        ),
        branches=Branches(
            from_index=from_index,
            to_index=to_index,
            in_service=np.ones(branch_count, bool),
            resistance_pu=rng.uniform(0.005, 0.02, branch_count),
            reactance_pu=rng.uniform(0.05, 0.1, branch_count),
            charging_pu=rng.uniform(0, 0.04, branch_count),
            tap_ratio=np.where(is_transformer, rng.uniform(0.98, 1.02, branch_count), 1.0),
            shift_deg=np.where(is_transformer, rng.uniform(-2, 2, branch_count), 0.0),
            rating_mva=np.full(branch_count, 65.0),
            angle_min_deg=np.full(branch_count, -30.0),
            angle_max_deg=np.full(branch_count, 30.0),
        ),
    )


def update_rows(network, table_name, rows, **values):
    """Return a copy of ``network`` with ``values`` assigned to ``rows`` of one table."""
    table = getattr(network, table_name)
    columns = {name: getattr(table, name).copy() for name in values}
    for name, value in values.items():
        columns[name][rows] = value
    return replace(network, **{table_name: replace(table, **columns)})


def add_quartic_costs(network):
    polynomial = np.column_stack([network.generators.cost_polynomial, np.full((5, 2), [2e-4, 1e-6])])
    return replace(network, generators=replace(network.generators, cost_polynomial=polynomial))


def add_piecewise_costs(network):
    generators = replace(
        update_rows(network, "generators", [0, 3], cost_polynomial=0).generators,
        segment_generator=np.array([0, 0, 0, 2, 3, 3], np.int32),
        segment_slope=np.array([10.0, 18, 60, 2, 20, 27]),
        segment_intercept=np.array([0.0, -400, -4600, 30, 50, -230]),
    )
    return replace(network, generators=generators)


def replace_generator_fields(network, **values):
    return replace(network, generators=replace(network.generators, **values))


def add_capability_curves(network):
    """Both sloped lines, a flat curve, no curve, a curve that ends before Pmax, and one with an upper line only."""
    curves = [
        [0, 160, -60, 60, 8, 12],
        [0, 160, -5, 5, -5, 5],
        [0] * 6,
        [0, 50, -40, 40, 0, 0],
        [0, 99, -70, 9, -70, 2],
    ]
    return replace_generator_fields(network, capability_curve=np.array(curves, float))


def add_polygons(network):
    """Convex polygons: one with several edges on each side, and one without a range of Q at its end."""
    points = {
        0: [[0, -60, 40], [40, -50, 45], [90, -30, 35], [160, 8, 12]],
        2: [[0, -9, 9], [70, -9, 9], [120, -6, 5], [160, 0, 0]],
    }
    return replace_generator_fields(network, curve_points={row: np.array(each, float) for row, each in points.items()})


def add_units(network):
    """A unit at its maximum, with two machines at one bus and a third elsewhere, and a unit within its range."""
    units = (UnitRange(np.array([0, 1, 2], np.int32), 50, 190), UnitRange(np.array([3, 4], np.int32), 60, 300))
    return replace_generator_fields(network, unit_ranges=units)


def add_dispatchable_load(network):
    limits = {"p_min_mw": -90, "p_max_mw": 0, "q_min_mvar": -45, "q_max_mvar": 0}
    network = update_rows(network, "generators", 1, cost_polynomial=[0, 45, 0.1], **limits)
    return replace_generator_fields(network, q_per_p=np.array([np.nan, 0.5, np.nan, np.nan, np.nan]))


def add_reactive_costs(network):
    polynomial = np.array([[0, 0, 0, 0], [5, 1, 0.05, 1e-5], [0, 0, 0.02, 0], [0, 0.5, 0, 0], [0, 0, 0, 0]])
    owner, slope = np.array([0, 0, 1, 1, 4, 4], np.int32), np.array([-1, 1, -0.5, 2, -0.1, 0.2])
    return replace_generator_fields(network, reactive_cost=CostCurves(polynomial, owner, slope, np.arange(6.0)))


def add_dc_lines(network, first_to_bus=7):
    """A lossy line with a piecewise cost, a line that must run in reverse, an idle line, and a free reversible one."""
    polynomial = np.array([[0, 0, 0], [3, 0.2, 0.01], [9, 9, 9], [0, 0, 0]])
    lines = DcLines(
        from_index=np.array([0, 4, 1, 2], np.int32),
        to_index=np.array([first_to_bus, 0, 5, 3], np.int32),
        in_service=np.array([True, True, False, True]),
        p_min_mw=np.array([0.0, -30, 5, -50]),
        p_max_mw=np.array([60.0, -5, 10, 50]),
        q_min_mvar=np.array([[-10.0, -20], [0, -5], [1, 1], [-np.inf, -3]]),
        q_max_mvar=np.array([[10.0, 20], [0, 5], [2, 2], [np.inf, 3]]),
        loss_mw=np.array([1.0, 0.5, 1, 0]),
        loss_per_mw=np.array([0.02, -0.01, 0, 0]),
        cost=CostCurves(polynomial, np.zeros(2, np.int32), np.array([0.1, 0.6]), np.array([0.0, -10])),
    )
    return replace(network, dc_lines=lines)


def add_voltage_dependent_limits(network):
    """Compensators limited by current and by susceptance, and scheduled DC lines with current limits."""
    network = update_rows(network, "generators", ..., q_min_mvar=-np.inf, q_max_mvar=[9, 9, 9, np.inf, np.inf])
    nominal_mvar = np.array([[-np.inf, np.inf]] * 3 + [[-9, 9], [-4, 7]])
    network = replace_generator_fields(network, nominal_q_mvar=nominal_mvar, q_voltage_exponent=np.r_[0.0, 0, 0, 1, 2])
    limits = {"p_min_mw": [30, 8, 5, 0], "p_max_mw": [30, 8, 5, 0], "q_min_mvar": -50, "q_max_mvar": 50}
    network = update_rows(add_dc_lines(network), "dc_lines", ..., loss_per_mw=0, **limits)
    max_mva_per_pu = np.array([[np.inf, 28.5], [9, 40], [1, 1], [2, np.inf]])
    return replace(network, dc_lines=replace(network.dc_lines, max_mva_per_pu=max_mva_per_pu))


def supply_leaf_by_dc_line(network):
    network = update_rows(
        update_rows(network, "branches", LEAF_BRANCH, in_service=False), "buses", LEAF_BUS, is_reference=True
    )
    return add_dc_lines(network, LEAF_BUS)


def add_outages(network):
    network = update_rows(network, "buses", LEAF_BUS, in_service=False)
    network = update_rows(network, "branches", [LEAF_BRANCH, 15], in_service=False, resistance_pu=0, reactance_pu=0)
    return update_rows(network, "generators", 0, in_service=False)


def add_current_limits(network):
    """Most branches have only current limits, which differ by end. Every fourth also has a rating in MVA."""
    index = np.arange(len(network.branches.rating_mva))
    limits = np.column_stack([np.where(index % 5 == 1, np.inf, 52.0), np.where(index % 2, 50.0, 60.0)])
    rating_mva = np.where(index % 4 == 0, 56.0, np.inf)
    return replace(network, branches=replace(network.branches, rating_mva=rating_mva, max_mva_per_pu=limits))


def add_island(network, island=None):
    island, bus_count = island or create_network(seed=1), len(network.buses.number)
    tables = {}
    for name in ("buses", "generators", "branches"):
        first, second = getattr(network, name), getattr(island, name)
        columns = {}
        for field in fields(first):
            values = getattr(second, field.name)
            if values is None:
                continue
            shifted = values + bus_count if field.name.endswith(("_index", "number")) else values
            columns[field.name] = np.concatenate([getattr(first, field.name), shifted])
        tables[name] = replace(first, **columns)
    return replace(network, **tables)


def isolate_unloaded_bus(network):
    network = update_rows(network, "branches", LEAF_BRANCH, in_service=False)
    return update_rows(network, "buses", LEAF_BUS, is_reference=True, load_mw=0, load_mvar=0, shunt_mw=0, shunt_mvar=0)


def reduce_to_one_bus(network):
    def select_rows(table, rows):
        columns = {field.name: getattr(table, field.name) for field in fields(table)}
        return replace(table, **{name: values[rows] for name, values in columns.items() if values is not None})

    network = update_rows(network, "generators", ..., bus_index=0, p_min_mw=0)
    return replace(network, buses=select_rows(network.buses, [0]), branches=select_rows(network.branches, []))


def _define_update(table_name, rows, **values):
    return lambda network: update_rows(network, table_name, rows, **values)


def add_reserves(network, requirement_mw=(250.0, 90.0), **fields):
    """Add a zone of all but the last generator, and a nested one of the first two."""
    is_member = np.arange(len(GENERATOR_BUSES)) < np.array([[4], [2]])
    cost_per_mwh, max_mw = np.array([1.0, 2.5, 3.0, 4.5, 0.0]), np.array([np.inf, 70, 80, 60, 99])
    reserves = Reserves(("system", "west"), np.array(requirement_mw), is_member, cost_per_mwh, max_mw)
    return replace(network, reserves=replace(reserves, **fields))


def add_battery_reserves(network):
    """The energy of the two generators with the cheapest reserve limits their awards."""
    limits = {"output_weight": np.array([0.2, 0.5, 0, 0, 0]), "sustained_mw": np.array([60.0, 70, 0, 0, 0])}
    return add_reserves(network, (150.0, 40.0), **limits)


def add_interfaces(network, flow_min_mw=(-np.inf, -20.0, -500.0), flow_max_mw=(45.0, 300.0, np.inf)):
    """Add three parallel branches of which one is reversed, a cut with a transformer, and one more of those three."""
    members = np.array([(0, 1, 1), (0, 15, 1), (0, 16, -1), (1, 3, -1), (1, 13, 1), (1, 12, -1), (2, 15, 1)], np.int32)
    limits = np.array(flow_min_mw), np.array(flow_max_mw)
    return replace(network, interfaces=Interfaces(("north", "2", "idle"), *limits, *members.T[:2], members[:, 2] * 1.0))


NETWORK_VARIANTS = {
    "base": lambda network: network,
    "quartic_costs": add_quartic_costs,
    "piecewise_costs": add_piecewise_costs,
    "capability_curves": add_capability_curves,
    "capability_of_fixed_generator": lambda network: update_rows(
        add_capability_curves(network), "generators", [0, 3], p_min_mw=50, p_max_mw=[50, 160]
    ),
    "dispatchable_load": add_dispatchable_load,
    "reactive_costs": add_reactive_costs,
    "all_generator_features": lambda network: add_piecewise_costs(
        add_reactive_costs(add_capability_curves(add_dispatchable_load(network)))
    ),
    "current_limits": add_current_limits,
    "dc_lines": lambda network: add_dc_lines(NETWORK_VARIANTS["all_generator_features"](network)),
    "polygons": add_polygons,
    "unit_maximum": add_units,
    "unit_minimum": lambda network: replace_generator_fields(
        network, unit_ranges=(UnitRange(np.array([3, 4], np.int32), 150, 300),)
    ),
    "units_with_polygons": lambda network: add_dc_lines(add_piecewise_costs(add_units(add_polygons(network)))),
    "voltage_dependent_limits": add_voltage_dependent_limits,
    "reserves": add_reserves,
    "reserves_of_batteries": add_battery_reserves,
    "reserves_of_units": lambda network: add_reserves(add_piecewise_costs(add_units(network)), (100.0, 30.0)),
    "interfaces": add_interfaces,
    "dc_island": supply_leaf_by_dc_line,
    "concave_cost": _define_update("generators", 2, cost_polynomial=[0, 25, -0.01]),
    "outages": lambda network: add_outages(add_piecewise_costs(network)),
    "two_islands": add_island,
    "isolated_bus": isolate_unloaded_bus,
    "one_bus": reduce_to_one_bus,
    "leaf_reference": _define_update("buses", [0, LEAF_BUS], is_reference=[False, True]),
    "fixed_voltages": _define_update("buses", [3, LEAF_BUS], voltage_min_pu=[1.02, 1], voltage_max_pu=[1.02, 1]),
    "unbounded_voltages": _define_update("buses", [1, 2], voltage_min_pu=[-np.inf, 0], voltage_max_pu=np.inf),
    "fixed_generators": _define_update("generators", [0, 1], p_min_mw=70, p_max_mw=70, q_min_mvar=5, q_max_mvar=5),
    "unbounded_reactive_power": _define_update("generators", ..., q_min_mvar=-np.inf, q_max_mvar=np.inf),
    "unbounded_active_power": _define_update(
        "generators", 2, p_min_mw=-np.inf, p_max_mw=np.inf, cost_polynomial=[0, 25, 0]
    ),
    "unlimited_branches": _define_update(
        "branches", ..., rating_mva=np.inf, angle_min_deg=-np.inf, angle_max_deg=np.inf
    ),
    "binding_angles": _define_update("branches", [11, 12], angle_min_deg=[-1.5, -np.inf], angle_max_deg=[np.inf, 1.5]),
}
