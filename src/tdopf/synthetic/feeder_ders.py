"""The PV systems, generators and storage of a feeder, with their offers."""

from dataclasses import dataclass, field

import numpy as np

from tdopf.synthetic.envelope import LEVEL_MAX
from tdopf.synthetic.feeder_layout import FeederLayout
from tdopf.synthetic.feeder_plan import FeederPlan
from tdopf.synthetic.feeder_script import Element, Properties, describe_connection

SUPPORT_NAME = "generator.support"
SUPPORT_KVAR_PER_KW = 0.25
SUPPORT_HEADROOM = 1.05  # Its rating, over the most that the witness asks of it.
_SUPPORT_SHARE = 0.8  # Of the load downstream of the support generator.
_CONSTANT_POWER_BAND: Properties = {"vminpu": 0.7, "vmaxpu": 1.3}


@dataclass(slots=True)
class DerFleet:
    elements: list[Element] = field(default_factory=list)
    costs: list[tuple[str, float, float]] = field(default_factory=list)  # Element, $/MWh, $/MW^2h.
    pv_count: int = 0  # The PV systems are pvsystem.pv0, pvsystem.pv1, ...
    # Ratings in amperes that replace the conductor's. The witness raises those that it would exceed.
    line_ratings: dict[str, float] = field(default_factory=dict)
    support_generator: Element | None = None
    support_kva: complex = 0  # What the witness dispatches it to at load level 1.

    def add_pv_system(self, rng: np.random.Generator, connection: Properties, kw: float) -> None:
        kva = kw * rng.uniform(0.85, 1.1)
        kvar = 0.44 * kva if rng.random() < 0.8 else 0.0  # The rest run at unity power factor.
        ratings: Properties = {"pmpp": kw, "irradiance": 1, "kva": kva, "kvarmax": kvar, "kvarmaxabs": kvar}
        self._add_element(f"pvsystem.pv{self.pv_count}", connection | ratings | {"%cutin": 0, "%cutout": 0})
        self.pv_count += 1

    def add_generator(
        self, rng: np.random.Generator, name: str, connection: Properties, kw: float, price: float
    ) -> Element:
        ratings: Properties = {"kw": kw, "pf": 1, "maxkvar": 0.5 * kw, "minkvar": -0.3 * kw}
        element = self._add_element(name, connection | ratings)
        self._add_offer(rng, element, kw, price)
        return element

    def add_storage(self, rng: np.random.Generator, connection: Properties, kw: float) -> None:
        # Empty, limited by energy, unconstrained or full.
        stored_percent = rng.choice([20, 21, int(rng.integers(30, 90)), 100], p=[0.1, 0.1, 0.7, 0.1])
        ratings: Properties = {"kwrated": kw, "kva": 1.05 * kw, "kvarmax": 0.6 * kw, "kvarmaxabs": 0.6 * kw}
        energy: Properties = {"kwhrated": kw * rng.uniform(1, 4), "%stored": stored_percent, "%reserve": 20}
        element = self._add_element(f"storage.es{len(self.elements)}", connection | ratings | energy | {"%idlingkw": 0})
        self._add_offer(rng, element, kw, rng.uniform(15, 50))

    def _add_element(self, name: str, properties: Properties) -> Element:
        self.elements.append(Element(name, properties | _CONSTANT_POWER_BAND))
        return self.elements[-1]

    def _add_offer(self, rng: np.random.Generator, element: Element, kw: float, price: float) -> None:
        """Half of the offers are linear; the others' marginal price rises by up to 60% at full output."""
        quadratic = price * rng.uniform(0.05, 0.3) / (kw / 1000) if rng.random() < 0.5 else 0.0
        self.costs.append((element.name, round(price, 2), round(quadratic, 2)))


def create_ders(plan: FeederPlan, layout: FeederLayout, rng: np.random.Generator) -> DerFleet:
    """Return ``plan.der_count`` DERs: a few three-phase plants on the primary, and the rest at customers."""
    fleet = DerFleet()
    if plan.der_count == 0:
        return fleet
    if plan.has_support_generator:
        _add_support_generator(fleet, plan, layout, rng)
    pv_plant_count = min(int(rng.integers(1, 5)), max(1, plan.der_count // 4))
    customer_pv_kw = 0.0
    while len(fleet.elements) < plan.der_count - pv_plant_count:
        index = int(rng.integers(len(layout.customers)))
        connection = describe_connection(layout.customers[index], index, layout.base_kv)
        kw = layout.customers[index].load_kw * rng.uniform(0.6, 2.2)
        is_plant = len(fleet.elements) < 2
        if is_plant:
            connection = _describe_plant_connection(layout, int(rng.integers(1, layout.three_phase_bus_count)))
            kw = plan.peak_kw * rng.uniform(0.03, 0.2)
        if not is_plant and rng.random() < 0.8:
            fleet.add_pv_system(rng, connection, kw)
            customer_pv_kw += kw
        elif rng.random() < 0.6:
            fleet.add_storage(rng, connection, kw)
        else:
            fleet.add_generator(rng, f"generator.dg{len(fleet.elements)}", connection, kw, rng.uniform(15, 80))

    plant_total_kw = max(0.05 * plan.peak_kw, plan.pv_penetration * plan.peak_kw - customer_pv_kw)
    for kw in plant_total_kw * rng.dirichlet(np.full(pv_plant_count, 3)):
        bus = int(rng.integers(1, layout.three_phase_bus_count))
        fleet.add_pv_system(rng, _describe_plant_connection(layout, bus), kw)
        if rng.random() < 0.3:  # The line was not reinforced for the plant, which is curtailed in full sun.
            fleet.line_ratings.setdefault(f"line.l{bus}", rng.uniform(0.5, 0.8) * kw / (3**0.5 * layout.base_kv))
    return fleet


def _describe_plant_connection(layout: FeederLayout, bus: int) -> Properties:
    return {"bus1": f"b{bus}", "phases": 3, "kv": layout.base_kv}


def _add_support_generator(fleet: DerFleet, plan: FeederPlan, layout: FeederLayout, rng: np.random.Generator) -> None:
    """Add an expensive generator on the trunk, and rate the line upstream of it only for the load that it leaves."""
    bus = int(layout.trunk_bus_count * rng.uniform(0.5, 0.7))
    kw = max(_SUPPORT_SHARE * layout.sum_downstream_kw()[bus].sum(), 0.01 * plan.peak_kw)
    rated_kw = SUPPORT_HEADROOM * kw * LEVEL_MAX * (1 + plan.volatility)
    connection = _describe_plant_connection(layout, bus)
    fleet.support_generator = fleet.add_generator(rng, SUPPORT_NAME, connection, rated_kw, rng.uniform(70, 160))
    fleet.support_kva = kw * complex(1, SUPPORT_KVAR_PER_KW)
    fleet.line_ratings[f"line.l{bus}"] = 1.0
