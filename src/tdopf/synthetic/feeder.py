"""Build one feeder, size its limits from its witness, and write its OpenDSS script."""

import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from tdopf.model.arrays import ComplexArray
from tdopf.synthetic.envelope import LEVEL_MAX, LEVEL_MIN, SOURCE_WINDOW, RandomStream, create_rng
from tdopf.synthetic.feeder_ders import create_ders
from tdopf.synthetic.feeder_layout import build_layout
from tdopf.synthetic.feeder_network import SECONDARY_BASES_KV, SOURCE_KV, create_network, rate_transformer
from tdopf.synthetic.feeder_plan import FeederPlan
from tdopf.synthetic.feeder_script import format_script
from tdopf.synthetic.feeder_witness import FeederWitness

VOLTAGE_MIN_PU = 0.95
VOLTAGE_MAX_PU = 1.05
_VOLTAGE_MARGIN_PU = 0.002
_CURRENT_MARGIN = 1.05
_NOISE_ALLOWANCE_PU = 0.006  # Typical rise of the highest voltage under load noise, plus the margin.


@dataclass(frozen=True, slots=True)
class GeneratedFeeder:
    plan: FeederPlan
    model_path: str  # Relative to the grid directory.
    load_count: int
    pv_count: int
    der_costs: list[tuple[str, float, float]]
    source_pu: float  # The centre of the source voltage window.
    voltage_min_pu: float
    voltage_max_pu: float
    draw_polynomial_mva: ComplexArray  # The witness's draw; entry k multiplies the feeder's load level ** k.


def generate_feeder(grid_directory: Path, plan: FeederPlan) -> GeneratedFeeder:
    rng = create_rng(plan.seed, RandomStream.FEEDER, plan.index)
    layout = build_layout(plan, rng)
    network = create_network(plan, layout, rng)
    fleet = create_ders(plan, layout, rng)
    voltage_bases_kv = (SOURCE_KV, layout.base_kv, *SECONDARY_BASES_KV)

    level_min, level_max = LEVEL_MIN * (1 - plan.volatility), LEVEL_MAX * (1 + plan.volatility)
    witness = FeederWitness(format_script(network, voltage_bases_kv), layout, fleet)
    witness.settle_controls((level_min + level_max) / 2)
    source_pu = (VOLTAGE_MAX_PU - _NOISE_ALLOWANCE_PU) / witness.compute_voltage_max_pu(level_min, 1 + SOURCE_WINDOW)
    extremes = witness.compute_extremes(level_min, level_max, source_pu)
    levels = [level_min, 1.0, level_max]
    draws_mva = [witness.compute_draw_mva(level, source_pu) for level in levels]
    control_properties = witness.compute_control_properties()

    for element in network:
        element.properties.update(control_properties.get(element.name, {}))
        if element.name.startswith("line."):
            rating = fleet.line_ratings.get(element.name, float(element.properties["normamps"]))
            required = _CURRENT_MARGIN * extremes.current_max_amps[element.name].max()
            element.properties["normamps"] = math.ceil(max(rating, required))
        elif element.name.startswith("transformer."):
            rate_transformer(element, _CURRENT_MARGIN * extremes.current_max_amps[element.name])
    model_path = f"feeders/{plan.name}.dss"
    (grid_directory / model_path).parent.mkdir(exist_ok=True)
    (grid_directory / model_path).write_text(format_script(network + fleet.elements, voltage_bases_kv))
    return GeneratedFeeder(
        plan=plan,
        model_path=model_path,
        load_count=len(layout.customers),
        pv_count=fleet.pv_count,
        der_costs=fleet.costs,
        source_pu=source_pu,
        voltage_min_pu=min(VOLTAGE_MIN_PU, round(extremes.voltage_min_pu - _VOLTAGE_MARGIN_PU, 3)),
        voltage_max_pu=max(VOLTAGE_MAX_PU, round(extremes.voltage_max_pu + _VOLTAGE_MARGIN_PU, 3)),
        draw_polynomial_mva=np.linalg.solve(np.vander(levels, increasing=True), draws_mva).astype(complex),
    )
