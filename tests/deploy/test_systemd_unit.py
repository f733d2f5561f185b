import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

UNIT = (Path(__file__).parents[2] / "deploy" / "tdopf.service").read_text().replace("/opt/tdopf", sys.prefix)


def verify_unit(text, directory):
    """Return the findings of systemd, which reports an unknown setting without a failing exit status."""
    path = directory / "tdopf.service"
    path.write_text(text)
    process = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
    return process.returncode, [line for line in process.stderr.splitlines() if "tdopf" in line]


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd-analyze is not on PATH")
def test_systemd_accepts_every_setting(tmp_path):
    assert verify_unit(UNIT, tmp_path) == (0, [])
    _, findings = verify_unit(UNIT.replace("OOMPolicy", "OomPolicy"), tmp_path)
    assert "OomPolicy" in findings[0]


def test_command_has_valid_options():
    command = shlex.split(re.search(r"^ExecStart=(.*)", UNIT, re.MULTILINE)[1])
    assert subprocess.run([*command, "--help"], capture_output=True).returncode == 0
