"""A failed write to the audit log keeps the case from being published, and leaves no partial line."""

import json
import resource
from contextlib import contextmanager

import pytest

from tdopf.cluster.coordinator.cases.executor import INTERRUPTIONS
from tdopf.cluster.coordinator.rounds.audit import AUDIT_FILE, AuditLog, RoundAudit
from tdopf.cluster.protocol.tags import CaseTag, RoundTag


@contextmanager
def limit_file_size(byte_count):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def create_rounds(case_id, round_count):
    tag = CaseTag("grid", 1, case_id, 1, 1)
    return [RoundAudit(RoundTag(tag, number, 0.0, 0.0, ""), "ADVANCE", 1) for number in range(round_count)]


@pytest.mark.parametrize("round_count", [2, 200], ids=["buffered", "larger than the buffer"])
def test_write_error_interrupts_the_case_and_the_log_stays_readable(tmp_path, round_count):
    log, path = AuditLog(tmp_path), tmp_path / AUDIT_FILE
    log.append_rounds(create_rounds("first", 1))
    with pytest.raises(INTERRUPTIONS, match="audit log"), limit_file_size(path.stat().st_size + 100):
        log.append_rounds(create_rounds("second", round_count))
    log.append_rounds(create_rounds("third", 1))
    assert [json.loads(line)["tag"]["case_id"] for line in path.read_text().splitlines()] == ["first", "third"]


@pytest.mark.parametrize("lines", [b"", b"{}\n"])
@pytest.mark.parametrize("tail", [b"", b'{"tag', bytes(100)])
def test_line_that_a_power_loss_has_torn_is_removed(tmp_path, lines, tail):
    (tmp_path / AUDIT_FILE).write_bytes(lines + tail)
    AuditLog(tmp_path)
    assert (tmp_path / AUDIT_FILE).read_bytes() == lines
