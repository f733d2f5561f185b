from dataclasses import replace

import numpy as np

from tdopf.formats.grid import model_blobs
from tdopf.model.der_bounds import compute_der_bounds
from tests.support.original_models import SolvedModel


def test_version_3_storage_without_a_power_limit_has_the_bounds_of_a_new_import(tmp_path, monkeypatch):
    commands = (
        "New Storage.s bus1=a kv=12.47 kwrated=500 kva=500 kwhrated=1000 %stored=20 %kwrated=0\n"
        "New Storage.open bus1=a kv=12.47\nOpen Storage.open 1"
    )
    feeder = SolvedModel(tmp_path, commands).feeder
    ders = replace(feeder.circuit.ders, p_cap_kw=np.zeros(2))
    conditions = replace(feeder.conditions, **compute_der_bounds(ders, ders.nominal_kw, ders.stored_kwh))
    stored = replace(feeder, circuit=replace(feeder.circuit, ders=ders), conditions=conditions)
    with monkeypatch.context() as patch:
        patch.setattr(model_blobs, "MODEL_FORMAT_VERSION", 3)
        blob = model_blobs.encode_feeder(stored)
    migrated = model_blobs.decode_feeder(blob)
    assert migrated.circuit.ders.p_cap_kw.tolist() == [500, 0]
    assert migrated.conditions.der_p_max_kw.tolist() == feeder.conditions.der_p_max_kw.tolist()
