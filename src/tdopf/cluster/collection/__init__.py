"""Garbage collection: expiry, archiving, and the deletion of unreferenced blobs.

See journal/decisions/garbage-collection.md.
"""
