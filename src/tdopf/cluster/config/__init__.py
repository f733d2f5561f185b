"""The cluster configuration file, its secrets and its directory layout."""
