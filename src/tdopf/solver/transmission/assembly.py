"""Kernels that assemble the compact KKT matrix, whose unknowns per bus are (angle, voltage, P price, Q price)."""

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.solver.linalg.compilation import compile_inline, keep_loop_rolled
from tdopf.solver.linalg.primitives import clear_range, mark_nonnegative
from tdopf.solver.linalg.static_blocks import ONE, VECTOR, load_static, store_static
from tdopf.solver.linalg.tasks import compile_range, compile_tasks, select_range
from tdopf.solver.linalg.vectors import select_whole_runs
from tdopf.solver.transmission.equations import compute_inner_product, compute_terminal_power
from tdopf.solver.transmission.formulation import Formulation, UnsignedArray

# Dual regularization keeps weight * |grad g|^2 of a branch row below this. Without it, rounding in the rank-one term
# swamps the rest of the block, and congested cases stall near the optimum.
CURVATURE_MAX = 1e16
# It removes the null space of a common shift in an island's angles. It changes the matrix but not the residuals.
REFERENCE_CURVATURE = 1e6


@compile_tasks
def assemble_branches(
    task: int,
    model: Formulation,
    x: FloatArray,
    y: FloatArray,
    mutual: ComplexArray,
    off_diagonal: FloatArray,
    diagonal: FloatArray,
) -> None:
    """Fill the balances' terms: ``off_diagonal[branch]``, block (from, to), and ``diagonal[terminal]``.

    The latter is the terminal's share of its bus's block. It holds only the upper triangle of the first two rows.
    """
    branches = select_range(task, len(mutual) // 2)
    for terminal in range(mark_nonnegative(2 * branches.start), 2 * branches.stop):
        opposite = terminal ^ 1
        bus, far_bus = model.terminal_bus[terminal], model.terminal_bus[opposite]
        near, far = x[2 * bus + 1], x[2 * far_bus + 1]
        admittance, transfer = model.self_admittance[terminal], mutual[terminal]
        by_angle, by_near, by_far = compute_terminal_power(admittance, transfer, near, far)[1]
        price = complex(y[bus, 0], y[bus, 1])
        priced = price * transfer.conjugate()
        angle_angle, angle_near, angle_far = -near * far * priced.real, far * priced.imag, near * priced.imag
        near_near, near_far = 2 * compute_inner_product(price, admittance), priced.real

        if terminal < opposite:
            clear_range(diagonal, 8 * terminal, 16)
        diagonal[terminal, 0, 0] += angle_angle
        diagonal[terminal, 0, 1] += angle_near
        diagonal[terminal, 0, 2] += by_angle.real
        diagonal[terminal, 0, 3] += by_angle.imag
        diagonal[terminal, 1, 1] += near_near
        diagonal[terminal, 1, 2] += by_near.real
        diagonal[terminal, 1, 3] += by_near.imag
        diagonal[opposite, 0, 0] += angle_angle
        diagonal[opposite, 0, 1] -= angle_far

        far_angle_column = (-angle_angle, -angle_near, -by_angle.real, -by_angle.imag)
        far_voltage_column = (angle_far, near_far, by_far.real, by_far.imag)
        branch = terminal >> 1
        if terminal & 1:
            for column in range(4):
                off_diagonal[branch, 0, column] += far_angle_column[column]
                off_diagonal[branch, 1, column] += far_voltage_column[column]
        else:
            for row in range(4):
                off_diagonal[branch, row, 0] = far_angle_column[row]
                off_diagonal[branch, row, 1] = far_voltage_column[row]
                off_diagonal[branch, row, 2] = off_diagonal[branch, row, 3] = 0.0


@compile_inline
def add_terminal_hessian(
    terminal: int, entries: tuple[float, ...], terminal_blocks: FloatArray, branch_blocks: FloatArray
) -> None:
    """Add the upper triangle of a Hessian in (angle difference, near, far) to the blocks of ``assemble_branches``."""
    angle_angle, angle_near, angle_far, near_near, near_far, far_far = entries
    opposite, branch = terminal ^ 1, terminal >> 1
    terminal_blocks[terminal, 0, 0] += angle_angle
    terminal_blocks[terminal, 0, 1] += angle_near
    terminal_blocks[terminal, 1, 1] += near_near
    terminal_blocks[opposite, 0, 0] += angle_angle
    terminal_blocks[opposite, 0, 1] -= angle_far
    terminal_blocks[opposite, 1, 1] += far_far
    branch_blocks[branch, 0, 0] -= angle_angle
    branch_blocks[branch, 0, 1] += -angle_near if terminal & 1 else angle_far
    branch_blocks[branch, 1, 0] += angle_far if terminal & 1 else -angle_near
    branch_blocks[branch, 1, 1] += near_far


@compile_range
def select_terminal_rows(task: int, terminals: UnsignedArray) -> range:
    """Return the indices in the ascending ``terminals`` that belong to ``task``. One task has all rows of a branch."""
    return select_whole_runs(task, terminals, 1)


@compile_tasks
def sum_network_diagonal(
    task: int, model: Formulation, x: FloatArray, y: FloatArray, shares: FloatArray, diagonal: FloatArray
) -> None:
    """Fill ``diagonal[bus]`` with the sum of its terminals' ``shares`` and of its shunt's terms."""
    for bus in select_range(task, len(diagonal)):
        clear_range(diagonal, 8 * bus, 8)
        total = load_static(diagonal, 8 * bus, 0, ONE, VECTOR)
        for entry in range(model.terminal_start[bus], model.terminal_start[bus + 1]):
            keep_loop_rolled()
            total = total + load_static(shares, 8 * model.bus_terminals[entry], 0, ONE, VECTOR)
        store_static(diagonal, 8 * bus, 0, total)
        diagonal[bus, 1, 1] += 2 * compute_inner_product(complex(y[bus, 0], y[bus, 1]), model.shunt[bus])
        diagonal[bus, 1, 2] += 2 * x[2 * bus + 1] * model.shunt[bus].real
        diagonal[bus, 1, 3] += 2 * x[2 * bus + 1] * model.shunt[bus].imag


@compile_tasks
def sum_curvature(
    task: int,
    is_free: BoolArray,
    is_reference: BoolArray,
    row_curvature: FloatArray,
    voltage_curvature: FloatArray,
    cost_curvatures: tuple[FloatArray, FloatArray, FloatArray],
    cost_scale: float,
    proximal_weight: float,
    result: FloatArray,
) -> None:
    """Fill ``result`` with the Hessian's diagonal per variable, without the network's terms and the segments'.

    ``cost_curvatures`` has those of each generator's P, of its Q, and the secondary costs' of all its variables.
    """
    (active, reactive, secondary), generator_start = cost_curvatures, 2 * len(is_reference)
    priced_start = generator_start + len(secondary)

    def get_own_curvature(variable: int) -> float:
        """That of a fixed variable keeps the block of an out-of-service bus nonsingular."""
        return float(row_curvature[variable] if is_free[variable] else 1.0)

    for bus in select_range(task, len(is_reference)):
        # The angles have no proximal term: their residuals would add up in that of the reference bus.
        result[2 * bus] = get_own_curvature(2 * bus) + (REFERENCE_CURVATURE if is_reference[bus] else 0.0)
        result[2 * bus + 1] = get_own_curvature(2 * bus + 1) + voltage_curvature[bus] + proximal_weight
    for generator in select_range(task, len(active)):
        for axis, primary in enumerate((active[generator], reactive[generator], 0.0)):
            variable, cost = generator_start + 3 * generator + axis, primary + secondary[3 * generator + axis]
            result[variable] = get_own_curvature(variable) + cost_scale * cost + proximal_weight
    for index in select_range(task, len(result) - priced_start):
        result[priced_start + index] = get_own_curvature(priced_start + index) + proximal_weight


@compile_tasks
def complete_diagonal(
    task: int,
    network_diagonal: FloatArray,
    curvature: FloatArray,
    slope: FloatArray,
    compliance: FloatArray,
    dual_shift: float,
    diagonal: FloatArray,
) -> None:
    """Fill ``diagonal`` with the upper triangles of ``network_diagonal`` plus the terms local to a bus, symmetrized."""
    for bus in select_range(task, len(diagonal)):
        for row in range(2):
            for column in range(row, 4):
                diagonal[bus, row, column] = diagonal[bus, column, row] = network_diagonal[bus, row, column]
        for axis in range(2):
            diagonal[bus, axis, axis] += curvature[2 * bus + axis]
            diagonal[bus, 1, 2 + axis] += slope[bus, axis]
            diagonal[bus, 2 + axis, 1] += slope[bus, axis]
            diagonal[bus, 2 + axis, 2 + axis] = -compliance[bus, axis, axis] - dual_shift
            diagonal[bus, 2 + axis, 3 - axis] = -compliance[bus, 0, 1]
