"""A parser or import process that lacks memory or threads blames the table only for the table's own memory limit."""

import errno
from contextlib import nullcontext
from unittest import mock

import pytest

from tdopf.cluster.inputs import parser_pool, parser_process
from tdopf.formats.codec import decode_value
from tdopf.model.errors import InputError
from tdopf.service import import_process


@pytest.mark.anyio
@pytest.mark.parametrize(
    ("error", "is_own_limit", "has_threads", "expected_type"),
    [
        (MemoryError(), True, True, InputError),
        (MemoryError(), False, True, ChildProcessError),
        (BlockingIOError(errno.EAGAIN, "Failed to launch worker thread"), True, False, ChildProcessError),
        (RuntimeError("can't start new thread"), True, False, ChildProcessError),
    ],
)
async def test_limit_of_the_host_is_no_input_error(monkeypatch, error, is_own_limit, has_threads, expected_type):
    frames, pool = [], mock.Mock()
    with monkeypatch.context() as patch:
        patch.setattr(parser_process, "signal", mock.Mock())
        patch.setattr(parser_process, "receive_frame", lambda _: b"table")
        patch.setattr(parser_process, "send_frame", lambda _, frame: frames.append(frame))
        patch.setattr(parser_process, "limit_memory_growth", lambda _: nullcontext(is_own_limit))
        patch.setattr(parser_process, "parse_forecast", mock.Mock(side_effect=error))
        if not has_threads:
            patch.setattr("threading.Thread.start", mock.Mock(side_effect=RuntimeError("can't start new thread")))
        assert not parser_process._answer_request(
            None, mock.Mock(contributions=[], is_contribution=False), mock.Mock(target_kind=[])
        )
    reply = decode_value(frames[0], parser_process.ParseReply)
    pool._partitions.get_partition().submit_job = mock.AsyncMock(return_value=reply)
    with pytest.raises(expected_type):
        await parser_pool.ParserPool.parse_table(pool, mock.Mock(is_contribution=False))


@pytest.mark.anyio
@pytest.mark.parametrize(("is_own_limit", "expected_type"), [(True, InputError), (False, MemoryError)])
async def test_import_blames_the_tables_only_for_its_own_limit(monkeypatch, tmp_path, is_own_limit, expected_type):
    monkeypatch.setattr(import_process, "unpack_grid_bundle", mock.Mock())
    monkeypatch.setattr(import_process, "limit_memory_growth", lambda _: nullcontext(is_own_limit))
    monkeypatch.setattr(import_process, "read_grid_definition", mock.Mock(side_effect=MemoryError))
    with pytest.raises(expected_type):
        await import_process.store_model(None, "grid", tmp_path / "bundle")
