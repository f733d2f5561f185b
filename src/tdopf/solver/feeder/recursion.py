"""Factorization and solution of a feeder's KKT system by one sweep up the cluster tree and one sweep down.

Once its children and controls are eliminated, a cluster's share of the Newton model is the saddle function

    a.v + b.l + r.i + v.Pv/2 + v.Ci + i.Wi/2 + l.Av - l.Dl/2 - l.i + m.i,    v = u - Z i,

in the steps of its voltages v, branch currents i and balance multipliers l, given the steps u and m of the voltages
and multipliers that its branch sees upstream. P is curvature, A the Norton admittance, and D the response of the
subtree's current to its multipliers. Making it stationary in i and l leaves the same form in u and m, with

    F = (I + A Z)^-1     Q = Z'P - C'     S = W + Q Z - Z'C     N = S F A - Q     t = r - Z'a
    D = L Delta L'       Delta^-1 + (F L)' S (F L) = M Theta M'     X = F L M'^-1     Y = X'N
    y = Theta^-1 X' (t + S F b)

    P <- P - (F A)'Q + N'F A - Y' Theta^-1 Y     A <- F A - X Theta^-1 Y     D <- X Theta^-1 X'
    a <- a + (F A)'t + N'F b - Y'y               b <- F b - X y

Z is never inverted. The symmetric form stays accurate when an active limit makes S huge, where the shorter
A <- F A - D N does not. The reduced Hessian has as many negative eigenvalues as Theta has, less those of Delta,
summed over the clusters. The sweep down is i = b + A u - D m and l = F'(t - Q u + S i + m).
In the code, vectors are rows, so each product is written transposed.
"""

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.solver.block_factorization import factor_symmetric, invert_block
from tdopf.solver.blocks import add_to_first_rows, get_count, load_block, make_diagonal, release_blocks, store_block
from tdopf.solver.compilation import compile_in_place
from tdopf.solver.feeder.layout import (
    BALANCE_ROWS,
    BLOCK_A,
    BLOCK_C,
    BLOCK_D,
    BLOCK_P,
    BLOCK_W,
    COLUMN_COUNT,
    CURRENT,
    CURRENT_ROWS,
    MULTIPLIER,
    RESIDUAL,
    VOLTAGE,
    VOLTAGE_ROWS,
    RecordArray,
)
from tdopf.solver.feeder.prefetch import BACKWARD, FORWARD, prefetch_sweep
from tdopf.solver.feeder.transfers import transfer_from_parent, transfer_to_parent
from tdopf.solver.static_blocks import ONE, TWO, Size, make_size

_THREE, _COLUMNS = make_size(3), make_size(COLUMN_COUNT)


