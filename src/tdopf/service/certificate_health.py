"""The certificates that have expired, or soon will."""

from datetime import UTC, datetime

from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.status import GET_CERTIFICATE_EXPIRY

_WARNING_SECONDS = 30 * 86400
_TIMEOUT_SECONDS = 2.0


async def check_certificates(context: ClusterContext) -> tuple[list[str], list[str]]:
    """Return the problems and the warnings."""
    names = {host.address: host.name for host in context.config.hosts}
    replies = await context.rpc.gather_replies(list(names), GET_CERTIFICATE_EXPIRY, None, _TIMEOUT_SECONDS)
    now, problems, warnings = CLUSTER_CLOCK.get_time(), list[str](), list[str]()
    for address, expiry_times in replies.items():
        for file_name, expiry_time in expiry_times.items():
            if expiry_time < now + _WARNING_SECONDS:
                verb, messages = ("expired", problems) if expiry_time < now else ("expires", warnings)
                advice = "replace that file" if file_name == "https.pem" else "run `tdopf cluster renew-certificates`"
                messages.append(
                    f"the certificate secrets/{file_name} of host {names[address]} {verb} at "
                    f"{datetime.fromtimestamp(expiry_time, UTC):%Y-%m-%dT%H:%M:%SZ}: {advice}"
                )
    return sorted(problems), sorted(warnings)
