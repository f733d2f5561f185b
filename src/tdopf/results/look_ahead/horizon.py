"""The inputs of a plan: the forecast's intervals, the reduced feeders, and the exact solution that calibrates them."""

from collections.abc import Sequence
from dataclasses import dataclass, fields, replace

import numpy as np

from tdopf.model.advisory import add_energy_value, get_final_values, list_offsets, list_stated_offers
from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray, IntegerArray
from tdopf.model.batteries import get_stored_energy
from tdopf.model.forecast import Forecast
from tdopf.model.grid import GridHeader
from tdopf.model.plan import Batteries, DerGroups, FeederCalibration, FeederTotals, Horizon, Plan
from tdopf.model.transmission import TransmissionNetwork, find_bus_indices
from tdopf.results.look_ahead.reduction import BATTERY_GROUP, ReducedFeeder
from tdopf.results.look_ahead.withholding import read_der_column
from tdopf.results.pipeline import FeederResult
from tdopf.solver.interface import MasterResult

_CONSTANT_BATTERY_FIELDS = ("stored_mwh", "charge_efficiency", "discharge_efficiency", "idle_mw")


@dataclass(frozen=True, slots=True)
class ExactFeeders:
    """A solution of the feeders. It is per DER, since the next forecast's offers may group them differently."""

    model_digest: str
    load_mva: ComplexArray  # These have the meanings of ``FeederCalibration``.
    boundary_mva: ComplexArray
    voltage_pu: FloatArray
    bus_price_per_mwh: FloatArray
    window_pu: FloatArray
    der_mva: ComplexArray
    der_p_max_mw: FloatArray
    der_price_per_mwh: FloatArray


def record_exact_feeders(
    header: GridHeader,
    model_digest: str,
    reduced: Sequence[ReducedFeeder],
    master: MasterResult,
    results: Sequence[FeederResult],
) -> ExactFeeders:
    solution, bus_index = master.solution, find_bus_indices(header.transmission.buses, header.feeder_bus_numbers)

    def join_der_column(name: str) -> FloatArray:
        return np.concatenate([read_der_column(result, name) for result in results])

    totals = [result.check.totals for result in results]
    shed_mva = np.array([complex(each.shed_mw, each.shed_mvar) if each else 0j for each in totals])
    assert master.feeder_windows_pu is not None
    return ExactFeeders(
        model_digest=model_digest,
        load_mva=np.array([feeder.load_mva[0] for feeder in reduced]) - shed_mva,
        boundary_mva=solution.boundary_p_mw + 1j * solution.boundary_q_mvar,
        voltage_pu=solution.voltage_pu[bus_index],
        bus_price_per_mwh=solution.price_per_mwh[bus_index],
        window_pu=master.feeder_windows_pu,
        der_mva=np.asarray(join_der_column("p_kw") + 1j * join_der_column("q_kvar"), complex) / 1e3,
        der_p_max_mw=np.concatenate([feeder.der_p_max_mw for feeder in reduced]),
        der_price_per_mwh=join_der_column("price_per_mwh"),
    )


def raise_supply_voltages(exact: ExactFeeders, plan: Plan) -> ExactFeeders:
    """Return ``exact`` with the bus voltages at which the next case finds the duties.

    Loads that follow the voltage draw it down to their limit, at which a battery's present output looks like a duty.
    So a higher voltage counts if the network supplies it in every interval of ``plan``, and the feeder admits it.
    """
    planned_pu = np.fmin(plan.feeder_voltage_pu.min(axis=0), exact.window_pu[1])
    return replace(exact, voltage_pu=np.maximum(exact.voltage_pu, planned_pu))


def build_horizon(
    header: GridHeader, forecast: Forecast, reduced: Sequence[ReducedFeeder], exact: ExactFeeders | None
) -> Horizon:
    """``forecast`` has its initial state applied."""
    settings, networks = header.settings, tuple(each.transmission for each in (forecast, *forecast.advisory))
    shape, ramp_mw = (len(networks), 0), settings.generator_ramp_mw
    if ramp_mw is None:
        ramp_mw = np.full(len(networks[0].generators.bus_index), np.inf)

    def stack_totals(arrays: list[np.ndarray], dtype: type) -> np.ndarray:
        return np.array(arrays, dtype).reshape(-1, len(networks)).T.copy()

    feeders = FeederTotals(
        bus_index=find_bus_indices(header.transmission.buses, header.feeder_bus_numbers).astype(np.int64),
        has_regulator=np.array([feeder.has_regulator for feeder in reduced], np.bool_),
        in_service=stack_totals([feeder.in_service for feeder in reduced], bool),
        load_mva=stack_totals([feeder.load_mva for feeder in reduced], complex),
        q_min_mvar=stack_totals([feeder.q_range_mvar[0] for feeder in reduced], float),
        q_max_mvar=stack_totals([feeder.q_range_mvar[1] for feeder in reduced], float),
    )
    groups = DerGroups(
        _list_owners([feeder.groups["p_max_mw"].shape[1] for feeder in reduced]),
        *(_join_arrays([feeder.groups[each.name] for feeder in reduced], shape) for each in fields(DerGroups)[1:]),
    )
    return Horizon(
        duration_hours=np.diff(list_offsets(forecast)) / 60,
        networks=networks,
        ramp_mw_per_hour=ramp_mw / forecast.feeders.interval_hours,
        feeders=feeders,
        der_groups=groups,
        batteries=(batteries := _join_batteries(header, networks, reduced)),
        calibration=_calibrate_feeders(reduced, groups, batteries, exact) if exact else None,
        shortage=settings.shortage,
        setpoint_hours=forecast.feeders.interval_hours,
        model_p_max_mw=header.transmission.generators.p_max_mw,
        has_priced_duties=settings.emergency_limits is not None,
        has_margins=True,
        has_setpoint_errors=True,
    )


