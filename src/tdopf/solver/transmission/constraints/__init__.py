"""The master's inequalities, one family per module. Start at ``family.py``."""