@compile_in_place
def eliminate_clusters(
    conductors: Size,
    start: int,
    end: int,
    clusters: RecordArray,
    transfers: RecordArray,
    matrices: ComplexArray,
    ratio_changes: FloatArray,
    blocks: FloatArray,
    vectors: FloatArray,
    point: FloatArray,
    is_monitored: BoolArray,
    reduced_hessian: FloatArray,
) -> tuple[int, float, float]:
    """Sweep up a run of clusters; return its negative eigenvalue count and its summed balance and dual residuals.

    Each dual residual is weighted by its current, which makes it a cost.
    """
    size, count, stride = conductors + conductors, 2 * get_count(conductors), point.shape[1]
    negative_count, balance_error, dual_error, area = 0, 0.0, 0.0, count * count
    for index in range(end - 1, start - 1, -1):
        cluster = clusters[index]
        parent, block, slot = clusters[cluster.parent], cluster.block, cluster.slot
        release_blocks(size)
        prefetch_sweep(BACKWARD, count, blocks, block, vectors, len(vectors), slot)
        z = load_block(matrices, cluster.matrix, count // 2, conductors, conductors)
        p = load_block(blocks, block + BLOCK_P * area, count, size, size)
        a = load_block(blocks, block + BLOCK_A * area, count, size, size)
        d = load_block(blocks, block + BLOCK_D * area, count, size, size)
        f = invert_block(make_diagonal(z, 1.0) + a @ z)
        f_transposed, a, q = f.T, f @ a, z.T @ p
        if is_monitored[index]:
            c = load_block(blocks, block + BLOCK_C * area, count, size, size)
            q = q - c.T
            s = load_block(blocks, block + BLOCK_W * area, count, size, size) + q @ z - z.T @ c
        else:
            s = q @ z
        n = s @ a - q
        p = p - a.T @ q + n.T @ a
        store_block(blocks, block + BLOCK_P * area, count, q)
        store_block(blocks, block + BLOCK_C * area, count, f)
        store_block(blocks, block + BLOCK_W * area, count, s)

        at_voltage, at_balance = VOLTAGE_ROWS * stride + slot, BALANCE_ROWS * stride + slot
        at_current, residual = CURRENT_ROWS * stride + slot, RESIDUAL * stride
        for offset in range(count):
            balance_error += abs(vectors.flat[at_balance + residual + offset])
        voltage_residual = load_block(vectors, at_voltage + residual, stride, ONE, size)
        balance_residual = load_block(vectors, at_balance + residual, stride, ONE, size)
        current_residual = load_block(vectors, at_current + residual, stride, ONE, size) - voltage_residual @ z
        gradient = load_block(vectors, at_voltage, stride, TWO, size)
        t = add_to_first_rows(load_block(vectors, at_current, stride, TWO, size) - gradient @ z, current_residual)
        b = add_to_first_rows(load_block(vectors, at_balance, stride, TWO, size), balance_residual) @ f_transposed
        gradient = gradient + t @ a + b @ n
        if cluster.has_control:
            inverse_delta, upper, _, _, delta_count = factor_symmetric(d, None, d)
            fl_transposed = upper @ f_transposed
            inner = (fl_transposed @ s) @ fl_transposed.T
            _, _, x_transposed, scaled_x, theta_count = factor_symmetric(inner, inverse_delta, fl_transposed)
            y_matrix, scaled_y, y = x_transposed @ n, scaled_x @ n, (t + b @ s) @ scaled_x.T
            p, a, d = p - y_matrix.T @ scaled_y, a - x_transposed.T @ scaled_y, x_transposed.T @ scaled_x
            # As in any Riccati recursion, rounding errors that are not symmetric would grow along the path.
            p = 0.5 * (p + p.T)
            gradient, b = gradient - y @ y_matrix, b - y @ x_transposed
            negative_count += theta_count - delta_count
        store_block(blocks, block + BLOCK_A * area, count, a)
        store_block(blocks, block + BLOCK_D * area, count, d)
        store_block(vectors, at_voltage, stride, gradient)
        store_block(vectors, at_balance, stride, b)
        store_block(
            vectors, at_balance + residual, stride, load_block(point, CURRENT * stride + slot, stride, ONE, size)
        )
        store_block(vectors, at_current, stride, t)
        store_block(vectors, at_current + residual, stride, current_residual)
        for offset in range(count):
            dual_error += abs(
                vectors.flat[at_current + residual + offset] * point.flat[CURRENT * stride + slot + offset]
            )

        if cluster.is_identity:
            at_p, at_a, at_d = (
                parent.block + BLOCK_P * area,
                parent.block + BLOCK_A * area,
                parent.block + BLOCK_D * area,
            )
            store_block(blocks, at_p, count, load_block(blocks, at_p, count, size, size) + p)
            store_block(blocks, at_a, count, load_block(blocks, at_a, count, size, size) + a)
            store_block(blocks, at_d, count, load_block(blocks, at_d, count, size, size) + d)
            for offset in (at_voltage, at_balance):
                rows, target = load_block(vectors, offset, stride, _THREE, size), offset - slot + parent.slot
                store_block(vectors, target, stride, load_block(vectors, target, stride, _THREE, size) + rows)
        else:
            store_block(reduced_hessian, 0, count, p)
            transfer_to_parent(cluster, count, parent, transfers, ratio_changes, reduced_hessian, blocks, vectors)
    return negative_count, balance_error, dual_error


@compile_in_place
def substitute_clusters(
    conductors: Size,
    start: int,
    end: int,
    clusters: RecordArray,
    transfers: RecordArray,
    matrices: ComplexArray,
    ratio_changes: FloatArray,
    blocks: FloatArray,
    vectors: FloatArray,
    columns: FloatArray,
) -> None:
    """Sweep down a run of clusters, computing their entries of the sensitivity columns."""
    size, count, stride = conductors + conductors, 2 * get_count(conductors), columns.shape[2]
    area, row_length = count * count, COLUMN_COUNT * stride
    for index in range(start, end):
        cluster = clusters[index]
        parent, block, slot = clusters[cluster.parent], cluster.block, cluster.slot
        release_blocks(size)
        prefetch_sweep(FORWARD, count, blocks, block, columns, 3 * COLUMN_COUNT, slot)
        upstream = parent.slot if cluster.is_identity else slot
        if not cluster.is_identity:
            transfer_from_parent(cluster, count, parent, transfers, ratio_changes, columns)
        z = load_block(matrices, cluster.matrix, count // 2, conductors, conductors)
        q = load_block(blocks, block + BLOCK_P * area, count, size, size)
        a = load_block(blocks, block + BLOCK_A * area, count, size, size)
        d = load_block(blocks, block + BLOCK_D * area, count, size, size)
        f = load_block(blocks, block + BLOCK_C * area, count, size, size)
        s = load_block(blocks, block + BLOCK_W * area, count, size, size)
        u = load_block(columns, VOLTAGE * row_length + upstream, stride, _COLUMNS, size)
        m = load_block(columns, MULTIPLIER * row_length + upstream, stride, _COLUMNS, size)
        b = load_block(vectors, BALANCE_ROWS * stride + slot, stride, TWO, size)
        t = load_block(vectors, CURRENT_ROWS * stride + slot, stride, TWO, size)
        i = add_to_first_rows(u @ a.T - m @ d, b)
        store_block(columns, VOLTAGE * row_length + slot, stride, u - i @ z.T)
        store_block(columns, CURRENT * row_length + slot, stride, i)
        store_block(columns, MULTIPLIER * row_length + slot, stride, add_to_first_rows(m - u @ q.T + i @ s, t) @ f)
