"""Solving, verifying and exporting on one machine."""
