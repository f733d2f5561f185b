"""Compiled assembly, factorization and solution of a feeder's KKT system."""
