"""Distinguishes Arrow's lack of memory or threads from its errors about the data."""

import errno

import pyarrow as pa


def raise_if_resource_error(error: Exception) -> None:
    """Raise ``MemoryError`` or ``OSError`` if the process, and not the decoded data, has caused ``error``."""
    # An OSError about corrupt data has no errno.
    if isinstance(error, MemoryError) or (isinstance(error, OSError) and error.errno in (errno.ENOMEM, errno.EAGAIN)):
        raise error
    # Arrow has no exception type for a failed thread start. Its subclasses' messages may quote the data.
    if type(error) is pa.ArrowException and "Failed to launch worker thread" in str(error):
        raise BlockingIOError(errno.EAGAIN, str(error)) from error
