"""The master's control layer: the loop, its decisions and the diagnosis."""
