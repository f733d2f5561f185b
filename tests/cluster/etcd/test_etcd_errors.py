import json

import pytest

from tdopf.cluster.etcd.endpoints import _decode_response
from tdopf.cluster.etcd.messages import EtcdError, EtcdUnavailableError


@pytest.mark.parametrize(
    ("code", "message", "expected"),
    [
        (8, "etcdserver: too many requests", EtcdUnavailableError),
        (8, "etcdserver: mvcc: database space exceeded", EtcdError),
        (14, "etcdserver: rpc not supported for learner", EtcdUnavailableError),
        (9, "etcdserver: rpc not supported for learner", EtcdUnavailableError),
        (9, "etcdserver: can only promote a learner member", EtcdError),
    ],
)
def test_only_the_refusal_of_one_member_is_retryable(code, message, expected):
    with pytest.raises(EtcdError, match=message) as raised:
        _decode_response("member", json.dumps({"code": code, "message": message}).encode())
    assert raised.type is expected
