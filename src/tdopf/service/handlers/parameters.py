"""The parameter types that several operations share, with their bounds and descriptions."""

from typing import Annotated

from msgspec import Meta

REQUEST_ID_PATTERN = r"^[a-z0-9-]{1,64}$(?!\n)"

GridName = Annotated[str, Meta(pattern=r"^[^/]+$", max_length=128, description="The name in grid.toml.")]
CaseName = Annotated[
    str,
    Meta(
        max_length=128,
        description="A forecast time (RFC 3339), one with a revision such as -r1, a study ID, or 'latest'.",
    ),
]
PageStart = Annotated[str, Meta(description="The last case_id of the previous page.")]
FeederName = Annotated[str, Meta(description="The name in feeders.csv, in any letter case.")]
Deadline = Annotated[float, Meta(gt=0, le=86400, description="Seconds from the arrival of this request.")]
Wait = Annotated[float, Meta(ge=0, le=600, description="The longest time, in seconds, to hold the request.")]
PageSize = Annotated[int, Meta(ge=1, le=1000, description="The largest count of entries to return.")]
RequestId = Annotated[
    str, Meta(pattern=REQUEST_ID_PATTERN, description="Repeating a request with this ID gives the same case.")
]
