"""The passive equipment of a feeder: substation, lines, regulators, capacitors, service transformers and loads."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.synthetic.feeder_layout import THREE_PHASES, Customer, FeederLayout, Service
from tdopf.synthetic.feeder_plan import WIDE_LOAD_BAND, FeederPlan
from tdopf.synthetic.feeder_script import Element, create_element, describe_connection, format_terminal

SOURCE_KV = 115.0
SECONDARY_BASES_KV = (0.48, 0.208)
CONTROL_BASE_VOLTS = 120.0
_DEFAULT_NORMAL_LOADING = 1.1  # The engine's NormHkVA over kVA.


class _Conductor(NamedTuple):
    name: str
    ampacity: float
    self_ohm_per_km: complex  # With the neutral eliminated.
    mutual_ohm_per_km: complex
    nanofarad_per_km: float


_CONDUCTORS = (
    _Conductor("acsr4", 140, 1.65 + 0.93j, 0.14 + 0.39j, 8),
    _Conductor("cable1_0", 175, 0.83 + 0.44j, 0.25 + 0.05j, 160),
    _Conductor("acsr1_0", 230, 0.82 + 0.85j, 0.13 + 0.33j, 8.5),
    _Conductor("acsr4_0", 340, 0.47 + 0.76j, 0.10 + 0.30j, 9),
    _Conductor("acsr336", 530, 0.29 + 0.66j, 0.10 + 0.28j, 9.5),
    _Conductor("acsr556", 730, 0.21 + 0.63j, 0.10 + 0.27j, 10),
)
_MUTUAL_ASYMMETRY = {(1, 0): 1.12, (2, 0): 0.88, (2, 1): 1.0}  # The lines are not transposed.
_LOAD_MODEL_SHARES = {1: 0.5, 2: 0.12, 3: 0.02, 4: 0.12, 5: 0.12, 6: 0.01, 7: 0.01, 8: 0.1}
_DISCONTINUOUS_LOAD_MODELS = (3, 4, 6)


def create_network(plan: FeederPlan, layout: FeederLayout, rng: np.random.Generator) -> list[Element]:
    """Return every element but the DERs. The line that feeds bus ``k`` is ``line.l{k}``."""
    elements = [*_create_substation(plan, layout, rng), *_create_line_codes(), *_create_lines(layout, rng)]
    elements += _create_regulator_bank(layout)
    elements += _create_capacitors(plan, layout, rng)
    models = rng.choice(list(_LOAD_MODEL_SHARES), len(layout.customers), p=list(_LOAD_MODEL_SHARES.values()))
    for index, (customer, model) in enumerate(zip(layout.customers, models.tolist(), strict=True)):
        elements += _create_service(customer, index, layout.base_kv, rng)
        elements.append(_create_load(plan, layout, index, model, rng))
    return elements


def _compute_pt_ratio(layout: FeederLayout) -> float:
    return 1000 * layout.base_kv / 3**0.5 / CONTROL_BASE_VOLTS


def _create_transformer(
    name: str, phase_count: int, windings: list[tuple[str, str, float]], kva: float, xhl: float, resistance: float
) -> Element:
    """``windings`` holds (terminal, connection, kV); ``xhl`` and each winding's ``resistance`` are in percent."""
    columns = zip(*((bus, conn, f"{kv:.6g}", f"{kva:.0f}", str(resistance)) for bus, conn, kv in windings), strict=True)
    arrays = zip(("buses", "conns", "kvs", "kvas", "%rs"), columns, strict=True)
    properties = {key: f"[{' '.join(values)}]" for key, values in arrays}
    return create_element(f"transformer.{name}", phases=phase_count, windings=len(windings), **properties, xhl=xhl)


def rate_transformer(transformer: Element, required_amps: FloatArray) -> None:
    """Raise ``NormHkVA`` above its default if the [winding, conductor] currents need it. That changes no impedance."""
    phase_count = int(transformer.properties["phases"])
    kv, kva = (np.array(str(transformer.properties[key]).strip("[]").split(), float) for key in ("kvs", "kvas"))
    required_kva = (required_amps[:, :phase_count].max(axis=1) * kv).max() * phase_count**0.5
    if required_kva > _DEFAULT_NORMAL_LOADING * kva[0]:
        transformer.properties["normhkva"] = math.ceil(required_kva)


def _create_regulator_control(name: str, layout: FeederLayout) -> Element:
    return create_element(
        f"regcontrol.{name}", transformer=name, winding=2, vreg=122, band=2, ptratio=_compute_pt_ratio(layout)
    )


