"""The arrays that the feeder kernels share.

Power is in MW. The objective is scaled so that the multiplier of a power balance is the master's scaled price.
"""

from typing import Any, NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.solver.compilation import compile_inline

RecordArray = Any
Record = Any

CLUSTER = np.dtype(
    [
        ("parent", np.int32),  # Precedes the cluster. Cluster 0 is the ideal source.
        ("conductor_count", np.int32),
        ("slot", np.int32),
        ("block", np.int32),  # Offset of BLOCK_COUNT square matrices in Workspace.blocks.
        ("matrix", np.int32),  # Offset of the branch impedance, then the shunt admittance, in Network.matrices.
        ("transfer_start", np.int32),
        ("transfer_end", np.int32),
        ("limit_matrix", np.int32),  # Offset of one voltage row and one current row per limit.
        ("limit_count", np.int32),
        # No limited current exceeds loading_offset + loading_gain * (largest branch current) of its rating,
        # and the DERs downstream can change that by about loading_range.
        ("loading_offset", np.float32),
        ("loading_gain", np.float32),
        ("loading_range", np.float32),
        ("device", np.int16),  # The ratio stage that forms the branch, or -1.
        ("is_identity", np.bool_),  # The branch connects each conductor to the same conductor of the parent.
        ("has_control", np.bool_),  # In the cluster's subtree.
    ],
    align=True,
)
# One entry of the map from the parent's voltages to the branch's: coefficient + (ratio - 1) * projector.
TRANSFER = np.dtype(
    [("coefficient", np.complex128), ("projector", np.float64), ("own", np.int32), ("upstream", np.int32)], align=True
)
# The second node is `distance` slots after the first, or ground if that is zero. `block` locates the first node's
# diagonal entry in its cluster's first matrix, which lies in row `row` of `stride`.
PORT = np.dtype(
    [("slot", np.int32), ("block", np.int32), ("distance", np.int16), ("row", np.int16), ("stride", np.int16)],
    align=True,
)

# A control is a DER's P or Q (alternating) or, after those, a device's ratio minus one.
CONTROL = np.dtype(
    [
        ("lower", np.float64),  # Equal bounds fix the control. A redundant bound is infinite.
        ("upper", np.float64),
        ("scale", np.float64),  # The unit of the bounds' slacks.
        ("weight", np.float64),  # Of the barrier terms.
        ("linear_cost", np.float64),
        ("quadratic_cost", np.float64),
        ("inverse_rating_squared", np.float64),  # Zero if the apparent-power limit is absent or redundant.
    ],
    align=True,
)
INEQUALITIES_PER_CONTROL = 3  # Lower bound, upper bound, and for a DER's P the apparent-power limit.

LOAD_PORT = np.dtype([("power", np.complex128), ("inverse_rated_voltage", np.float64), ("shape", np.int64)], align=True)

# Rows of Iterate.point and of each sensitivity column.
VOLTAGE, CURRENT, MULTIPLIER = range(3)
# Sensitivity columns: the Newton step, then derivatives by the barrier, the boundary voltage and the marginal values.
NEWTON, BY_BARRIER, BY_VOLTAGE, BY_MARGINAL_P, BY_MARGINAL_Q = range(5)
COLUMN_COUNT = 5
# A cluster's matrices, named as in recursion.py. Elimination replaces them by Q, A', D', F and S.
BLOCK_P, BLOCK_A, BLOCK_D, BLOCK_C, BLOCK_W = range(5)
BLOCK_COUNT = 5
# Workspace.vectors has three groups of rows. In each, rows NEWTON and BY_BARRIER are the right-hand sides that
# condensation adds, and row RESIDUAL is the derivative of the Lagrangian itself.
VOLTAGE_ROWS, BALANCE_ROWS, CURRENT_ROWS = 0, 3, 6
RESIDUAL = 2
# Rows of Workspace.terms, per inequality. The first three are minus the multiplier's counterparts of the rows above.
CURVATURE, VALUE, CHANGE, SLACK_STEP, DUAL_STEP = range(3, 8)
# Columns of Workspace.pivots after the two right-hand sides.
INVERSE_PIVOT, P_MULTIPLIER = 2, 3


class Network(NamedTuple):
    """What depends on the circuit alone."""

    clusters: RecordArray
    transfers: RecordArray
    matrices: ComplexArray
    limit_matrices: ComplexArray
    load_ports: RecordArray
    der_ports: RecordArray
    der_offset: IndexArray
    voltage_ports: RecordArray


class Problem(NamedTuple):
    """What depends on the forecast."""

    loads: RecordArray
    load_shapes: FloatArray
    controls: RecordArray
    voltage_scale: FloatArray  # Multiplies each limited port's squared voltage.
    voltage_min: float
    voltage_max: float
    ampacity_scale: float
    limit_weight: float  # Of the barrier terms of voltage and current limits.


class Iterate(NamedTuple):
    """Inequalities are ordered: controls, lower and upper voltage limits, monitored current limits."""

    point: FloatArray
    control: FloatArray
    slack: FloatArray
    dual: FloatArray  # Divided by the barrier weight, so that slack * dual is the barrier on the central path.
    load_edges: FloatArray  # See loads.py.
    monitored: IndexArray  # The clusters whose current limits are inequalities.


class Sensitivities(NamedTuple):
    point: FloatArray  # [row of Iterate.point, column, slot]
    control: FloatArray  # [column, control]


class Workspace(NamedTuple):
    """Scratch memory, which all feeders of a thread share so that it stays in cache."""

    blocks: FloatArray
    vectors: FloatArray
    reduced_hessian: FloatArray  # P' of the cluster being eliminated.
    couplings: FloatArray  # [control, 2, slot in cluster]: second derivatives by the control and by v or lambda.
    pivots: FloatArray  # [control, 4]
    terms: FloatArray
    point_step: FloatArray
    control_step: FloatArray
    arena: FloatArray  # For the dynamic blocks of one cluster.
    is_monitored: BoolArray


@compile_inline
def compute_dot(first: complex, second: complex) -> float:
    return first.real * second.real + first.imag * second.imag


# A feeder's five named tuples as plain tuples, whose types Numba's dispatcher resolves several times faster.
PackedArrays = tuple[tuple[Any, ...], ...]


@compile_inline
def unpack_arrays(arrays: PackedArrays) -> tuple[Network, Problem, Iterate, Sensitivities, Workspace]:
    network, problem, iterate, sensitivities, work = arrays
    return Network(*network), Problem(*problem), Iterate(*iterate), Sensitivities(*sensitivities), Workspace(*work)
