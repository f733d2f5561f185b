"""What a result claims about its outages. The client imports this module, so it must not load NumPy."""

from enum import StrEnum


class SecurityStatus(StrEnum):
    SECURE = "secure"
    OVERLOADED = "overloaded"  # Every excess is priced and listed.
    UNRESOLVED = "unresolved"  # An excess is not priced, or an outage has no power flow.