def _join_batteries(
    header: GridHeader, networks: Sequence[TransmissionNetwork], reduced: Sequence[ReducedFeeder]
) -> Batteries:
    """Return the feeders' batteries, and then those of the transmission network."""
    owner, parts = _list_owners([len(each.battery_names) for each in reduced]), [each.batteries for each in reduced]
    rows: IndexArray = np.empty(0, np.int32)
    if (batteries := header.transmission.batteries) is not None:
        rows, parts = batteries.generator_index, [*parts, _list_generator_batteries(header, networks)]
    columns = (
        _join_arrays([part[name] for part in parts], (0,) if name in _CONSTANT_BATTERY_FIELDS else (len(networks), 0))
        for name in [each.name for each in fields(Batteries)[2:]]
    )
    return Batteries(np.append(owner, np.full(len(rows), -1)), np.append(np.full(len(owner), -1), rows), *columns)


def _list_generator_batteries(header: GridHeader, networks: Sequence[TransmissionNetwork]) -> dict[str, FloatArray]:
    intervals = [network.batteries for network in networks if network.batteries]
    first, generators = intervals[0], [network.generators for network in networks]
    rows = first.generator_index

    def stack_field(name: str) -> FloatArray:
        return np.array([getattr(each, name) for each in intervals])

    final_value = get_final_values(header, networks[-1])
    offers = np.stack(list(map(list_stated_offers, networks)), axis=1)
    efficiencies = first.charge_efficiency, first.discharge_efficiency
    return {
        "stored_mwh": get_stored_energy(first) / 1e3,
        "charge_efficiency": first.charge_efficiency,
        "discharge_efficiency": first.discharge_efficiency,
        "idle_mw": np.zeros(len(rows)),
        "floor_mwh": stack_field("min_stored_kwh") / 1e3,
        "capacity_mwh": stack_field("capacity_kwh") / 1e3,
        "p_min_mw": np.array([np.where(each.in_service, each.p_min_mw, 0.0)[rows] for each in generators]),
        "p_max_mw": np.array([np.where(each.in_service, each.p_max_mw, 0.0)[rows] for each in generators]),
        **add_energy_value(list(offers), final_value, *efficiencies),
        "cost_per_mw2h": np.array([each.cost_polynomial[rows, 2] for each in generators]),
    }


def _list_owners(counts: list[int]) -> IntegerArray:
    return np.repeat(np.arange(len(counts)), np.array(counts, np.int64))


def _join_arrays(arrays: list[FloatArray], empty_shape: tuple[int, ...]) -> FloatArray:
    return np.concatenate([np.empty(empty_shape), *arrays], axis=-1)


def _calibrate_feeders(
    reduced: Sequence[ReducedFeeder], groups: DerGroups, batteries: Batteries, exact: ExactFeeders
) -> FeederCalibration:
    owner = _list_owners([len(feeder.der_group) for feeder in reduced])
    own_group = np.concatenate([feeder.der_group for feeder in reduced])
    is_battery, size_mva = own_group == BATTERY_GROUP, np.concatenate([feeder.der_size_mva for feeder in reduced])
    group = (np.searchsorted(groups.feeder_index, owner) + own_group)[~is_battery]

    unknown = np.full(np.count_nonzero(batteries.generator_index >= 0), np.nan)

    def sum_by_group(values: FloatArray) -> FloatArray:
        return np.bincount(group, values[~is_battery], len(groups.feeder_index)).astype(float)

    return FeederCalibration(
        load_mva=exact.load_mva,
        boundary_mva=exact.boundary_mva,
        der_q_mvar=np.bincount(owner, exact.der_mva.imag, len(reduced)).astype(float),
        voltage_pu=exact.voltage_pu,
        bus_price_per_mwh=exact.bus_price_per_mwh,
        window_pu=exact.window_pu,
        group_p_mw=sum_by_group(exact.der_mva.real),
        group_p_max_mw=sum_by_group(exact.der_p_max_mw),
        group_price_per_mwh=sum_by_group(size_mva * exact.der_price_per_mwh) / sum_by_group(size_mva),
        battery_p_mw=np.append(exact.der_mva.real[is_battery], unknown),
        battery_price_per_mwh=np.append(exact.der_price_per_mwh[is_battery], unknown),
    )
