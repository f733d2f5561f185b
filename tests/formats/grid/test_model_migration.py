import numpy as np

from tdopf.formats.grid.model_migration import ADDED_FEEDER_FIELDS


def test_version_1_keeps_the_limit_of_a_line_and_gives_a_transformer_none():
    transformer, line = np.array([[3, -6], [-6, 12]], complex), np.array([[5, -5], [-5, 5]], complex)
    elements = {
        "offset": np.array([0, 2, 4]),
        "node": np.array([0, 1, 1, 2]),
        "admittance": np.append(transformer, line),
        "current_max_pu": np.array([np.inf, np.inf, 0.8, 0.8]),
    }
    circuit = {"nodes": {"base_kv": np.array([8.0, 2.0, 2.0])}, "elements": elements}
    rated = ADDED_FEEDER_FIELDS[2]["circuit.elements"](circuit)["rated"]
    assert (rated["element_index"].tolist(), rated["max_amps"].tolist()) == ([1, 1], [400, 400])
    np.testing.assert_array_equal(rated["admittance"], 500 * line.ravel())
