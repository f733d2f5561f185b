"""The look-ahead plan: all intervals of a horizon in one problem, with reduced feeders. Start at ``solve.py``."""
