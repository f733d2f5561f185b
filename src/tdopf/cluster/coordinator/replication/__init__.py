"""Placement and replication of feeders and their warm starts."""
