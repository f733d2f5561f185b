"""The messages between coordinators, relays and workers."""
