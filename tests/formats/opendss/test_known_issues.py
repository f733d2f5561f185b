"""The right behaviour for each open issue of feeder models."""

import numpy as np
import pytest

from tdopf.formats.opendss.process_pool import run_in_subprocess
from tdopf.model.errors import InputError
from tdopf.solver.interface import InfeasibleError, SolveError
from tests.support.opendss import import_in_process, write_model
from tests.support.original_models import SolvedModel
from tests.support.pool_tasks import read_text_file


def mark_open(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


@mark_open("the solver does not keep to the stable voltages of a floating neutral", SolveError)
def test_wye_load_on_a_floating_neutral_gets_its_stable_power_flow(tmp_path):
    """Below vminpu, all phases are impedances, and the neutral is stable within the limits."""
    commands = (
        "New Transformer.step buses=[a plant] conns=[wye delta] kvs=[12.47 0.48] kvas=[750 750] xhl=5\n"
        "New Load.lane bus1=a.1 phases=1 kv=7.2 kw=0 kvar=0\nNew Load.unit bus1=plant kv=0.48 kw=20 vminpu=0.98"
    )
    forecast = "feeder,element,p_mw,q_mvar\nf,load.lane,0.25,0.12"
    assert SolvedModel(tmp_path, commands, forecast).compute_export_error() < 1e-6


@mark_open("parallel tap changers are held", SolveError)
def test_parallel_tap_changers_move_to_meet_a_voltage_limit(tmp_path):
    commands = (
        "New Transformer.t buses=[a b] kvs=[12.47 12.47] kvas=[8000 8000] xhl=1\n"
        "~ wdg=2 tap=0.89375 mintap=0.85 numtaps=40\n"
        "New Transformer.u like=t buses=[a b]\nNew Load.b bus1=b kv=12.47 kw=1500\n"
        "New RegControl.t transformer=t winding=2\nNew RegControl.u transformer=u winding=2\nSet ControlMode=off"
    )
    solved = SolvedModel(tmp_path, commands, optimize_discrete_controls=True)
    assert np.abs(solved.solution.voltage_pu).min() > 0.95 - 1e-6


@mark_open("the bounds are a convex subset of what the inverter can deliver")
def test_pv_system_is_curtailed_below_its_threshold_of_reactive_power(tmp_path):
    commands = "New PVSystem.p bus1=a kv=12.47 kva=1000 pmpp=1000 %pminnovars=30"
    solved = SolvedModel(tmp_path, commands, "feeder,element,cost_per_mwh\nf,pvsystem.p,500")
    assert solved.solution.der_p_kw == pytest.approx([0], abs=0.1)


@mark_open("a series winding whose tap passes through 0 is refused", InputError)
def test_series_winding_at_tap_zero_is_imported(tmp_path):
    commands = "New Transformer.booster phases=1 buses=[a.1.0 a.1.4] kvs=[7.2 0.72] kvas=[200 200] wdg=2 tap=0"
    assert b"a.4" in import_in_process(write_model(tmp_path, commands)).circuit.nodes.name


@mark_open("the engine's subprocess has no kernel isolation", pytest.fail.Exception)
def test_subprocess_of_the_engine_cannot_read_another_file(tmp_path):
    (tmp_path / "other.txt").write_text("unrelated")
    with pytest.raises((InputError, PermissionError)):
        run_in_subprocess(read_text_file, str(tmp_path / "other.txt"))


@mark_open("the import cannot tell which floating neutrals the solver will leave stable", InputError)
def test_wye_load_whose_band_holds_its_floating_neutral_is_imported(tmp_path):
    commands = (
        "New Transformer.step buses=[a plant] conns=[wye delta] kvs=[12.47 0.48] kvas=[1500 1500] xhl=5\n"
        "New Load.lane bus1=a.1 phases=1 kv=7.2 kw=100\nNew Load.unit bus1=plant kv=0.48 kw=68 pf=0.95"
    )
    assert SolvedModel(tmp_path, commands, voltage_min_pu=0.85, voltage_max_pu=1.15).compute_export_error() < 1e-6


@mark_open("at zero power, the load leaves its neutral node without an admittance", InputError)
def test_open_load_with_its_own_neutral_node_is_imported(tmp_path):
    commands = "New Load.x bus1=a.1.2.3.4 kv=12.47 kw=500 kvar=200 model=2\nOpen Load.x 1"
    assert SolvedModel(tmp_path, commands).compute_export_error() < 1e-6


def test_back_fed_delta_load_is_infeasible(tmp_path):
    commands = "New Line.tap bus1=a bus2=b length=0.5\nNew Load.d bus1=b conn=delta kv=12.47 kw=30\nOpen Line.tap 1 2"
    with pytest.raises(InfeasibleError):
        SolvedModel(tmp_path, commands, voltage_min_pu=0.9, voltage_max_pu=1.1)
