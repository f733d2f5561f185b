"""A supervisor's vote on the successor of its configuration. docs/design/etcd-safety.md has the argument.

A voter whose file may be lost or old has forgotten promises and proposals, so it abstains until it has caught up.
"""

import hashlib
import json
import logging
from contextlib import suppress

from msgspec import ValidationError, convert, to_builtins
from msgspec.structs import replace

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.machines import UPGRADED_GENERATION, MachineView, intersects_every_majority, list_voter_hosts
from tdopf.cluster.config.schema import ClusterConfig
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import adopt_config, adopt_newest_config, validate_successor
from tdopf.cluster.supervisor.config_vote import request_votes
from tdopf.cluster.supervisor.messages import Vote, VoteRequest
from tdopf.filesystem.durability import write_durably
from tdopf.filesystem.volatile_record import VolatileRecord

logger = logging.getLogger(__name__)

# A proposer raises its ballot by 1, so this exceeds any ballot that only the lost file had promised.
_CATCH_UP_BALLOT_INCREMENT = 1 << 20


def read_vote(directory: ClusterDirectory) -> Vote:
    """Return the host's vote on the successor of its configuration. A promise holds for later revisions too."""
    revision, vote = directory.get_config(max_age_seconds=0.0).revision, Vote(0, abstains=True)
    with suppress(ValueError, ValidationError):  # A damaged file counts as a lost one.
        vote = convert(json.loads(_read_vote_file(directory)), Vote)
    return vote if vote.revision >= revision else replace(vote, revision=revision, accepted_ballot=0, accepted=None)


class ConfigVoter:
    def __init__(self, context: ClusterContext) -> None:
        self._context = context
        self._directory = context.directory
        # Of the file, while it is current. The record outlives the supervisor, but not a reboot.
        self._checksum = b""
        self._record = VolatileRecord(context.directory.config_vote_path)
        # Directory version 4 wrote no file before the first vote.
        is_upgraded = self._directory.machine.record.generation == UPGRADED_GENERATION
        if is_upgraded and not self._directory.config_vote_path.exists():
            with suppress(OSError):  # The file then counts as lost.
                self._write_vote(Vote(context.config.revision), is_current=False)

    def is_current(self) -> bool:
        """Return whether this machine has caught up since it booted and registered, and has kept the file since."""
        checksum = self._compute_checksum(_read_vote_file(self._directory))
        has_evidence = checksum == self._checksum or self._record.has_checksum(checksum)
        return has_evidence and self._directory.machine.record.is_registered

    async def cast_vote(self, request: VoteRequest) -> Vote:
        """Promise ``request.ballot`` or, if the request has a proposal, accept it. The vote is durable on return.

        A voter that abstains grants nothing. It still stores a promise, which another voter needs to catch up.
        """
        directory = self._directory
        await adopt_config(directory, request.predecessor)
        current = directory.get_config(max_age_seconds=0.0)
        if request.proposal and current.revision == request.predecessor.revision:
            await validate_successor(current, request.proposal)
        vote, is_current = read_vote(directory), self.is_current()
        abstains = not (is_current or request.accepts_data_loss)
        # A ballot is promised only once, so two proposers that choose the same one cannot both have a majority.
        min_ballot = vote.promised_ballot if request.proposal else vote.promised_ballot + 1
        is_valid = vote.revision == request.predecessor.revision and request.ballot >= min_ballot
        if is_valid:
            vote = replace(vote, promised_ballot=request.ballot)
            if request.proposal and not abstains:
                vote = replace(vote, accepted_ballot=request.ballot, accepted=request.proposal)
            self._write_vote(vote, is_current=is_current)
        machine = directory.machine.get_view({name: name for name in list_voter_hosts(request.predecessor)})
        is_incomplete = vote.abstains or UPGRADED_GENERATION < vote.machine.generation != machine.generation
        is_granted = is_valid and not abstains
        return replace(vote, is_granted=is_granted, abstains=abstains, machine=machine, is_incomplete=is_incomplete)

    async def catch_up(self) -> bool:
        """Return whether the host needs no further attempt: its vote is current, or it is no voter."""
        directory, config, record = self._directory, self._context.config, self._directory.machine.record
        if record.host_name not in list_voter_hosts(config) or self.is_current():
            return True
        # A former machine could still vote after a catch-up that precedes the registration.
        if not record.is_registered or (votes := await self._fetch_votes(config, 0)) is None:
            return False
        # The peers' promises keep a running command from completing a majority with a forgotten vote.
        ballot = max(vote.promised_ballot for vote in (read_vote(directory), *votes)) + _CATCH_UP_BALLOT_INCREMENT
        votes, own = await self._fetch_votes(config, ballot), read_vote(directory)
        if votes is None or own.revision != config.revision or directory.machine.record.generation != record.generation:
            return False
        newest = max([own, *votes], key=lambda vote: vote.accepted_ballot)
        ballot = max(ballot, *(vote.promised_ballot for vote in (own, *votes)))
        self._write_vote(Vote(own.revision, ballot, newest.accepted_ballot, newest.accepted), is_current=True)
        logger.info("the vote on the configuration has caught up", extra={"revision": own.revision})
        return True

    def trust_vote(self, accepts_data_loss: bool) -> None:
        """End an abstention, on the operator's statement that the file is no old copy, or that a loss is accepted."""
        vote = read_vote(self._directory)
        if not self.is_current() and (accepts_data_loss or not vote.abstains):
            self._write_vote(replace(vote, abstains=False), is_current=True)

    async def _fetch_votes(self, config: ClusterConfig, ballot: int) -> list[Vote] | None:
        """Return the other voters' states, if they include one of every majority and none has a later revision."""
        voters, host_name = list_voter_hosts(config), self._directory.machine.record.host_name
        peers = [config.get_host(name) for name in voters if name != host_name]
        votes, _ = await request_votes(self._context, peers, VoteRequest(config, ballot))
        if any(vote.revision > config.revision for vote in votes.values()):
            await adopt_newest_config(self._context)
            return None
        # A voter with an incomplete file may have forgotten the same vote, so it counts only if all answer.
        names = {name for name, vote in votes.items() if not vote.is_incomplete or len(votes) == len(peers)}
        return list(votes.values()) if intersects_every_majority(voters, host_name, names) else None

    def _compute_checksum(self, contents: bytes) -> bytes:
        return hashlib.sha256(b"%d\n" % self._directory.machine.record.generation + contents).digest()

    def _write_vote(self, vote: Vote, *, is_current: bool) -> None:
        if is_current:
            vote = replace(vote, machine=MachineView(self._directory.machine.record.generation))
        contents = json.dumps(to_builtins(vote)).encode()  # Unlike msgspec's encoder, this one keeps a setting of inf.
        checksum = self._compute_checksum(contents)
        if is_current:
            self._record.add_checksum(checksum)
        with self._directory.release_config_space():
            write_durably(self._directory.config_vote_path, contents)
        self._checksum = checksum if is_current else b""
        self._record.remove_other_checksums(self._checksum)


def _read_vote_file(directory: ClusterDirectory) -> bytes:
    with suppress(FileNotFoundError):
        return directory.config_vote_path.read_bytes()
    return b""
