"""The internal buses of a CGMES model that format version 3 stored."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.grid.model_blobs import decode_header, encode_header
from tests.formats.powsybl.test_powsybl import write_grid
from tests.support.cgmes_files import CgmesModel


def read_header(directory, model):
    (directory / "model.zip").write_bytes(model.build_archive())
    return read_grid_directory(write_grid(directory, "model.zip"), process_count=1).header


def migrate_internal_flags(header, **branch_fields):
    network = header.transmission
    network = replace(
        network, buses=replace(network.buses, is_internal=None), branches=replace(network.branches, **branch_fields)
    )
    blob = encode_header(replace(header, transmission=network))
    return decode_header(blob[:8] + bytes([3]) + blob[9:]).transmission.buses.is_internal


@pytest.mark.parametrize("bch", [0.0, 1e-4])
def test_line_tap_is_not_internal(tmp_path, bch):
    model = CgmesModel()
    model.define("Line", "TAPLINE")
    model.define("TopologicalNode", "BTAP", {"ConnectivityNodeContainer": "#TAPLINE", "BaseVoltage": "#KV"}, "TP")
    model.add_line("L2", "B", "BTAP", bch=bch)
    model.add_equipment("EnergyConsumer", "TAPLOAD", ["BTAP"], {}, {"p": 40, "q": 0})
    header = read_header(tmp_path, model)
    buses = header.transmission.buses
    assert buses.voltage_min_pu[buses.load_mw == 40].tolist() == [0.5]
    assert migrate_internal_flags(header) is None


def test_star_point_and_boundary_point_are_internal(tmp_path):
    model = CgmesModel()
    model.add_transformer("T1", "A", "A2", "A3", rated_kv=(220, 220, 220))
    model.add_line("TIE", "B", "X1")
    model.add_injection("EXCHANGE", "X1", 100)
    header = read_header(tmp_path, model)
    end_shunt_pu = np.zeros((len(header.branch_names), 2), complex)
    end_shunt_pu[header.branch_names.index("tie"), 0] = 0.05j  # Version 3 has a tie line's charging at its from end.
    expected = header.transmission.buses.is_internal
    assert expected.sum() == 2
    assert migrate_internal_flags(header, end_shunt_pu=end_shunt_pu).tolist() == expected.tolist()
