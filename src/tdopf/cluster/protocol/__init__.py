"""The messages between gateways, coordinators, relays and workers."""
