import pytest

from tdopf.cluster.catalog.tokens import compute_token_digest, resolve_rotations, rotate_token
from tdopf.cluster.config.directory import Tokens, generate_tokens
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK

FILE_TOKENS = Tokens("read", "submit", "admin")


def test_later_rotation_shortens_but_never_extends_an_overlap():
    first = rotate_token(resolve_rotations(FILE_TOKENS, {})["read"], "second", overlap_seconds=100, now=0)
    repeated = rotate_token(first, "second", overlap_seconds=100, now=50)
    assert repeated.expiry_times == first.expiry_times == {compute_token_digest("read"): 100}
    assert set(rotate_token(first, "third", overlap_seconds=10, now=50).expiry_times.values()) == {60}
    assert rotate_token(first, "third", overlap_seconds=0, now=50).expiry_times == {}


def test_edit_of_the_file_overrides_the_rotation_of_that_token_only():
    rotations = {
        scope: rotate_token(state, f"rotated {scope}", 100, 0)
        for scope, state in resolve_rotations(FILE_TOKENS, {}).items()
    }
    resolved = resolve_rotations(Tokens("read", "submit", "edited"), rotations)
    assert [state.token for state in resolved.values()] == ["rotated read", "rotated submit", "edited"]
    assert resolved["admin"].expiry_times == {}


def test_edit_of_the_file_after_a_loss_overrides_the_lost_rotations(monkeypatch):
    lost = initial = resolve_rotations(FILE_TOKENS, {})["admin"]
    monkeypatch.setattr(CLUSTER_CLOCK, "get_time", lambda: 1000.0)
    for token in ("first", "second"):
        lost = rotate_token(lost, token, 0, 0)
    monkeypatch.setattr(CLUSTER_CLOCK, "get_time", lambda: 1001.0)
    edited = resolve_rotations(Tokens("read", "submit", "edited"), {"admin": initial})["admin"]
    assert edited.generation > lost.generation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a token that the operator chose has no checksum")
def test_flipped_bit_in_a_chosen_file_token_is_no_edit():
    rotations = resolve_rotations(Tokens("reader-0", "submitter", "administrator"), {})
    assert resolve_rotations(Tokens("reader-1", "submitter", "administrator"), rotations) == rotations


def test_flipped_bit_in_a_generated_file_token_is_no_edit():
    tokens = generate_tokens()
    rotations = resolve_rotations(tokens, {})
    damaged = Tokens(tokens.read[:-1] + chr(ord(tokens.read[-1]) ^ 1), tokens.submit, tokens.admin)
    assert resolve_rotations(damaged, rotations) == rotations
