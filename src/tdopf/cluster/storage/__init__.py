"""Replicated, content-addressed blob storage."""
