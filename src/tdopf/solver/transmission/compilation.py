"""The Numba options of the transmission kernels."""

from numba import njit

compile_kernel = njit(cache=True, nogil=True, error_model="numpy", fastmath={"contract"})
