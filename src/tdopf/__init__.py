"""Optimal power flow for a transmission network with unbalanced distribution feeders."""

from tdopf.filesystem.cache_directory import ensure_cache_home

ensure_cache_home()  # Numba refuses to define a cached kernel if it has no writable directory.
