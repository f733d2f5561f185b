"""Voltage bases and limits of sections that only a capacitor grounds, or nothing."""

import numpy as np
import pytest

from tdopf.verification.loads import compute_port_voltages
from tests.support.opendss import import_in_process, write_model
from tests.support.original_models import SolvedModel

OPEN_DELTA = """\
New Transformer.t1 phases=1 xhl=2 buses=[a.1.0 b.1.2] kvs=[7.2 4.16] kvas=[2000 2000]
New Transformer.t2 phases=1 xhl=2 buses=[a.2.0 b.2.3] kvs=[7.2 4.16] kvas=[2000 2000]
"""
BANKS = {
    "open_wye": OPEN_DELTA,
    "open_delta": OPEN_DELTA.replace("a.1.0", "a.1.2").replace("a.2.0", "a.2.3").replace("7.2", "12.47"),
    "closed": f"{OPEN_DELTA}New Transformer.t3 phases=1 xhl=2 buses=[a.3.0 b.3.1] kvs=[7.2 4.16] kvas=[500 500]\n",
}
SECONDARY = "New Line.secondary bus1=b bus2=c length=0.1\nNew Load.plant bus1=c conn=delta kv=4.16 kw=100\n"
GROUNDED_WYE = "New Capacitor.c bus1=c kv=4.16 kvar=1\n"
UNGROUNDED_WYE = "New Capacitor.c bus1=c bus2=c.4.4.4 kv=4.16 kvar=30\n"
BASES = "Set VoltageBases=[12.47 4.16]\nCalcVoltageBases\n"
TO_GROUND, LINE_TO_LINE = [2.402] * 3, [4.16] * 3
# The shunt elements, and the nominal kV of each limit of bus b.
SHUNTS = {
    "grounded_wye": (GROUNDED_WYE, TO_GROUND),
    "neutral_reactor": (f"{UNGROUNDED_WYE}New Reactor.neutral phases=1 bus1=c.4 r=5 x=0\n", TO_GROUND),
    "one_phase": ("New Capacitor.c bus1=c.2 phases=1 kv=2.4 kvar=30\n", [4.16] * 2),
    "ungrounded_wye": (UNGROUNDED_WYE, LINE_TO_LINE),
    "wye_load": ("New Load.wye bus1=c.1.2.3.4 kv=4.16 kw=20 model=2\n", LINE_TO_LINE),
}


@pytest.mark.parametrize("bases", ["", BASES], ids=["inferred", "computed"])
@pytest.mark.parametrize("shunt", SHUNTS)
@pytest.mark.parametrize("bank", BANKS)
def test_limited_voltages_of_the_engine_are_near_their_nominal_values(tmp_path, bank, shunt, bases):
    commands, expected_kv = SHUNTS[shunt]
    imported = import_in_process(write_model(tmp_path, BANKS[bank] + SECONDARY + commands + bases))
    nodes, limits = imported.circuit.nodes, imported.circuit.voltage_limits
    nominal_kv = limits.nominal_pu * nodes.base_kv[limits.port[:, 0]]
    assert nominal_kv[np.strings.startswith(nodes.name[limits.port[:, 0]], b"b.")] == pytest.approx(
        expected_kv, abs=1e-3
    )
    assert np.abs(compute_port_voltages(limits.port, imported.voltage_pu)) == pytest.approx(limits.nominal_pu, rel=0.05)


def test_open_delta_with_a_grounded_capacitor_is_solved(tmp_path):
    assert SolvedModel(tmp_path, OPEN_DELTA + SECONDARY + GROUNDED_WYE + BASES).compute_export_error() < 1e-6


@pytest.mark.parametrize(
    ("commands", "expected_kv"),
    [
        ("CalcV", 13.2),
        ("Edit Load.b kv=12.47\nCalcV", 12.47),
        ("Set VoltageBases=[.208 .48 12.47 24.9 34.5 115 230]\nCalcV", 12.47),
        ("Set VoltageBases=[12.47]\nCalcV", 12.47),
        ("CalcV\nSetkVBase bus=b kVLL=12.47", 12.47),
    ],
)
def test_default_bases_of_the_engine_yield_to_the_winding_rating(tmp_path, commands, expected_kv):
    commands = f"New Transformer.t buses=[a b] kvs=[12.47 13.2]\nNew Load.b bus1=b kv=13.2\n{commands}"
    nodes = import_in_process(write_model(tmp_path, commands)).circuit.nodes
    assert nodes.base_kv[nodes.name == b"b.1"] * 3**0.5 == pytest.approx([expected_kv])
