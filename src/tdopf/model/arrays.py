"""Array type aliases."""

import numpy as np
from numpy.typing import NDArray

BoolArray = NDArray[np.bool_]
ComplexArray = NDArray[np.complex128]
FloatArray = NDArray[np.float64]
IndexArray = NDArray[np.int32]
IntegerArray = NDArray[np.int64]
# Lower-case UTF-8 names. A full-scale grid has ten million, which as Python strings would take a gigabyte.
NameArray = NDArray[np.bytes_]
