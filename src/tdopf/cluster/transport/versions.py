"""The versions that decide which nodes may talk to each other.

docs/reference/stored-formats.md has the rules for changes.
"""

import hashlib
from pathlib import Path

import tdopf

# The calls between any two nodes. Each tdopf version also speaks its predecessors' protocols, so that hosts can be
# upgraded one at a time. Peers agree on the protocol in the TLS handshake, by ALPN.
PROTOCOL_VERSION = 4
PROTOCOL_NAMES = [f"tdopf/{version}" for version in range(PROTOCOL_VERSION, 1, -1)]
# By earlier protocol: the first data directory version that the releases which speak no later protocol cannot open.
SUPERSEDING_FORMAT_VERSIONS = {"tdopf/3": 6, "tdopf/2": 5}


def _compute_build_id() -> str:
    package_directory, digest = Path(tdopf.__file__).parent, hashlib.sha256()
    for path in sorted(package_directory.rglob("*.py")):
        digest.update(f"{path.relative_to(package_directory)}\0".encode() + path.read_bytes() + b"\0")
    return digest.hexdigest()[:12]


# A digest of the package's source. The rows of a solve mean the same, and a replay reaches the same state, only within
# one build, and no hand-maintained number would follow every change of the solver.
BUILD_ID = _compute_build_id()


def qualify_with_build(method_name: str) -> str:
    """Return a method name that only nodes of this build serve. Any other refuses the call without decoding it."""
    return f"{method_name}@{BUILD_ID}"
