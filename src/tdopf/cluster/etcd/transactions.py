"""Sends a transaction, and returns only a result that enough members confirm."""

import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from functools import partial

from tdopf.cluster.config.schema import Address, compute_majority
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.agreement import Responses, find_agreeing_members, find_divergent_members, list_revisions
from tdopf.cluster.etcd.confirmations import ConfirmationPolicy, Confirmations
from tdopf.cluster.etcd.endpoints import AdmittedRequest, EtcdEndpoints
from tdopf.cluster.etcd.messages import (
    Compare,
    Delete,
    EtcdError,
    EtcdUnavailableError,
    Get,
    Operation,
    Put,
    ReadTransaction,
    TransactionResult,
    decode_revision,
    decode_transaction,
    encode_transaction,
)
from tdopf.cluster.transport.tasks import AttemptsFailedError, run_hedged

logger = logging.getLogger(__name__)

READ_HEDGE_SECONDS = 0.1
WRITE_HEDGE_SECONDS = 0.3
# Within one site, a majority answers sooner. See journal/decisions/one-read-path.md.
_DISTANT_READ_SECONDS = 0.03
NO_OP_WRITE = Delete("etcd/absent")

# Repeats a read on the host of the member at the address.
ReadForwarder = Callable[[Address, ReadTransaction], Awaitable[TransactionResult]]


