"""Durable writes and disk caches."""