def _create_substation(plan: FeederPlan, layout: FeederLayout, rng: np.random.Generator) -> Iterator[Element]:
    fault_mva = rng.uniform(1000, 5000)
    yield create_element(f"circuit.{plan.name}", bus1="source", basekv=SOURCE_KV, mvasc3=fault_mva, mvasc1=fault_mva)
    windings = [("source", "delta", SOURCE_KV), ("b0", "wye", layout.base_kv)]
    yield _create_transformer("sub", 3, windings, plan.peak_kw * rng.uniform(1.6, 2.5), rng.uniform(6, 9), 0.3)
    if rng.random() < 0.6:
        yield _create_regulator_control("sub", layout)


def _create_regulator_bank(layout: FeederLayout) -> Iterator[Element]:
    if layout.regulator_bus is None:
        return
    buses = (layout.parent[layout.regulator_bus], layout.regulator_bus)
    for phase in THREE_PHASES:
        windings = [(format_terminal(bus, (phase,)), "wye", layout.base_kv / 3**0.5) for bus in buses]
        yield _create_transformer(f"reg{phase}", 1, windings, 5000, 0.1, 0.005)
        yield _create_regulator_control(f"reg{phase}", layout)


def _format_matrix(diagonal: float, mutual: float, size: int) -> str:
    rows = ([*(mutual * _MUTUAL_ASYMMETRY[row, column] for column in range(row)), diagonal] for row in range(size))
    return "[" + " | ".join(" ".join(f"{value:.4g}" for value in row) for row in rows) + "]"


def _create_line_codes() -> Iterator[Element]:
    for name, _, own, mutual, capacitance in _CONDUCTORS:
        for size in (1, 2, 3):
            yield create_element(
                f"linecode.{name}_{size}",
                nphases=size,
                units="km",
                rmatrix=_format_matrix(own.real, mutual.real, size),
                xmatrix=_format_matrix(own.imag, mutual.imag, size),
                cmatrix=_format_matrix(capacitance, -2, size),
            )
    yield create_element(
        "linecode.triplex",
        nphases=2,
        units="km",
        rmatrix=_format_matrix(1.3, 0.35, 2),
        xmatrix=_format_matrix(0.55, 0.37, 2),
        cmatrix=_format_matrix(10, -7, 2),
    )


def _create_lines(layout: FeederLayout, rng: np.random.Generator) -> Iterator[Element]:
    """Choose conductors by peak current, then scale all lengths to a random linearized peak voltage drop."""
    bus_count = len(layout.parent)
    phase_kv = layout.base_kv / 3**0.5
    amps = layout.sum_downstream_kw() / phase_kv / 0.93
    required_amps = 1.6 * amps.max(axis=1)
    required_amps[: layout.trunk_bus_count] += 100
    ampacities = [conductor.ampacity for conductor in _CONDUCTORS]
    smallest = int(rng.integers(3))
    choices = np.clip(np.searchsorted(ampacities, required_amps), smallest, len(_CONDUCTORS) - 1)
    conductors = [_CONDUCTORS[choice] for choice in choices]

    rotation = np.exp(-2j * np.pi / 3 * np.arange(3))
    current = amps * rotation * np.exp(-0.3j)
    own = np.array([[conductor.self_ohm_per_km] for conductor in conductors])
    mutual = np.array([[conductor.mutual_ohm_per_km] for conductor in conductors])
    volts_per_km = (((own - mutual) * current + mutual * current.sum(axis=1, keepdims=True)) / rotation).real
    is_lateral_head = np.array(layout.parent) != np.arange(bus_count) - 1
    is_switch = rng.random(bus_count) < np.where(is_lateral_head, 0.15, 0.015)
    length_km = rng.lognormal(0, 0.8, bus_count) * ~is_switch
    drop_pu = volts_per_km * length_km[:, None] / (1000 * phase_kv)
    drop_pu[0] = 0
    for bus in range(1, bus_count):
        drop_pu[bus] += drop_pu[layout.parent[bus]]
    target_drop_pu = rng.uniform(0.02, 0.05) if layout.regulator_bus is None else rng.uniform(0.04, 0.07)
    length_km *= min(2.0, target_drop_pu / drop_pu.max())

    switch_ohm = float(rng.choice([1e-3, 1e-4, 1e-6]))
    for bus in range(1, bus_count):
        if bus == layout.regulator_bus:
            continue
        line = _create_line(f"l{bus}", layout.parent[bus], bus, layout.phases[bus])
        if is_switch[bus]:
            line.properties.update(switch="yes", r1=switch_ohm, r0=switch_ohm, x1=0, x0=0, c1=0, c0=0, length=1)
        else:
            code = f"{conductors[bus].name}_{len(layout.phases[bus])}"
            line.properties.update(linecode=code, length=length_km[bus], units="km")
        line.properties["normamps"] = conductors[bus].ampacity
        yield line
    for index, (first_bus, second_bus) in enumerate(layout.ties):
        line = _create_line(f"tie{index}", first_bus, second_bus, THREE_PHASES)
        tie_km = rng.uniform(2, 10) * length_km.mean()
        line.properties.update(linecode="acsr1_0_3", length=tie_km, units="km", normamps=230)
        yield line


