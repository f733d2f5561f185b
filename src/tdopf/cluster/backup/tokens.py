"""Which tokens of a backup a restoration keeps, and which stay revoked."""

from contextlib import suppress

from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.snapshot import Snapshot
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.named_tokens import (
    NamedTokens,
    read_named_tokens,
    record_omitted_tokens,
    recover_named_tokens,
    restore_tokens,
)
from tdopf.cluster.catalog.records import FeederContributions
from tdopf.cluster.catalog.tokens import merge_revocations
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.model.errors import InputError


def read_saved_tokens(
    directory: BackupDirectory, number: int, snapshot: Snapshot
) -> tuple[dict[str, float], NamedTokens]:
    """Return the revocations and the named tokens of the newest intact snapshot, for the restoration of ``snapshot``.

    A token that a later snapshot lacks does not return: it may have been revoked before that cluster was rebuilt. A
    snapshot without a grid is no such evidence, because it may be of a new cluster before its restoration.
    """
    revocations, named_tokens = dict[str, float](), NamedTokens()
    for later_number in reversed([each for each in directory.list_snapshot_numbers() if each >= number]):
        with suppress(InputError):
            later = snapshot if later_number == number else directory.read_snapshot(later_number)[1]
            revocations = merge_revocations(revocations, later.token_revocations)
            named_tokens = restore_tokens(named_tokens, later.named_tokens, keeps_tokens=True)
            if later.grids:
                break
    revoked_digests = named_tokens.revoked_digests | snapshot.named_tokens.revoked_digests
    named_tokens = replace(named_tokens, revoked_digests=revoked_digests)
    return merge_revocations(snapshot.token_revocations, revocations), named_tokens


async def restore_named_tokens(
    context: ClusterContext, snapshot: Snapshot, saved: NamedTokens, *, keeps_tokens: bool
) -> int:
    """Apply the revocations of ``saved``, and with ``keeps_tokens`` add its tokens. Return how many are omitted.

    The contributions of ``snapshot`` stay valid unless their sender is known to be revoked.
    """
    identities = {
        (each.submitted_by, each.token_created_at)
        for grid in snapshot.grids
        for value in grid.select_values(keys.format_contribution_prefix(grid.record.name))
        for each in json.decode(value, type=FeederContributions).contributions
    }
    tokens = snapshot.named_tokens.unrevoked_tokens
    senders = {digest: token for digest, token in tokens.items() if (token.name, token.created_at) in identities}

    def restore_record(record: NamedTokens) -> NamedTokens:
        return record_omitted_tokens(restore_tokens(record, saved, keeps_tokens=keeps_tokens), senders)

    await recover_named_tokens(context, 0, restore_record)
    current = (await read_named_tokens(context.etcd)).record
    return sum(not current.has_digest(digest) for digest in saved.tokens | snapshot.named_tokens.tokens)