class TransactionSender:
    def __init__(
        self,
        endpoints: EtcdEndpoints,
        confirmations: Confirmations,
        forward_read: ReadForwarder | None = None,
        min_member_count: int = 1,
    ) -> None:
        """A read needs ``min_member_count`` members, if the cluster has that many, even while fewer are reachable."""
        self._min_member_count = min_member_count
        self._forward_read = forward_read
        self._endpoints = endpoints
        self._confirmations = confirmations
        self._is_unanimous = False  # The last ``_read_from_all`` gave an answer.
        self.divergent_members: set[Address] = set()  # Each has answered a read differently from a majority.

    async def send_read(
        self,
        comparisons: Sequence[Compare],
        success: Sequence[Operation],
        failure: Sequence[Operation],
        timeout: float,
        traffic_class: TrafficClass,
    ) -> TransactionResult:
        async with self._endpoints.admit_request("kv/txn", READ_HEDGE_SECONDS, timeout, traffic_class) as request:
            read_from_majority = partial(self._read_from_majority, request, comparisons, success, failure)
            # Both classes bound the rate of the further requests. ONE_MEMBER is for clients of some members only.
            is_batch = traffic_class in (TrafficClass.READ_BATCH, TrafficClass.PRIORITY) and not comparisons
            if not is_batch or self._confirmations.policy is ConfirmationPolicy.ONE_MEMBER:
                return await read_from_majority()
            read_from_all = partial(self._read_from_all, request, _select_gets(success))
            attempts, delay_seconds = [read_from_majority, read_from_all], _DISTANT_READ_SECONDS
            if self._is_unanimous and (round_trip_seconds := self._endpoints.get_round_trip()) > _DISTANT_READ_SECONDS:
                attempts, delay_seconds = attempts[::-1], 3 * round_trip_seconds
            try:
                return await run_hedged(attempts, delay_seconds, (EtcdUnavailableError,))
            except AttemptsFailedError as error:
                raise EtcdUnavailableError(str(error)) from error

    async def _read_from_all(self, request: AdmittedRequest, gets: Sequence[Get]) -> TransactionResult:
        """Return what the members have applied, if all of them agree.

        That answer is linearizable, because some member has applied each write that a client has seen. It takes one
        round trip, where a follower's linearizable answer takes three to five.
        """
        addresses, is_unanimous = self._endpoints.get_addresses(), False
        try:
            result = await self._read_applied(request, gets, len(addresses))
            is_unanimous = True
        finally:
            self._is_unanimous = is_unanimous
        self._endpoints.prefer_members(addresses)  # A member of this site regains its rank after a failure.
        return result

    async def _read_applied(
        self, request: AdmittedRequest, gets: Sequence[Get], member_count: int
    ) -> TransactionResult:
        """Return the values that ``member_count`` members have applied, without asking their leader."""
        operations = [{"request_range": get.to_json()["request_range"] | {"serializable": True}} for get in gets]
        responses = await self._endpoints.fetch_applied(request, {"success": operations}, member_count)
        if len(agreed := find_agreeing_members(responses)) < member_count:
            raise EtcdUnavailableError(f"fewer than {member_count} etcd members have applied the same values")
        return decode_transaction(responses[agreed[0]], max(list_revisions(responses)))

    async def _read_from_majority(
        self,
        request: AdmittedRequest,
        comparisons: Sequence[Compare],
        success: Sequence[Operation],
        failure: Sequence[Operation],
    ) -> TransactionResult:
        """Return what the required number of members answers. Later requests go to those members first."""
        member_count, confirmations = len(self._endpoints.get_addresses()), self._confirmations
        revision = 0  # If a concurrent write separates the responses, they are requested again at the newest revision.

        def count_required(responses: Responses) -> int:
            return max(confirmations.count_required(responses), min(self._min_member_count, member_count))

        def count_missing(responses: Responses) -> int:
            majority = count_required(responses)
            is_separated = (
                not (comparisons or revision) and len(responses) >= majority and len(list_revisions(responses)) > 1
            )
            if is_separated or len(responses) >= member_count:
                return 0
            return max(majority - len(find_agreeing_members(responses)), 0)

        while True:
            gets = [
                replace(each, revision=each.revision or revision) if isinstance(each, Get) else each for each in success
            ]
            body = encode_transaction(comparisons, gets, failure)
            responses = await self._endpoints.fetch_responses(request, body, count_missing, confirmations.start_probing)
            agreed = {address: responses[address] for address in find_agreeing_members(responses)}
            if len(agreed) >= (majority := count_required(responses)):
                self._endpoints.prefer_members(agreed)
                is_pinned = not comparisons and all(get.revision for get in _select_gets(gets))
                self.divergent_members.update(find_divergent_members(responses, is_pinned=is_pinned))
                if not isinstance(response := next(iter(agreed.values())), EtcdError):
                    is_minority = len(agreed) < compute_majority(member_count)
                    if is_minority and self._forward_read:
                        read = ReadTransaction(list(comparisons), _select_gets(success), _select_gets(failure))
                        return await self._forward_read(next(iter(agreed)), read)
                    # A member that has skipped a transaction reports too low a revision.
                    return decode_transaction(response, revision or max(list_revisions(agreed)))
                if not revision:
                    raise response
            elif revision or len(list_revisions(responses)) < 2:
                raise EtcdUnavailableError(
                    f"fewer than {majority} of {member_count} etcd members returned the same values"
                )
            # A majority rejects a revision that only a damaged member has reached.
            revision = 0 if revision or comparisons else max(list_revisions(responses))

    async def send_write(
        self,
        comparisons: Sequence[Compare],
        success: Sequence[Operation],
        failure: Sequence[Operation],
        timeout: float,
        traffic_class: TrafficClass,
    ) -> TransactionResult:
        """Send the transaction again if a majority contradicts the member that has evaluated its ``comparisons``."""
        body, send_count = encode_transaction(comparisons, success, [*failure, NO_OP_WRITE]), 0
        async with self._endpoints.admit_request("kv/txn", WRITE_HEDGE_SECONDS, timeout, traffic_class) as request:
            while True:
                request.attempt_count = 0
                address, response = await self._endpoints.fetch_first_response(request, body)
                send_count += request.attempt_count
                result = replace(decode_transaction(response, decode_revision(response)), was_retried=send_count > 1)
                if not comparisons or await self._confirm_outcome(request, result, success, failure):
                    return result
                logger.error("a majority contradicts an etcd member's transaction", extra={"member": str(address)})
                self._endpoints.prefer_members(set(self._endpoints.get_addresses()) - {address})

    async def _confirm_outcome(
        self,
        request: AdmittedRequest,
        result: TransactionResult,
        success: Sequence[Operation],
        failure: Sequence[Operation],
    ) -> bool:
        """Return whether a majority has one put of ``result``, or its failure branch's reads, at its revision."""
        puts = [each for each in success if isinstance(each, Put)]
        if result.succeeded:
            put = min(puts, key=lambda each: len(each.value), default=None)
            gets = [Get(put.key)] if put else []
        else:
            put, gets = None, _select_gets(failure)
        if not gets or (self._confirmations.count_required() == 1 and not self._forward_read):
            return True
        gets = [replace(get, revision=get.revision or result.revision) for get in gets]
        attempts = [partial(self._read_from_majority, request, [], gets, [])]
        if self._confirmations.policy is not ConfirmationPolicy.ONE_MEMBER:
            # The values at a given revision never change, so any majority that has applied it confirms them.
            majority = compute_majority(len(self._endpoints.get_addresses()))
            attempts.append(partial(self._read_applied, request, gets, majority))
        try:
            reads = (await run_hedged(attempts, _DISTANT_READ_SECONDS, (EtcdUnavailableError,))).reads
        except AttemptsFailedError as error:
            raise EtcdUnavailableError(str(error)) from error
        except EtcdError:  # The majority lacks that revision.
            return False
        if put is None:
            return reads == result.reads
        return [(item.value, item.mod_revision) for item in reads[0]] == [(put.value, result.revision)]


def _select_gets(operations: Sequence[Operation]) -> list[Get]:
    return [each for each in operations if isinstance(each, Get)]
