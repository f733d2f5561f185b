import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog.tokens import (
    TokenRotation,
    compute_token_digest,
    resolve_rotations,
    retire_digests,
    rotate_token,
    select_newer_rotation,
)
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


def test_flipped_bit_in_a_chosen_file_token_is_no_edit():
    rotations = resolve_rotations(Tokens("reader-0", "submitter", "administrator"), {})
    assert resolve_rotations(Tokens("reader-1", "submitter", "administrator"), rotations) == rotations


def test_flipped_bit_in_a_generated_file_token_is_no_edit():
    tokens = generate_tokens()
    rotations = resolve_rotations(tokens, {})
    damaged = Tokens(tokens.read[:-1] + chr(ord(tokens.read[-1]) ^ 1), tokens.submit, tokens.admin)
    assert resolve_rotations(damaged, rotations) == rotations


def rotate_in_turn(*tokens):
    rotation = resolve_rotations(FILE_TOKENS, {})["admin"]
    for token in tokens:
        rotation = rotate_token(rotation, token, 0, 0)
    return rotation


@pytest.mark.parametrize("outdated", [rotate_in_turn("leaked"), rotate_in_turn("leaked", "leaked")])
@pytest.mark.parametrize("token", ["random", "admin"])
def test_retired_token_is_not_adopted_despite_its_higher_generation(outdated, token):
    rebuilt = retire_digests(TokenRotation(1, compute_token_digest("admin"), token), [compute_token_digest("leaked")])
    assert select_newer_rotation(outdated, rebuilt, is_from_etcd=True).token == token
    if token == "random":  # Otherwise only etcd can tell it from a rotation away from the saved token.
        assert select_newer_rotation(rebuilt, outdated, is_from_etcd=False).token == token


@pytest.mark.parametrize("tokens", [("second", "third"), ("second", "admin"), ("second", "admin", "admin")])
@pytest.mark.parametrize("is_from_etcd", [False, True])
def test_later_rotation_is_followed_in_either_order_even_if_it_reinstates_a_token(tokens, is_from_etcd):
    earlier, later = replace(rotate_in_turn(tokens[0]), generation=1), rotate_in_turn(*tokens)
    assert select_newer_rotation(earlier, later, is_from_etcd=is_from_etcd) == later
    assert select_newer_rotation(later, earlier, is_from_etcd=is_from_etcd) == later


@pytest.mark.parametrize("is_from_etcd", [False, True])
def test_lost_rotation_revokes_the_earlier_token_but_not_its_own(is_from_etcd):
    initial = resolve_rotations(FILE_TOKENS, {})["admin"]
    lost, digests = rotate_token(initial, "second", 0, 1), initial.known_digests
    recovered = TokenRotation(lost.generation + 1, initial.file_token_digest, "new", {}, digests, digests)
    assert not recovered.revoked_digests
    for pair in ((lost, recovered), (recovered, lost)):
        merged = select_newer_rotation(*pair, is_from_etcd=is_from_etcd)
        assert (merged.token, merged.revoked_digests) == ("new", digests)
        assert select_newer_rotation(merged, merged, is_from_etcd=is_from_etcd) == merged
    assert rotate_token(merged, "third", 0, 3).revoked_digests == digests | {compute_token_digest("new")}
