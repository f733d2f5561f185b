"""The HTTP API as its users see it: JSON types, errors, requests with failover, and results."""
