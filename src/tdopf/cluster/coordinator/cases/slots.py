"""Bounds the cases that one coordinator solves at the same time."""

import asyncio

# Solves share the process's GIL, so more of them at once only delay each other, and the lease renewal. Cases that pause
# for a priority forecast have slots of their own, so that they never hold the one that it needs.
_PRIORITY_SLOT_COUNT = 8
_OTHER_SLOT_COUNT = 4


def create_case_slots() -> dict[bool, asyncio.Semaphore]:
    """Return the slots by whether a case has priority."""
    return {True: asyncio.Semaphore(_PRIORITY_SLOT_COUNT), False: asyncio.Semaphore(_OTHER_SLOT_COUNT)}