def _create_line(name: str, from_bus: int, to_bus: int, phases: tuple[int, ...]) -> Element:
    return create_element(
        f"line.{name}", phases=len(phases), bus1=format_terminal(from_bus, phases), bus2=format_terminal(to_bus, phases)
    )


def _create_capacitors(plan: FeederPlan, layout: FeederLayout, rng: np.random.Generator) -> Iterator[Element]:
    buses = [bus for bus in range(1, layout.trunk_bus_count) if bus != layout.regulator_bus]
    chosen = rng.permutation(buses)[: rng.integers(0, 4)]
    for bus in chosen:
        kvar = 25 * np.ceil(plan.peak_kw * rng.uniform(0.1, 0.25) / len(chosen) / 25)
        yield create_element(f"capacitor.c{bus}", bus1=f"b{bus}", phases=3, kv=layout.base_kv, kvar=kvar)
        if rng.random() < 0.6:
            yield create_element(
                f"capcontrol.c{bus}",
                capacitor=f"c{bus}",
                element=f"line.l{bus}",
                terminal=2,
                type="voltage",
                ptratio=_compute_pt_ratio(layout),
                onsetting=116,
                offsetting=122,
            )


def _create_service(customer: Customer, index: int, base_kv: float, rng: np.random.Generator) -> Iterator[Element]:
    primary = format_terminal(customer.bus, customer.phases)
    kva = 5 * np.ceil(max(10, 2.2 * customer.load_kw) / 5)
    if customer.service is Service.PAD_MOUNTED:
        windings = [(primary, "delta" if rng.random() < 0.5 else "wye", base_kv), (f"s{index}", "wye", 0.48)]
        yield _create_transformer(f"t{index}", 3, windings, kva, 3.0, 0.5)
    elif customer.service is Service.CENTER_TAPPED:
        windings = [(primary, "wye", base_kv / 3**0.5), (f"x{index}.1.0", "wye", 0.12), (f"x{index}.0.2", "wye", 0.12)]
        transformer = _create_transformer(f"t{index}", 1, windings, kva, 2.0, 0.8)
        transformer.properties.update({"xht": 2.0, "xlt": 1.4, "%imag": 0.5, "%noloadloss": 0.2})
        yield transformer
        yield create_element(
            f"line.d{index}",
            phases=2,
            bus1=f"x{index}.1.2",
            bus2=f"s{index}.1.2",
            linecode="triplex",
            length=rng.uniform(0.1, 0.3) / kva,  # Larger services stand for several cables in parallel.
            units="km",
            normamps=max(150, kva / 0.24),
        )


def _create_load(plan: FeederPlan, layout: FeederLayout, index: int, model: int, rng: np.random.Generator) -> Element:
    customer = layout.customers[index]
    properties = describe_connection(customer, index, layout.base_kv)
    if customer.service is Service.CENTER_TAPPED and rng.random() < 0.7:
        properties.update(phases=2, conn="wye", kv=0.208)
    vmin_pu, vmax_pu = WIDE_LOAD_BAND if model in _DISCONTINUOUS_LOAD_MODELS else plan.load_band
    power_factor = round(rng.uniform(0.88, 0.98), 3)
    properties.update(kw=customer.load_kw, pf=power_factor, model=model, vminpu=vmin_pu, vmaxpu=vmax_pu)
    if model == 4:
        properties.update(cvrwatts=round(rng.uniform(0.5, 1), 2), cvrvars=round(rng.uniform(2, 3.5), 2))
    elif model == 8:
        impedance, current = rng.integers(10, 45, 2) / 100
        properties["zipv"] = f"[{impedance} {current} {1 - impedance - current:.2f} 1.2 -0.6 0.4 0]"
    return Element(f"load.ld{index}", properties)
