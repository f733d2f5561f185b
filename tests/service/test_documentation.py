"""Runs the ``sh`` and ``python`` examples of the manual, in order, in one shell."""

import os
import re
import subprocess
import sys
from pathlib import Path

from tdopf.cli.main import COMMAND_SECTIONS
from tdopf.cluster.supervisor.local_cluster import stop_cluster
from tdopf.service.metrics import GRID_GAUGES, STORAGE_GAUGES

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def read_page(name):
    return next(DOCS_DIRECTORY.rglob(f"{name}.md")).read_text()


def read_examples(page_name):
    blocks = re.findall(r"^```(sh|python)\n(.*?)^```", read_page(page_name), re.MULTILINE | re.DOTALL)
    assert blocks
    return [code if language == "sh" else f"python - <<'PYTHON'\n{code}PYTHON\n" for language, code in blocks]


def test_examples_run(tmp_path):
    *quick_start, shutdown = read_examples("quick-start")
    examples = [
        code
        for page in ("closed-loop", "api", "studies", "monitoring", "access", "contributions", "operations")
        for code in read_examples(page)
    ]
    script = "".join([*quick_start, *examples, shutdown])
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    try:
        process = subprocess.run(["bash", "-euxo", "pipefail", "-c", script], cwd=tmp_path, env=environment)
    finally:
        if (tmp_path / "cluster").exists():
            stop_cluster(tmp_path / "cluster")
    assert process.returncode == 0


def test_manual_lists_every_command_and_metric():
    expected = {
        "api": [f"`{name}" for section in COMMAND_SECTIONS.values() for name in section],
        "monitoring": [f"`tdopf_{name}`" for name in GRID_GAUGES]
        + [f"`tdopf_storage_{key}`" for key in STORAGE_GAUGES],
    }
    assert [text for page, texts in expected.items() for text in texts if text not in read_page(page)] == []
