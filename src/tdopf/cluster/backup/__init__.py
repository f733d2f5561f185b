"""Backups of a serving cluster, and their restoration into another one."""
