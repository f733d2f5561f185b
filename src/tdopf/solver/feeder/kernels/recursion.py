"""Factorization and solution of a feeder's KKT system by one sweep up the cluster tree and one sweep down.

Once its children and controls are eliminated, a cluster's share of the Newton model is the saddle function

    a.v + b.l + r.i + v.Pv/2 + v.Ci + i.Wi/2 + l.Av - l.Dl/2 - l.Ki + m.i,    v = u - Z i,

in the steps of its voltages v, branch currents i and balance multipliers l, given the steps u and m of the voltages
and multipliers that its branch sees upstream. K is the current gain, P curvature, A the Norton admittance, and D the
response of the subtree's current to its multipliers. Making it stationary in i and l leaves the same form in u and m:

    F = (K + A Z)^-1     Q = Z'P - C'     E = W - Z'C     S = Q Z + E     N = S F A - Q
    D = L Delta L'       Delta^-1 + (F L)' S (F L) = M Theta M'           X = F L M'^-1     Y = X'N

    P <- P - (F A)'Q + N'F A - Y' Theta^-1 Y     A <- F A - X Theta^-1 Y     D <- X Theta^-1 X'

The vectors a, b and r are further columns of P, A and C', so the same formulas update them, in SIMD lanes that would
otherwise be idle. Z is never inverted. The symmetric form stays accurate when an active limit makes S huge, where the
shorter A <- F A - D N does not. The reduced Hessian has as many negative eigenvalues as Theta has, less those of
Delta, summed over the clusters. The sweep down is i = A u - D m and l = F'(m - Q v + E i), plus the further columns.
"""

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.border import (
    assemble_border,
    compute_border_length,
    copy_upstream_tiles,
    eliminate_border,
    find_upstream_tile,
    save_pivots,
    save_products,
    save_updates,
    substitute_border,
)
from tdopf.solver.feeder.kernels.layout import (
    BLOCK_A,
    BLOCK_D,
    BLOCK_P,
    BLOCK_RESIDUALS,
    COLUMN_COUNT,
    CURRENT,
    LIMIT_C,
    LIMIT_C_TRANSPOSED,
    LIMIT_RESIDUALS,
    LIMIT_W,
    MULTIPLIER,
    SCRATCH_BLOCK,
    TILE_CONDUCTOR_COUNT,
    VOLTAGE,
    Record,
    compute_block_length,
    compute_stride,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.transfers import (
    transfer_from_parent,
    transfer_multipliers,
    transfer_tiles_to_parent,
    transfer_to_parent,
    transfer_vectors_to_parent,
)
from tdopf.solver.linalg.block_factorization import factor_symmetric, invert_block
from tdopf.solver.linalg.blocks import (
    add_right_side,
    extend_size,
    get_count,
    load_adjoint,
    load_block,
    make_diagonal,
    multiply_augmented,
    resize_block,
    scale_rows,
    select_size,
    store_block,
    symmetrize_block,
    transpose_block,
    view_block,
)
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.prefetch import prefetch_range
from tdopf.solver.linalg.primitives import (
    accumulate_sum,
    clear_vectors,
    mark_nonnegative,
    prefetch_element,
)
from tdopf.solver.linalg.static_blocks import FOUR, ONE, TWO, VECTOR, VECTOR_LENGTH, Block, Size

# How far ahead of the present cluster the sweeps prefetch, in elements of each array.
_CLUSTER_DISTANCE, _SLOT_DISTANCE, _MATRIX_DISTANCE, _FACTOR_DISTANCE = 24, 192, 96, 384


@compile_inline
def _locate_factors(cluster: Record, carried_count: int, size: int) -> tuple[int, int, int, int]:
    """Return the offsets of F, the augmented Q, the augmented A and, if the subtree has a control, D."""
    start, area, augmented_area = cluster.factor + compute_border_length(carried_count), size * size, size * (size + 2)
    return start, start + area, start + area + augmented_area, start + area + 2 * augmented_area


@compile_inline
def _prefetch_cluster(arrays: PackedArrays, index: int, cluster: Record, size: int, direction: int) -> None:
    """Prefetch as much as one cluster of ``size`` uses, for a sweep whose cluster index changes by ``direction``."""
    network, _, _, _, work = unpack_arrays(arrays)
    prefetch_element(network.clusters, index + direction * _CLUSTER_DISTANCE)
    for offset in range(0, 3 * size * size // 4, len(FOUR)):
        prefetch_element(network.matrices, cluster.matrix + direction * _MATRIX_DISTANCE + offset)
    prefetch_range(work.factors, cluster.factor - direction * _FACTOR_DISTANCE, 4 * size * (size + 1))


@compile_inline
def _add_rows(blocks: FloatArray, offset: int, stride: int, rows: Size, width: Size, addend: Block) -> None:
    store_block(blocks, offset, stride, load_block(blocks, offset, stride, rows, width) + addend)


@compile_in_place
def eliminate_clusters(
    static_size: Size | None, has_border: bool | None, arrays: PackedArrays, start: int, end: int
) -> tuple[int, float, float, float]:
    """Add the passive network's terms to a chunk's blocks, sweep up, and clear the blocks for their next clusters.

    ``has_border`` is True or None, which removes its branches at compile time. Return the negative eigenvalue count,
    the summed balance and dual residuals, and the balances' term of the Lagrangian. Each dual residual is weighted by
    its current, which makes it a cost.
    """
    network, _, iterate, _, work = unpack_arrays(arrays)
    clusters, matrices, point, limit_offsets = network.clusters, network.matrices, iterate.point, work.limit_offsets
    blocks, factors, limits, rows, slot_count = work.blocks, work.factors, work.limit_blocks, work.rows, point.shape[1]
    negative_count, balance_error, dual_error, balance_cost = 0, 0.0, 0.0, 0.0
    for position in range(end - 1, start - 1, -1):
        index = mark_nonnegative(position)
        cluster = clusters[index]
        conductors = select_size(static_size, cluster.conductor_count, work.arena)
        size, parent, block = conductors + conductors, clusters[mark_nonnegative(cluster.parent)], cluster.block
        width, count, own = extend_size(size, TWO), get_count(size), 0
        if has_border is not None:
            own = 2 * cluster.carried_count
            assemble_border(arrays, cluster)
        stride, slot, at_z = compute_stride(own + count), cluster.slot + own, cluster.matrix + 0
        area, corner, at_shunt = (own + count) * stride, own * stride + own, at_z + count * count // 4
        at_f, at_q, at_a, at_d = _locate_factors(cluster, own // 2, count)
        is_identity, has_control = cluster.is_identity, cluster.has_control
        _prefetch_cluster(arrays, index, cluster, count, -1)
        for row in (VOLTAGE, CURRENT, MULTIPLIER):
            prefetch_element(point, row * slot_count + slot - _SLOT_DISTANCE)
        target, target_stride, target_area, target_own = SCRATCH_BLOCK + 0, stride, area, own
        at_upstream = MULTIPLIER * slot_count + parent.slot
        if has_border is not None and cluster.is_tiled:
            clear_vectors(blocks, SCRATCH_BLOCK, compute_block_length(count))
            target_stride, target_area, target_own = compute_stride(count), count * compute_stride(count), 0
            upstream_tile = find_upstream_tile(network.transfers, cluster)
            upstream = load_block(point, at_upstream + upstream_tile, 0, ONE, size)
            upstream = upstream if upstream_tile >= 0 else make_diagonal(upstream, 0.0)
        elif is_identity:
            target, upstream = parent.block + 0, load_block(point, at_upstream, 0, ONE, size)
        else:
            clear_vectors(blocks, SCRATCH_BLOCK, compute_block_length(own + count))
            transfer_multipliers(arrays, cluster, own + count, parent)
            upstream = load_block(rows, own, 0, ONE, size)
        limit, limit_area = limit_offsets[index] + 0, count * stride

        z = load_block(matrices, at_z, count // 2, conductors, conductors)
        y = load_block(matrices, at_shunt, count // 2, conductors, conductors)
        a = load_block(blocks, block + BLOCK_A * area + corner, stride, size, width) + resize_block(y, width)
        voltage = load_block(point, VOLTAGE * slot_count + slot, 0, ONE, size)
        current = load_block(point, CURRENT * slot_count + slot, 0, ONE, size)
        multiplier = load_block(point, MULTIPLIER * slot_count + slot, 0, ONE, size)
        if count > 2 and cluster.has_gain:
            at_gain = at_shunt + count * count // 4
            gain = load_block(matrices, at_gain, count // 2, conductors, conductors)
            inflow, by_current = current @ load_adjoint(matrices, at_gain, conductors), upstream - multiplier @ gain
        else:
            gain, inflow, by_current = make_diagonal(z, 1.0), current, upstream - multiplier
        store_block(factors, at_f, count, invert_block(gain + resize_block(a, size) @ z))

        residuals = BLOCK_RESIDUALS * area + own
        by_voltage = resize_block(load_block(blocks, block + residuals, 0, ONE, width), size) + multiplier @ y
        balance = resize_block(load_block(blocks, block + residuals + stride, 0, ONE, width), size) - inflow
        balance = balance + voltage @ load_adjoint(matrices, at_shunt, conductors)
        p = load_block(blocks, block + BLOCK_P * area + corner, stride, size, width)
        if limit >= 0:
            by_current = by_current + load_block(limits, limit + LIMIT_RESIDUALS * limit_area + own, 0, ONE, size)
        by_current = by_current - by_voltage @ z
        q = add_right_side(z.T @ p, make_diagonal(by_current, 0.0) - by_current)
        if limit >= 0:
            q = q - load_block(limits, limit + LIMIT_C_TRANSPOSED * limit_area + own, stride, size, width)
        store_block(factors, at_q, count + 2, q)
        s = view_block(factors, at_q, count + 2, size) @ z
        if limit >= 0:
            c = load_block(limits, limit + LIMIT_C * limit_area + own, stride, size, size)
            e = load_block(limits, limit + LIMIT_W * limit_area + own, stride, size, size) - z.T @ c
            store_block(limits, limit + LIMIT_W * limit_area + own, stride, e)
            s = s + e

        at_residuals = target + BLOCK_RESIDUALS * target_area + target_own
        target += target_own * (target_stride + 1)
        _add_rows(blocks, at_residuals, 0, ONE, width, resize_block(by_voltage, width))
        _add_rows(blocks, at_residuals + target_stride, 0, ONE, width, resize_block(current, width))
        store_block(rows, 0, 0, balance)
        store_block(rows, stride, 0, by_current)
        for offset in range(count):
            cost = rows.flat[stride + offset] * point.flat[CURRENT * slot_count + slot + offset]
            balance_error = accumulate_sum(balance_error, abs(rows.flat[offset]))
            dual_error = accumulate_sum(dual_error, abs(cost))
            price = point.flat[MULTIPLIER * slot_count + slot + offset]
            balance_cost = accumulate_sum(balance_cost, price * rows.flat[offset])

        a = view_block(factors, at_f, count, size) @ add_right_side(a, balance)
        n = s @ a - q
        if has_border is not None:
            save_products(work.arena, own, a, s)
        p = p - resize_block(a, size).T @ q + resize_block(n, size).T @ a
        if has_control:
            d = resize_block(load_block(blocks, block + BLOCK_D * area + corner, stride, size, width), size)
            inverse_delta, upper, _, _, delta_count = factor_symmetric(d, None, d)
            fl = view_block(factors, at_f, count, size) @ transpose_block(upper)
            curvature = fl.T @ (s @ fl)
            inverse_theta, m_transposed, x_transposed, scaled_x, theta_count = factor_symmetric(
                curvature, inverse_delta, transpose_block(fl)
            )
            y_matrix = x_transposed @ n
            scaled_y = scale_rows(y_matrix, inverse_theta)
            if has_border is not None:
                save_pivots(work.arena, own, fl, (upper, m_transposed), (inverse_delta, inverse_theta))
                save_updates(work.arena, own, x_transposed, scaled_x, scaled_y)
            # As in any Riccati recursion, rounding errors that are not symmetric would grow along the path.
            p = symmetrize_block(p - resize_block(y_matrix, size).T @ scaled_y)
            a, d = a - x_transposed.T @ scaled_y, x_transposed.T @ scaled_x
            negative_count += theta_count - delta_count
            store_block(factors, at_a, count + 2, a)
            store_block(factors, at_d, count, d)
            _add_rows(blocks, target + BLOCK_D * target_area, target_stride, size, width, resize_block(d, width))
        else:
            store_block(factors, at_a, count + 2, a)
        _add_rows(blocks, target + BLOCK_P * target_area, target_stride, size, width, p)
        _add_rows(blocks, target + BLOCK_A * target_area, target_stride, size, width, a)
        if has_border is not None:
            eliminate_border(arrays, index, (at_f, at_q, at_a, at_d))
        clear_vectors(blocks, block, compute_block_length(own + count))
        if not is_identity:
            if has_border is not None:
                if not cluster.is_tiled:
                    transfer_tiles_to_parent(arrays, cluster, parent)
            elif static_size is None:  # noqa: SIM114 - Numba prunes only a plain test for None.
                transfer_to_parent(arrays, cluster, count, parent)
            elif count == 2 or parent.conductor_count > TILE_CONDUCTOR_COUNT:
                transfer_to_parent(arrays, cluster, count, parent)
            elif parent.conductor_count == 1:
                transfer_vectors_to_parent(arrays, cluster, size, parent, FOUR)
            else:
                transfer_vectors_to_parent(arrays, cluster, size, parent, VECTOR)
    return negative_count, balance_error, dual_error, balance_cost


@compile_in_place
def substitute_clusters(
    static_size: Size | None, has_border: bool | None, arrays: PackedArrays, start: int, end: int
) -> None:
    """Sweep down a chunk, computing its entries of the sensitivity columns, with one column per SIMD lane."""
    network, _, _, linearization, work = unpack_arrays(arrays)
    clusters, matrices, limit_offsets = network.clusters, network.matrices, work.limit_offsets
    blocks, factors, limits = work.blocks, work.factors, work.limit_blocks
    currents, multipliers = linearization.currents, linearization.multipliers
    for position in range(start, end):
        index = mark_nonnegative(position)
        cluster = clusters[index]
        conductors = select_size(static_size, cluster.conductor_count, work.arena)
        size, parent, block = conductors + conductors, clusters[mark_nonnegative(cluster.parent)], cluster.block + 0
        count, own = get_count(size), 0
        if has_border is not None:
            own = 2 * cluster.carried_count
        at_v, at_m = VECTOR_LENGTH * own, VECTOR_LENGTH * (2 * own + count)
        at_columns = COLUMN_COUNT * (cluster.slot + own)
        at_f, at_q, at_a, at_d = _locate_factors(cluster, own // 2, count)
        _prefetch_cluster(arrays, index, cluster, count, 1)
        for offset in range(0, COLUMN_COUNT * count, 2 * VECTOR_LENGTH):
            prefetch_element(currents, at_columns + _FACTOR_DISTANCE + offset)
            prefetch_element(multipliers, at_columns + _FACTOR_DISTANCE + offset)
        upstream = parent.block if cluster.is_identity else block
        if has_border is not None and cluster.is_tiled:
            copy_upstream_tiles(arrays, cluster, parent)
        elif not cluster.is_identity:
            transfer_from_parent(arrays, cluster, own + count, parent)
        u = load_block(blocks, upstream + at_v, VECTOR_LENGTH, size, VECTOR)
        m = load_block(blocks, upstream + at_m, VECTOR_LENGTH, size, VECTOR)
        i = multiply_augmented(factors, at_a, size, u)
        if cluster.has_control:
            i = i - view_block(factors, at_d, count, size) @ m
        if has_border is not None:
            current_term, multiplier_term = substitute_border(arrays, index)
            i, m = i + current_term, m + multiplier_term
        v = u - load_block(matrices, cluster.matrix, count // 2, conductors, conductors) @ i
        m = m - multiply_augmented(factors, at_q, size, v)
        if limit_offsets[index] >= 0:
            limit, stride = limit_offsets[index] + 0, compute_stride(own + count)
            m = m + view_block(limits, limit + LIMIT_W * count * stride + own, stride, size) @ i
            store_block(limits, limit + at_v, VECTOR_LENGTH, v)
            store_block(limits, limit + at_v + VECTOR_LENGTH * count, VECTOR_LENGTH, i)
        m = view_block(factors, at_f, count, size).T @ m
        store_block(blocks, block + at_v, VECTOR_LENGTH, v)
        store_block(blocks, block + at_m, VECTOR_LENGTH, m)
        store_block(currents, at_columns, COLUMN_COUNT, i)
        store_block(multipliers, at_columns, COLUMN_COUNT, m)
