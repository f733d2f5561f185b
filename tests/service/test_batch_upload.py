"""The concurrency of a batch's upload."""

from concurrent.futures import wait
from types import SimpleNamespace

import pytest

from tdopf.api import batch_upload
from tdopf.api.preconditions import Precondition


@pytest.mark.parametrize(("queued_count", "expected_counts"), [(0, [10, 10, 2]), (16, [10, 4, 4, 4])])
def test_upload_has_more_concurrency_only_while_the_queue_is_short(monkeypatch, queued_count, expected_counts):
    upload_counts, paths = [], []

    def wait_for_all(uploads, return_when):
        upload_counts.append(len(uploads))
        return wait(uploads)

    def request_json(method, path, *_, **__):
        paths.extend([path] if method == "PUT" else [])
        return SimpleNamespace(status_counts={"queued": queued_count})

    monkeypatch.setattr(batch_upload, "wait", wait_for_all)
    monkeypatch.setattr(batch_upload, "_QUEUE_POLL_SECONDS", 0.0)
    gateways = SimpleNamespace(request_json=request_json, split_by_gateway=lambda: [gateways])
    batch_upload.upload_studies(
        gateways, "batch", Precondition("etag"), [("label", lambda: b"feeder,element\n")] * 22, None
    )
    assert upload_counts == expected_counts
    assert sorted(paths) == sorted(f"batch/studies/{index}" for index in range(22))
