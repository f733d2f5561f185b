"""A horizon as one network with an island per interval, and the chains that couple those islands.

An island's generators are the network's own, then the groups of DERs, the discharging members of the feeders'
batteries, and the charging members of all batteries. A transmission battery's own row is its discharging member.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.batteries import Segments, replace_segments, split_costs_at_zero
from tdopf.model.control_costs import ControlCosts
from tdopf.model.plan import Batteries, Horizon
from tdopf.model.secondary_costs import DER_MARGINAL_COSTS
from tdopf.model.shortage import ShortagePolicy
from tdopf.model.transmission import Generators, TransmissionNetwork
from tdopf.solver.options import SolverOptions
from tdopf.solver.plan.chains import Chain
from tdopf.solver.plan.coupling import IntervalCoupling
from tdopf.solver.plan.imbalances import add_imbalances
from tdopf.solver.plan.joined_network import append_generators, join_networks
from tdopf.solver.plan.margins import compute_energy_margin, narrow_battery_ranges
from tdopf.solver.plan.ramps import build_ramp_rows, resolve_ramps
from tdopf.solver.plan.reduced_feeders import ReducedFeeders
from tdopf.solver.plan.storage import build_storage_chain, compute_floors, compute_rated_power, resolve_energy_limits
from tdopf.solver.plan.windows import add_windows
from tdopf.solver.transmission.constraints.catalog import Constraints
from tdopf.solver.transmission.problem import MasterProblem

# The marginal cost of moving a feeder's Q from its last value by its whole range. It stands for the feeder's limits.
_REACTIVE_PRICE_PER_MVARH = 10.0
_SMALLEST_SIZE_MVA = 1e-4
_LOST_PRICE_FACTOR = 1e-3  # Of the price of lost load: that of a surplus in an interval that cannot be saved.


class HorizonModel:
    """``route_pu`` [interval, row of an island] has the first intervals of a crossing; see ``crossing.py``.

    No ramp between those is larger than the binding interval's, and the advisory ones stay near it, unless it is NaN.
    If ``is_elastic``, the balances and the interfaces are priced limits, so that the horizon is feasible.
    An interval that ``is_lost`` will have no result, so its surplus costs little, and its batteries are idle.
    """

    def __init__(
        self,
        horizon: Horizon,
        *,
        route_pu: FloatArray | None = None,
        is_elastic: bool = False,
        is_lost: BoolArray | None = None,
    ) -> None:
        self.horizon, self.feeders = horizon, ReducedFeeders(horizon)
        self._route_pu, self.is_elastic = route_pu, is_elastic
        self.interval_count, self.base_mva = len(horizon.networks), horizon.networks[0].base_mva
        self.is_lost = np.zeros(self.interval_count, np.bool_) if is_lost is None else is_lost
        # A later shortage is the best reason to prepare, so a plan sheds load even if no result may.
        self.shortage = horizon.shortage or ShortagePolicy()
        batteries, groups = horizon.batteries, horizon.der_groups
        self.own_count, is_der = len(horizon.ramp_mw_per_hour), batteries.feeder_index >= 0
        self._der_batteries, self._own_batteries = np.flatnonzero(is_der), np.flatnonzero(~is_der)

        # Rows of an island's generators: of each group, and [(discharging, charging), battery].
        self.group_rows = self.own_count + np.arange(len(groups.feeder_index))
        first_row = self.own_count + len(self.group_rows)
        discharging = np.where(is_der, first_row + is_der.cumsum() - 1, batteries.generator_index)
        self.battery_rows = np.array([discharging, first_row + is_der.sum() + np.arange(len(is_der))])
        # Per row after the network's own: its feeder, or -1.
        self.added_feeder = np.concatenate(
            [groups.feeder_index, batteries.feeder_index[is_der], batteries.feeder_index]
        )
        self.generator_count = self.own_count + len(self.added_feeder)

        tables = [self._replace_battery_ranges(index) for index in range(self.interval_count)]
        route_mw = None if route_pu is None else self.base_mva * route_pu[:, : self.own_count]
        # The MW [(down, up), interval - 1, generator] of the ramps, and their own limits before any widening.
        tables, self.reach_mw, self.step_mw = resolve_ramps(horizon, tables, route_mw, self.feeders.step_error_mw)
        self.batteries = self._resolve_batteries(self._limit_batteries(tables))
        self.islands = [self._build_island(index, table) for index, table in enumerate(tables)]

    @property
    def row_count(self) -> int:
        """Of an island's formulation."""
        lines = self.islands[0].dc_lines
        return self.generator_count + (2 * len(lines.from_index) if lines else 0)

    @property
    def has_route(self) -> bool:
        return self._route_pu is not None

    def replace_horizon(self, horizon: Horizon) -> "HorizonModel":
        return HorizonModel(horizon, route_pu=self._route_pu, is_elastic=self.is_elastic, is_lost=self.is_lost)

    def build_problem(self, options: SolverOptions) -> MasterProblem:
        problem, durations = MasterProblem(join_networks(self.islands), options), self.horizon.duration_hours
        problem = add_windows(problem, np.vstack(list(map(self.feeders.compute_windows, range(self.interval_count)))))
        if self.is_elastic:
            factors = np.where(self.is_lost, _LOST_PRICE_FACTOR, self.horizon.surplus_price_factor)
            problem = add_imbalances(problem, self.shortage.lost_load_price_per_mwh, factors)
        if not (chains := [chain for chain in self._build_chains() if len(chain.members)]):
            return problem
        coupling = IntervalCoupling(chains, durations / durations.mean(), problem.bus_count)
        return problem.replace_formulation(problem.formulation, Constraints([*problem.constraints.families, coupling]))

    def build_interval_problem(self, interval: int, options: SolverOptions, trend_ratio: float = 0.0) -> MasterProblem:
        """Return the problem of one island, without its ramps and energy limits.

        Its loads change further by ``trend_ratio`` times their change since the binding interval.
        """
        island, first = self.islands[interval], self.islands[0].buses
        buses = replace(
            island.buses,
            load_mw=island.buses.load_mw + trend_ratio * (island.buses.load_mw - first.load_mw),
            load_mvar=island.buses.load_mvar + trend_ratio * (island.buses.load_mvar - first.load_mvar),
        )
        return add_windows(MasterProblem(replace(island, buses=buses), options), self.feeders.compute_windows(interval))

    def split_rows(self, values: FloatArray) -> FloatArray:
        """Return [interval, row of an island's formulation] of ``values``, which has the joined formulation's rows.

        In both, the DC lines' from ends follow the generators, and then their to ends.
        """
        own, ends = np.split(values, [self.interval_count * self.generator_count])
        return np.hstack([own.reshape(self.interval_count, -1), *ends.reshape(2, self.interval_count, -1)])

    def join_rows(self, values: FloatArray) -> FloatArray:
        """Undo ``split_rows``."""
        own, ends = np.hsplit(values, [self.generator_count])
        return np.concatenate([own, *np.hsplit(ends, 2)], axis=None)

    def sum_own_outputs(self, p_mw: np.ndarray) -> np.ndarray:
        """Return [interval, generator] of the network's own, given ``p_mw`` [interval, row of an island]."""
        own_mw, (discharging, charging) = p_mw[:, : self.own_count].copy(), self.battery_rows[:, self._own_batteries]
        own_mw[:, discharging] += p_mw[:, charging]
        return own_mw

    def compute_battery_outputs(self, p_mw: FloatArray) -> FloatArray:
        """Return [interval, battery], given ``p_mw`` [interval, row of an island]."""
        battery_mw: FloatArray = p_mw[:, self.battery_rows].sum(axis=1) / self.feeders.battery_gain
        return battery_mw

    def compute_feeder_draws(self, power_mva: np.ndarray) -> np.ndarray:
        """Return MVA [interval, feeder], given the outputs ``power_mva`` [interval, row of an island]."""
        draw_mva, rows = self.feeders.load_mva.copy(), np.flatnonzero(self.added_feeder >= 0)
        np.subtract.at(draw_mva.T, self.added_feeder[rows], power_mva.T[self.own_count + rows])
        return draw_mva

    def _replace_battery_ranges(self, interval: int) -> Generators:
        """Return the generators with each battery's range. The binding one stays within its ramp limits."""
        table, batteries, index = (
            self.horizon.networks[interval].generators,
            self.horizon.batteries,
            self._own_batteries,
        )
        range_mw, rows = np.array([table.p_min_mw, table.p_max_mw]), batteries.generator_index[index]
        own_mw = np.array([batteries.p_min_mw[interval, index], batteries.p_max_mw[interval, index]])
        range_mw[:, rows] = own_mw if interval else own_mw.clip(*range_mw[:, rows])
        return replace(table, p_min_mw=range_mw[0], p_max_mw=range_mw[1])

    def _limit_batteries(self, tables: list[Generators]) -> Batteries:
        """Return the batteries with the ranges that their generators and their feeders' statuses leave."""
        batteries, der, own = self.horizon.batteries, self._der_batteries, self._own_batteries
        range_mw = np.array([batteries.p_min_mw, batteries.p_max_mw])
        range_mw = narrow_battery_ranges(self.horizon, range_mw, self.feeders.loss_fraction)
        range_mw[:, :, der] *= self.feeders.in_service[:, batteries.feeder_index[der]]
        for interval, table in enumerate(tables):
            own_mw = np.where(table.in_service, [table.p_min_mw, table.p_max_mw], 0.0)
            range_mw[:, interval, own] = own_mw[:, batteries.generator_index[own]]
        is_idle = np.tile(self.is_lost[:, None], range_mw.shape[2])
        # Ramping to 0 MW for a lost interval could lose the preceding ones.
        is_idle[:, own] &= ~np.isfinite(self.horizon.ramp_mw_per_hour[batteries.generator_index[own]])
        range_mw[:, is_idle] = 0.0
        charge_value = np.minimum(batteries.charge_value_per_mwh, batteries.discharge_cost_per_mwh)
        return replace(batteries, p_min_mw=range_mw[0], p_max_mw=range_mw[1], charge_value_per_mwh=charge_value)

    def _resolve_batteries(self, batteries: Batteries) -> Batteries:
        """Also widen the transmission batteries' entries of ``reach_mw``."""
        horizon, own, rows = self.horizon, self._own_batteries, self.battery_rows[0, self._own_batteries]
        margin_mwh = compute_energy_margin(horizon, compute_rated_power(batteries), self.feeders.draw_error_mw)
        floor_mwh = compute_floors(batteries, horizon.duration_hours, horizon.setpoint_hours)
        # No battery charges only for its margin.
        floor_mwh = np.minimum(floor_mwh + margin_mwh, np.maximum(floor_mwh, batteries.stored_mwh))
        floor_mwh = floor_mwh if horizon.required_mwh is None else np.maximum(floor_mwh, horizon.required_mwh)
        reach_mw = np.full((2, *floor_mwh[1:].shape), np.inf)
        reach_mw[:, :, own] = self.reach_mw[:, :, rows]
        batteries, reach_mw = resolve_energy_limits(batteries, horizon.duration_hours, floor_mwh, reach_mw)
        self.reach_mw[:, :, rows] = reach_mw[:, :, own]
        return batteries

    def _build_island(self, interval: int, table: Generators) -> TransmissionNetwork:
        network, feeders, feeder = self.horizon.networks[interval], self.feeders, self.added_feeder
        p_range, polynomial, costs = self._build_active_terms(interval)
        own_rows = self.battery_rows[0, self._own_batteries]
        table = _replace_offers(table, own_rows, p_range[:, own_rows], polynomial[own_rows])

        # A feeder's first row has the Q of all its DERs.
        owners, rows = np.unique(feeder, return_index=True)
        owners, rows, q_range = owners[owners >= 0], rows[owners >= 0], np.zeros((2, len(feeder)))
        q_range[:, rows] = feeders.q_range_mvar[:, interval, owners]
        size_mvar = np.maximum(abs(q_range[:, rows]).max(axis=0), _SMALLEST_SIZE_MVA)
        costs.reference_weight[rows, 1] = _REACTIVE_PRICE_PER_MVARH / (2 * size_mvar)
        costs.reference[rows, 1] = feeders.q_reference_mvar[interval, owners]

        is_der, bus_index, in_service = feeder >= 0, np.empty(len(feeder), np.int32), np.empty(len(feeder), np.bool_)
        bus_index[is_der], bus_index[~is_der] = (
            self.horizon.feeders.bus_index[feeder[is_der]],
            table.bus_index[own_rows],
        )
        in_service[is_der], in_service[~is_der] = (
            feeders.in_service[interval, feeder[is_der]],
            table.in_service[own_rows],
        )
        (p_min_mw, p_max_mw), empty = p_range[:, self.own_count :], np.empty(0)
        offers = polynomial[self.own_count :], bus_index[:0], empty, empty
        # A flat capability curve limits Q, since a generator with a finite range would keep a reactive reserve.
        curve, unlimited = (
            np.column_stack([np.tile([0.0, 1.0], (len(feeder), 1)), *q_range, *q_range]),
            np.full(len(feeder), np.inf),
        )
        added = Generators(bus_index, in_service, p_min_mw, p_max_mw, -unlimited, unlimited, *offers, curve)
        if (reserves := network.reserves) and reserves.shortfall_price_per_mwh is None:
            reserves = replace(reserves, shortfall_price_per_mwh=self.shortage.lost_load_price_per_mwh)
        if (interfaces := network.interfaces) and self.is_elastic:
            price = self.shortage.lost_load_price_per_mwh
            network = replace(network, interfaces=replace(interfaces, excess_price_per_mwh=price))
        buses = feeders.attach_feeders(interval)
        island = append_generators(replace(network, buses=buses, generators=table, reserves=reserves), added, costs)
        return replace(island, generators=self._divide_segments(island.generators))

    def _divide_segments(self, table: Generators) -> Generators:
        """Give each member of a transmission battery the outer segments of its side of 0 MW."""
        discharging, charging = self.battery_rows[:, self._own_batteries]
        outer, charging_row = split_costs_at_zero(table, discharging)[1], np.zeros(self.own_count, np.int64)
        charging_row[discharging] = charging
        outer = outer._replace(generator=np.where(outer.slope > 0, outer.generator, charging_row[outer.generator]))
        owners = np.unique(outer.generator)
        return replace_segments(table, discharging, Segments(owners, *np.zeros((2, len(owners)))), outer)

    def _build_active_terms(self, interval: int) -> tuple[FloatArray, FloatArray, ControlCosts]:
        """Return the range and the cost polynomial of each row of an island, and the added rows' secondary costs."""
        groups, batteries, feeders = self.horizon.der_groups, self.batteries, self.feeders
        p_range, polynomial = np.zeros((2, self.generator_count)), np.zeros((self.generator_count, 3))
        gain, size_mw, reference_mw = np.ones((3, self.generator_count))
        rows = self.group_rows
        p_range[:, rows], gain[rows] = feeders.group_range_mw[:, interval], feeders.group_gain
        polynomial[rows, 1], polynomial[rows, 2] = groups.cost_per_mwh[interval], groups.cost_per_mw2h[interval]
        size_mw[rows], reference_mw[rows] = groups.p_max_mw.max(axis=0), p_range[1, rows]

        rows, range_mw = self.battery_rows, np.array([batteries.p_min_mw[interval], batteries.p_max_mw[interval]])
        p_range[:, rows[0]], p_range[:, rows[1]] = range_mw.clip(min=0), range_mw.clip(max=0)
        polynomial[rows, 1] = batteries.discharge_cost_per_mwh[interval], batteries.charge_value_per_mwh[interval]
        polynomial[rows, 2], gain[rows] = batteries.cost_per_mw2h[interval], feeders.battery_gain
        size_mw[rows], reference_mw[rows] = compute_rated_power(batteries), 0.0

        costs, added = ControlCosts(*np.zeros((4, len(self.added_feeder), 2))), slice(self.own_count, None)
        if self.horizon.networks[interval].secondary_costs:
            weight = DER_MARGINAL_COSTS[0] / (2 * np.maximum(size_mw[added], _SMALLEST_SIZE_MVA))
            costs.reference_weight[:, 0] = weight * (self.added_feeder >= 0)
            costs.reference[:, 0] = (gain * reference_mw)[added]
        return gain * p_range, polynomial / gain[:, None] ** np.arange(3), costs

    def _build_chains(self) -> list[Chain]:
        durations, own = self.horizon.duration_hours, self._own_batteries
        members = np.hstack([self._list_members(rows) for rows in self.battery_rows])
        storage = build_storage_chain(self.batteries, members, self.feeders.battery_gain, durations, self.base_mva)
        reach_pu, battery_rows = self.reach_mw / self.base_mva, self.battery_rows[0, own]
        is_der = self.batteries.feeder_index >= 0
        own_storage = storage.select_devices(~is_der)
        own_storage = replace(
            own_storage, groups=(*own_storage.groups, build_ramp_rows(reach_pu[..., battery_rows], 2))
        )
        rows = np.setdiff1d(np.arange(self.own_count), battery_rows)
        ramps = Chain(self._list_members(rows), (build_ramp_rows(reach_pu[..., rows]),))
        return [chain.omit_unlimited_devices() for chain in (ramps, storage.select_devices(is_der), own_storage)]

    def _list_members(self, rows: IntegerArray) -> IntegerArray:
        """Return [row, interval]: the rows of the joined network."""
        return rows[:, None].astype(np.int64) + self.generator_count * np.arange(self.interval_count)


def _replace_offers(table: Generators, rows: IntegerArray, range_mw: FloatArray, polynomial: FloatArray) -> Generators:
    if not len(rows):
        return table
    p_range, costs = np.array([table.p_min_mw, table.p_max_mw]), table.cost_polynomial.copy()
    p_range[:, rows], costs[rows, 1:3], costs[rows, 3:] = range_mw, polynomial[:, 1:], 0.0
    return replace(table, p_min_mw=p_range[0], p_max_mw=p_range[1], cost_polynomial=costs)
