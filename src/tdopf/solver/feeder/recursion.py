"""Factorization and solution of a feeder's KKT system by one sweep up the cluster tree and one sweep down.

Once its children and controls are eliminated, a cluster's share of the Newton model is the saddle function

    a.v + b.l + r.i + v.Pv/2 + v.Ci + i.Wi/2 + l.Av - l.Dl/2 - l.i + m.i,    v = u - Z i,

in the steps of its voltages v, branch currents i and balance multipliers l, given the steps u and m of the voltages
and multipliers that its branch sees upstream. P is curvature, A the Norton admittance, and D the response of the
subtree's current to its multipliers. Making it stationary in i and l leaves the same form in u and m, with

    F = (I + A Z)^-1     Q = Z'P - C'     E = W - Z'C     S = Q Z + E     N = S F A - Q
    D = L Delta L'       Delta^-1 + (F L)' S (F L) = M Theta M'           X = F L M'^-1     Y = X'N

    P <- P - (F A)'Q + N'F A - Y' Theta^-1 Y     A <- F A - X Theta^-1 Y     D <- X Theta^-1 X'

The vectors a, b and r are further columns of P, A and C', so the same formulas update them, in SIMD lanes that would
otherwise be idle. Z is never inverted. The symmetric form stays accurate when an active limit makes S huge, where the
shorter A <- F A - D N does not. The reduced Hessian has as many negative eigenvalues as Theta has, less those of
Delta, summed over the clusters. The sweep down is i = A u - D m and l = F'(m - Q v + E i), plus the further columns.
"""

from tdopf.model.arrays import FloatArray
from tdopf.solver.block_factorization import factor_symmetric, invert_block
from tdopf.solver.blocks import (
    add_right_side,
    extend_size,
    get_count,
    load_adjoint,
    load_block,
    make_diagonal,
    resize_block,
    scale_rows,
    select_size,
    store_block,
    symmetrize_block,
    transpose_block,
    view_block,
)
from tdopf.solver.compilation import compile_in_place, compile_inline
from tdopf.solver.feeder.layout import (
    BLOCK_A,
    BLOCK_D,
    BLOCK_P,
    BLOCK_RESIDUALS,
    COLUMN_COUNT,
    CURRENT,
    LIMIT_C,
    LIMIT_C_TRANSPOSED,
    LIMIT_P,
    LIMIT_RESIDUALS,
    LIMIT_W,
    MULTIPLIER,
    SCRATCH_BLOCK,
    VOLTAGE,
    compute_block_length,
    unpack_arrays,
)
from tdopf.solver.feeder.packing import PackedArrays
from tdopf.solver.feeder.primitives import accumulate_sum, clear_range
from tdopf.solver.feeder.transfers import transfer_from_parent, transfer_multipliers, transfer_to_parent
from tdopf.solver.static_blocks import ONE, TWO, VECTOR, VECTOR_LENGTH, Block, Size


@compile_inline
def _locate_factors(start: int, size: int) -> tuple[int, int, int, int]:
    """Return the offsets of F, the augmented Q, the augmented A and, if the subtree has a control, D."""
    area, augmented_area = size * size, size * (size + 2)
    return start + 0, start + area, start + area + augmented_area, start + area + 2 * augmented_area


@compile_inline
def _take_rows(blocks: FloatArray, offset: int, rows: Size, width: Size) -> Block:
    """Read rows of a block, and clear them for the next cluster that uses it."""
    block = load_block(blocks, offset, get_count(width), rows, width)
    clear_range(blocks, offset, get_count(rows) * get_count(width))
    return block


@compile_inline
def _add_rows(blocks: FloatArray, offset: int, rows: Size, width: Size, addend: Block) -> None:
    store_block(blocks, offset, get_count(width), load_block(blocks, offset, get_count(width), rows, width) + addend)


