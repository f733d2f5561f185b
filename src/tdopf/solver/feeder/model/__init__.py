"""Translation of a feeder's circuit into the kernels' arrays."""
