"""Scatter-gather rounds over the workers."""