@compile_in_place
def eliminate_clusters(
    static_size: Size | None, arrays: PackedArrays, start: int, end: int
) -> tuple[int, float, float]:
    """Add the passive network's terms to a chunk's blocks, and sweep up.

    Return the negative eigenvalue count and the summed balance and dual residuals. Each dual residual is weighted by
    its current, which makes it a cost.
    """
    network, _, iterate, _, work = unpack_arrays(arrays)
    clusters, matrices, point, is_monitored = network.clusters, network.matrices, iterate.point, work.is_monitored
    blocks, factors, limits, rows, slot_count = work.blocks, work.factors, work.limit_blocks, work.rows, point.shape[1]
    negative_count, balance_error, dual_error = 0, 0.0, 0.0
    for index in range(end - 1, start - 1, -1):
        cluster = clusters[index]
        conductors = select_size(static_size, cluster.conductor_count, work.arena)
        size, parent, block, slot = conductors + conductors, clusters[cluster.parent], cluster.block, cluster.slot
        width, count = extend_size(size, TWO), get_count(size)
        stride, area, at_shunt = get_count(width), count * get_count(width), cluster.matrix + count * count // 4
        at_f, at_q, at_a, at_d = _locate_factors(cluster.factor, count)
        if cluster.is_identity:
            target, upstream = parent.block, load_block(point, MULTIPLIER * slot_count + parent.slot, 0, ONE, size)
        else:
            clear_range(blocks, SCRATCH_BLOCK, compute_block_length(count))
            transfer_multipliers(arrays, cluster, count, parent)
            target, upstream = SCRATCH_BLOCK, load_block(rows, 0, 0, ONE, size)

        z = load_block(matrices, cluster.matrix + 0, count // 2, conductors, conductors)
        y = load_block(matrices, at_shunt, count // 2, conductors, conductors)
        a = _take_rows(blocks, block + BLOCK_A * area, size, width) + resize_block(y, width)
        f = invert_block(make_diagonal(z, 1.0) + resize_block(a, size) @ z)
        store_block(factors, at_f, count, f)

        voltage = load_block(point, VOLTAGE * slot_count + slot, 0, ONE, size)
        current = load_block(point, CURRENT * slot_count + slot, 0, ONE, size)
        multiplier = load_block(point, MULTIPLIER * slot_count + slot, 0, ONE, size)
        at_residuals = block + BLOCK_RESIDUALS * area
        by_voltage = resize_block(_take_rows(blocks, at_residuals, ONE, width), size) + multiplier @ y
        balance = resize_block(_take_rows(blocks, at_residuals + stride, ONE, width), size) - current
        balance, by_current = balance + voltage @ load_adjoint(matrices, at_shunt, conductors), upstream - multiplier
        p = _take_rows(blocks, block + BLOCK_P * area, size, width)
        if is_monitored[index]:
            limit = work.limit_offsets[index]
            by_voltage = by_voltage + load_block(limits, limit + LIMIT_RESIDUALS * area, 0, ONE, size)
            by_current = by_current + load_block(limits, limit + LIMIT_RESIDUALS * area + stride, 0, ONE, size)
            p = p + load_block(limits, limit + LIMIT_P * area, stride, size, width)
        by_current = by_current - by_voltage @ z
        q = add_right_side(z.T @ p, make_diagonal(by_current, 0.0) - by_current)
        if is_monitored[index]:
            q = q - load_block(limits, work.limit_offsets[index] + LIMIT_C_TRANSPOSED * area, stride, size, width)
        store_block(factors, at_q, count + 2, q)
        s = resize_block(q, size) @ z
        if is_monitored[index]:
            limit = work.limit_offsets[index]
            c = load_block(limits, limit + LIMIT_C * area, stride, size, size)
            e = load_block(limits, limit + LIMIT_W * area, stride, size, size) - z.T @ c
            store_block(limits, limit + LIMIT_W * area, stride, e)
            s = s + e

        _add_rows(blocks, target + BLOCK_RESIDUALS * area, ONE, width, resize_block(by_voltage, width))
        _add_rows(blocks, target + BLOCK_RESIDUALS * area + stride, ONE, width, resize_block(current, width))
        store_block(rows, 0, 0, balance)
        store_block(rows, stride, 0, by_current)
        for offset in range(count):
            cost = rows.flat[stride + offset] * point.flat[CURRENT * slot_count + slot + offset]
            balance_error = accumulate_sum(balance_error, abs(rows.flat[offset]))
            dual_error = accumulate_sum(dual_error, abs(cost))

        a = view_block(factors, at_f, count, size) @ add_right_side(a, balance)
        n = s @ a - q
        p = p - resize_block(a, size).T @ q + resize_block(n, size).T @ a
        if cluster.has_control:
            d = resize_block(_take_rows(blocks, block + BLOCK_D * area, size, width), size)
            inverse_delta, upper, _, _, delta_count = factor_symmetric(d, None, d)
            fl = view_block(factors, at_f, count, size) @ transpose_block(upper)
            inverse_theta, _, x_transposed, scaled_x, theta_count = factor_symmetric(
                fl.T @ (s @ fl), inverse_delta, transpose_block(fl)
            )
            y_matrix = x_transposed @ n
            scaled_y = scale_rows(y_matrix, inverse_theta)
            # As in any Riccati recursion, rounding errors that are not symmetric would grow along the path.
            p = symmetrize_block(p - resize_block(y_matrix, size).T @ scaled_y)
            a, d = a - x_transposed.T @ scaled_y, x_transposed.T @ scaled_x
            negative_count += theta_count - delta_count
            store_block(factors, at_a, count + 2, a)
            store_block(factors, at_d, count, d)
            _add_rows(blocks, target + BLOCK_D * area, size, width, resize_block(d, width))
        else:
            store_block(factors, at_a, count + 2, a)
        _add_rows(blocks, target + BLOCK_P * area, size, width, p)
        _add_rows(blocks, target + BLOCK_A * area, size, width, a)
        if not cluster.is_identity:
            transfer_to_parent(arrays, cluster, count, parent)
    return negative_count, balance_error, dual_error


@compile_inline
def _multiply_augmented(factors: FloatArray, offset: int, size: Size, columns: Block) -> Block:
    """Multiply ``columns`` by a stored matrix, and add its two right-hand sides to the first two columns."""
    count = get_count(size)
    right_sides = resize_block(load_block(factors, offset + count, count + 2, size, TWO), VECTOR)
    return view_block(factors, offset, count + 2, size) @ columns + right_sides


@compile_in_place
def substitute_clusters(static_size: Size | None, arrays: PackedArrays, start: int, end: int) -> None:
    """Sweep down a chunk, computing its entries of the sensitivity columns, with one column per SIMD lane."""
    network, _, _, linearization, work = unpack_arrays(arrays)
    clusters, matrices, is_monitored = network.clusters, network.matrices, work.is_monitored
    blocks, factors, limits = work.blocks, work.factors, work.limit_blocks
    currents, multipliers = linearization.currents, linearization.multipliers
    for index in range(start, end):
        cluster = clusters[index]
        conductors = select_size(static_size, cluster.conductor_count, work.arena)
        size, parent, block, slot = conductors + conductors, clusters[cluster.parent], cluster.block + 0, cluster.slot
        count, length = get_count(size), VECTOR_LENGTH * get_count(size)
        at_f, at_q, at_a, at_d = _locate_factors(cluster.factor, count)
        upstream = parent.block if cluster.is_identity else block
        if not cluster.is_identity:
            transfer_from_parent(arrays, cluster, count, parent)
        u = load_block(blocks, upstream, VECTOR_LENGTH, size, VECTOR)
        m = load_block(blocks, upstream + length, VECTOR_LENGTH, size, VECTOR)
        i = _multiply_augmented(factors, at_a, size, u)
        if cluster.has_control:
            i = i - view_block(factors, at_d, count, size) @ m
        v = u - load_block(matrices, cluster.matrix, count // 2, conductors, conductors) @ i
        m = m - _multiply_augmented(factors, at_q, size, v)
        if is_monitored[index]:
            limit, stride = work.limit_offsets[index] + 0, get_count(extend_size(size, TWO))
            m = m + view_block(limits, limit + LIMIT_W * count * stride, stride, size) @ i
            store_block(limits, limit, VECTOR_LENGTH, v)
            store_block(limits, limit + length, VECTOR_LENGTH, i)
        m = view_block(factors, at_f, count, size).T @ m
        store_block(blocks, block, VECTOR_LENGTH, v)
        store_block(blocks, block + length, VECTOR_LENGTH, m)
        store_block(currents, COLUMN_COUNT * slot, COLUMN_COUNT, i)
        store_block(multipliers, COLUMN_COUNT * slot, COLUMN_COUNT, m)
