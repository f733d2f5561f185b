import re
from pathlib import Path

import numpy as np
import pytest
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu

from tdopf.formats.forecast.reader import read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.circuit import GROUND, DerKind
from tdopf.model.errors import InputError
from tdopf.synthetic.feeder_plan import plan_feeders
from tdopf.synthetic.generate import generate_grid
from tdopf.synthetic.hosting import choose_host_buses
from tdopf.synthetic.transmission import draw_bus_loads_mw
from tdopf.synthetic.transmission_topology import build_topology


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_files_depend_on_the_seed_and_not_on_the_process_count(tmp_path):
    for name, seed, process_count in (("serial", 5, 1), ("parallel", 5, 2), ("other", 6, 2)):
        sizes = {"bus_count": 40, "feeder_count": 20, "node_range": (2000, 2100), "forecast_count": 1}
        generate_grid(tmp_path / name, **sizes, seed=seed, process_count=process_count)
    serial, other = read_files(tmp_path / "serial"), read_files(tmp_path / "other")
    assert serial == read_files(tmp_path / "parallel")
    assert [path.name for path in serial if serial[path] == other[path]] == ["grid.toml"]


def test_summary_counts_match_the_imported_grid(generated):
    circuits = [feeder.circuit for feeder in generated.grid.feeders]
    assert generated.summary.bus_count == len(generated.grid.header.transmission.buses.number) == 300
    assert generated.summary.node_count == sum(len(circuit.nodes.name) for circuit in circuits)
    assert generated.summary.load_count == sum(len(circuit.loads.name) for circuit in circuits)
    assert generated.summary.der_count == sum(len(circuit.ders.name) for circuit in circuits)
    assert all(30 <= len(circuit.nodes.name) <= 400 for circuit in circuits)


def test_feeders_cover_every_kind_of_equipment(generated):
    circuits = [feeder.circuit for feeder in generated.grid.feeders]

    def collect_values(select):
        return set(np.concatenate([select(circuit) for circuit in circuits]).tolist())

    assert collect_values(lambda circuit: circuit.loads.model) == set(range(1, 9))
    assert collect_values(lambda circuit: circuit.loads.port[:, 1] == GROUND) == {False, True}
    assert collect_values(lambda circuit: np.diff(circuit.lines.offset)) == {1, 2, 3}
    assert collect_values(lambda circuit: circuit.ders.kind) == set(DerKind)
    assert collect_values(lambda circuit: circuit.nodes.base_kv.round(2)) >= {0.12, 0.28, 7.2, 66.4}
    assert b"line.tie0" in collect_values(lambda circuit: circuit.lines.name)
    assert min(collect_values(lambda circuit: np.abs(circuit.lines.impedance)) - {0}) < 1e-7
    assert {len(circuit.regulators) for circuit in circuits} == {0, 1, 3, 4}
    assert any(circuit.capacitors for circuit in circuits)


def test_import_leaves_every_device_at_its_written_setting(generated):
    for feeder in generated.grid.feeders:
        script = (generated.directory / "feeders" / f"{feeder.name}.dss").read_text()
        written = [float(value) for value in re.findall(r"(?:taps=\[1 |states=\[)([\d.]+)", script)]
        assert feeder.conditions.device_setting.tolist() == pytest.approx(written)


def test_relative_directory_is_written_under_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    generate_grid(Path("grid"), bus_count=10, feeder_count=1, node_range=(30, 30), forecast_count=0)
    assert Path.cwd() == tmp_path
    assert (tmp_path / "grid" / "grid.toml").is_file()


def test_full_scale_plan_is_large_and_uneven():
    plans = plan_feeders(2400, (400, 3000), seed=1)
    node_counts = np.array([plan.node_count for plan in plans])
    assert node_counts.sum() == pytest.approx(4.1e6, rel=0.05)
    assert sum(plan.der_count for plan in plans) == pytest.approx(180_000, rel=0.05)
    assert ((node_counts >= 6000) & (node_counts <= 9000)).sum() == (node_counts > 3000).sum() == 12
    assert sum(plan.der_count == 0 for plan in plans) > 200

    rng = np.random.default_rng(1)
    load_mw = draw_bus_loads_mw(build_topology(12_000, rng), rng)
    hosts = choose_host_buses(load_mw, np.array([plan.peak_kw / 1000 for plan in plans]), rng)
    assert (np.bincount(hosts) >= 30).sum() >= 5


def test_transmission_graph_is_connected_and_fills_like_real_networks():
    ends = build_topology(12_000, np.random.default_rng(1)).ends
    adjacency = sparse.csc_array((np.ones(len(ends)), tuple(ends.T)), shape=(12_000, 12_000))
    assert connected_components(adjacency, directed=False)[0] == 1
    matrix = (adjacency + adjacency.T + 1000 * sparse.eye_array(12_000)).tocsc()
    factor = splu(matrix, permc_spec="MMD_AT_PLUS_A", options={"SymmetricMode": True})
    # The same count is 3.5 for case10000_goc and 7.5 for case10480_goc.
    assert 3.5 < factor.L.nnz / 12_000 - 1 < 7.5


def test_grid_without_feeders_reads_back_with_its_forecast(tmp_path):
    (path,) = generate_grid(tmp_path, bus_count=10, feeder_count=0, forecast_count=1).forecasts.values()
    grid = read_grid_directory(tmp_path)
    assert grid.feeders == ()
    level = read_forecast(path, grid).transmission.buses.load_mw.sum() / grid.header.transmission.buses.load_mw.sum()
    assert 0.8 < level < 0.95


def test_every_bad_argument_is_reported_and_nothing_is_overwritten(tmp_path):
    (tmp_path / "grid.toml").write_text("existing")
    with pytest.raises(InputError) as caught:
        generate_grid(tmp_path, bus_count=3, node_range=(200, 100), seed=-1)
    assert caught.value.problems == (
        "bus_count is 3; the minimum is 10",
        "the end of node_range is 100; the minimum is 200",
        "seed is -1; the minimum is 0",
        f"{tmp_path}: exists and is not an empty directory",
    )
    assert [path.read_text() for path in tmp_path.iterdir()] == ["existing"]
