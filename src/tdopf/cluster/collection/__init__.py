"""Garbage collection: expiry, archiving, and the deletion of unreferenced blobs. See journal/garbage-collection.md."""
