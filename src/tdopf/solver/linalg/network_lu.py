"""The sparse LU factorization of a matrix with the pattern of a transmission network."""

from scipy import sparse
from scipy.sparse.linalg import SuperLU, splu

_PIVOT_THRESHOLD = 0.01  # A diagonal entry is the pivot unless it is below this fraction of its column's largest.


def factor_network_matrix(matrix: sparse.sparray) -> SuperLU:
    """Raise ``RuntimeError`` if ``matrix`` is singular.

    The factors are so sparse that supernodes and an unsymmetric ordering would double the time.
    """
    options = {"SymmetricMode": True}
    return splu(matrix.tocsc(), "MMD_AT_PLUS_A", _PIVOT_THRESHOLD, relax=1, panel_size=1, options=options)
