"""The location of the public test data, which is not part of the repository."""

import os
from pathlib import Path

import pytest

PUBLIC_DATA_DIRECTORY = Path(
    os.environ.get("TDOPF_PUBLIC_DATA", Path(__file__).resolve().parents[2] / "shared" / "data")
).resolve()

requires_public_data = pytest.mark.skipif(
    not PUBLIC_DATA_DIRECTORY.is_dir(), reason=f"the public data directory {PUBLIC_DATA_DIRECTORY} is absent"
)
