"""Smoothed two-stage decomposition. No sockets, files or clocks."""
