"""The worker role: holds feeder models and their solver state, as primary or standby."""
