"""Eliminated buses and screened limits leave every result unchanged."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.solver.feeder.kernels.layout import CHANGE
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.kernels.newton import compute_step, take_step
from tdopf.solver.feeder.model import network
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.model.reduction import reduce_tree
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.options import SolverOptions
from testbed.grids import FEEDER_FIXTURES, write_grid_directory
from tests.support.meshes import create_mixed_mesh
from tests.support.solving import assert_results_close, select_feeder, update_conditions

# Only the buses head and plant have a port. The impedances of the two line codes do not commute.
MODEL = """
New Circuit.chain basekv=12.47 bus1=head MVAsc3=200 MVAsc1=200
New Linecode.cable r1=0.2 x1=0.3 r0=0.6 x0=0.9 c1=900 c0=700 normamps=900
New Linecode.overhead rmatrix=[.35|.16 .34|.15 .14 .36] xmatrix=[1|.5 1.05|.42 .38 1.03] cmatrix=[9|-3 8|-2 -1 9]
~ normamps=900
New Load.head bus1=head kv=12.47 kw=500
New Line.first bus1=head bus2=a linecode=overhead length=1
New Line.weak bus1=a bus2=b linecode=cable length=2 normamps={weak_amps}
New Line.third bus1=b bus2=c linecode=overhead length=1
New Line.fourth bus1=c bus2=plant linecode=cable length=1
New Line.lateral bus1=c.2 bus2=d.2 phases=1 r1=0.4 r0=0.4 x1=0.9 x0=0.9 length=2
New Line.end bus1=d.2 bus2=end.2 phases=1 r1=0.4 r0=0.4 x1=0.9 x0=0.9 length=3
New Capacitor.end bus1=end.2 phases=1 kv=7.2 kvar=200
New Load.plant bus1=plant.1 phases=1 kv=7.2 kw=300
New Generator.plant bus1=plant kv=12.47 kw=6000 maxkvar=0 minkvar=0
Set VoltageBases=[12.47]
CalcVoltageBases
"""
UNSCREENED_OPTIONS = SolverOptions(monitored_distance_pu=1.0)


def create_grid(directory, weak_amps=900, **settings):
    (directory / "chain.dss").write_text(MODEL.format(weak_amps=weak_amps))
    write_grid_directory(directory, feeder_rows=[{"feeder": "chain", "bus": 2, "model": "chain.dss"}], **settings)
    return read_grid_directory(directory, process_count=1)


def solve_and_compare(grid, monkeypatch):
    """Return the tables of the reduced solve, after comparing them with those of the whole network."""
    files = solve_grid(grid, None, process_count=1)
    monkeypatch.setattr(network, "reduce_tree", lambda tree, has_port: reduce_tree(tree, np.ones_like(has_port)))
    expected = solve_grid(grid, None, process_count=1, options=UNSCREENED_OPTIONS)
    return assert_results_close(files, expected)


def test_only_buses_with_ports_are_retained(tmp_path):
    clusters = Formulation(create_grid(tmp_path).feeders[0]).compiled.network.clusters
    assert clusters["parent"].tolist() == [0, 0, 1]


def test_eliminated_voltages_are_sorted_by_cluster(tmp_path):
    """Screening and assembly assume this, also if a dead end has more conductors than the bus that it hangs from."""
    commands = ["New Circuit.lateral basekv=12.47 bus1=b0"]
    for bus in (3, 2, 1):
        commands += [
            f"New Line.b{bus} bus1=b{bus - 1}.1 bus2=b{bus}.1 phases=1 length=1",
            f"New Load.b{bus} bus1=b{bus}.1 phases=1 kv=7.2 kw=10",
            f"New Transformer.b{bus} phases=1 windings=3 buses=[b{bus}.1 x{bus}.1.0 x{bus}.0.2] "
            "kvs=[7.2 0.12 0.12] kvas=[25 25 25] xhl=2 xht=2 xlt=1.4",
        ]
    (tmp_path / "lateral.dss").write_text("\n".join([*commands, "Set VoltageBases=[12.47 0.208]", "CalcVoltageBases"]))
    write_grid_directory(tmp_path, feeder_rows=[{"feeder": "lateral", "bus": 2, "model": "lateral.dss"}])
    arrays = Formulation(read_grid_directory(tmp_path, process_count=1).feeders[0]).compiled.network
    clusters = arrays.limit_rows["cluster"][: len(arrays.voltage_scale) - len(arrays.voltage_ports)].tolist()
    assert len(set(clusters)) == 3
    assert clusters == sorted(clusters)


def test_current_limit_binds_in_an_eliminated_branch(tmp_path, monkeypatch):
    tables = solve_and_compare(create_grid(tmp_path, weak_amps=60), monkeypatch)
    assert "line.weak" in tables["limits.parquet"]["element"]


def test_voltage_limit_binds_at_an_eliminated_node(tmp_path, monkeypatch):
    tables = solve_and_compare(create_grid(tmp_path), monkeypatch)
    assert "node.end.2" in tables["limits.parquet"]["element"]


def test_excess_at_an_eliminated_node_is_priced(tmp_path, monkeypatch):
    grid = create_grid(tmp_path)
    settings = replace(grid.header.settings, emergency_limits=EmergencyLimits(0.8, 1.1, 1.5))
    circuit = grid.feeders[0].circuit
    is_selected = circuit.nodes.name[circuit.voltage_limits.port[:, 0]] == b"b.3"
    limits_pu = np.where(is_selected, [[0.8], [0.85]], np.nan)
    grid = replace(grid, header=replace(grid.header, settings=settings))
    tables = solve_and_compare(update_conditions(grid, "chain", port_voltage_limits_pu=limits_pu), monkeypatch)
    assert "node.b.3" in tables["violations.parquet"]["element"]


@pytest.mark.parametrize("name", FEEDER_FIXTURES)
def test_predicted_change_of_every_limit_matches_a_short_step(grid, name):
    check_predicted_limit_changes(*select_feeder(grid, name).feeders)


@pytest.mark.parametrize("seed", range(4))
def test_predicted_change_of_every_limit_in_a_mesh_matches_a_short_step(tmp_path, seed):
    check_predicted_limit_changes(*create_mixed_mesh(tmp_path, seed, optimize_discrete_controls=seed > 1).feeders)


def check_predicted_limit_changes(feeder, length=1e-5):
    formulation = Formulation(feeder)
    subproblem = Subproblem(formulation, formulation.build_problem(feeder.conditions, 1.0), 1.0)
    subproblem.start_cold(1.0, 30 + 0j, 1.0)
    subproblem.monitor_all_limits()
    linearize_iterate(subproblem.arrays)
    values = subproblem.evaluate_limits().copy()
    compute_step(subproblem.arrays, 0.5, 1.01, 2 + 1j, 1.0)
    take_step(subproblem.arrays, 0.5, length)
    expected = (subproblem.evaluate_limits() - values) / length
    np.testing.assert_allclose(subproblem.work.steps[CHANGE, : len(values)], expected, rtol=1e-3, atol=1e-5)


@pytest.mark.parametrize("name", FEEDER_FIXTURES)
def test_screening_finds_every_violated_limit(grid, name):
    (feeder,), rng = select_feeder(grid, name).feeders, np.random.default_rng(0)
    formulation, violated_count = Formulation(feeder), 0
    for _ in range(30):
        low, high = np.sort(rng.uniform(0.93, 1.07, 2))
        scale = 10 ** rng.uniform(-5, 0)
        conditions = replace(feeder.conditions, voltage_min_pu=low, voltage_max_pu=high, ampacity_scale=scale)
        subproblem = Subproblem(formulation, formulation.build_problem(conditions, 1.0), 1.0)
        subproblem.start_cold(1.0, 30 + 0j, 1.0)
        monitored = subproblem.iterate.monitored.copy()
        subproblem.monitor_all_limits()
        violated = np.flatnonzero(subproblem.evaluate_limits()[subproblem.hard_count :] < 0)
        assert np.isin(violated, monitored).all()
        violated_count += len(violated)
    assert violated_count
