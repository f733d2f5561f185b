"""The messages between coordinators, relays and workers. Only nodes of the same build exchange them."""
