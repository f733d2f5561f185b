"""The limit rows' terms of the KKT system, and the ideal source's."""

from tdopf.solver.feeder.kernels.layout import (
    BLOCK_A,
    BLOCK_D,
    BLOCK_P,
    BLOCK_RESIDUALS,
    BY_MARGINAL_P,
    BY_MARGINAL_Q,
    BY_VOLTAGE,
    COLUMN_COUNT,
    CURVATURE,
    INEQUALITIES_PER_CONTROL,
    LIMIT_C,
    LIMIT_C_TRANSPOSED,
    LIMIT_RESIDUALS,
    LIMIT_W,
    NEWTON,
    RESIDUAL,
    SCRATCH_BLOCK,
    TERM_COUNT,
    Record,
    compute_limit_block_length,
    compute_stride,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.limits import get_quantity, get_row_coefficient, read_row, store_limit_columns
from tdopf.solver.linalg.blocks import add_row_pair
from tdopf.solver.linalg.compilation import compile_inline, compile_subroutine, keep_loop_rolled, prevent_inlining
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import (
    add_complex,
    clear_range,
    clear_vectors,
    get_complex,
    mark_nonnegative,
    multiply_complex,
    scale_complex,
    set_complex,
)
from tdopf.solver.linalg.static_blocks import (
    FOUR,
    ONE,
    TWO,
    VECTOR,
    VECTOR_LENGTH,
    Size,
    load_static,
    make_static_diagonal,
    resize_static,
    store_static,
)


@compile_inline
def _add_row_limit(arrays: PackedArrays, row: Record, block: int, index: int, lanes: Size) -> None:
    """Add the monitored limit ``index`` to its cluster's block and to the limit block ``block``."""
    network, problem, _, _, work = unpack_arrays(arrays)
    terms, blocks, limits, rows, length = work.terms, work.blocks, work.limit_blocks, work.rows, work.rows.shape[1]
    cluster = network.clusters[mark_nonnegative(row.cluster)]
    offset, first_copy, copy_count, count = read_row(arrays, row, cluster)
    size, own, at_p = 2 * cluster.conductor_count, 2 * cluster.carried_count, cluster.block + 0
    stride, area = compute_stride(size), 2 * count * compute_stride(size)
    gradient, scale = get_complex(work.gradients, 3 * index), work.gradients.flat[3 * index + 2]
    at_terms = TERM_COUNT * (INEQUALITIES_PER_CONTROL * len(problem.controls) + index)
    multiplier, radial = terms.flat[at_terms + RESIDUAL], scale_complex(terms.flat[at_terms + CURVATURE], gradient)
    by_real = scale_complex(radial.real, gradient) + complex(scale * multiplier, 0.0)
    by_imaginary = scale_complex(radial.imag, gradient) + complex(0.0, scale * multiplier)
    # For the voltages and then the currents, two rows hold the second derivatives by them and by the phasor's real
    # and imaginary part. The first two rows are augmented.
    for side in range(4):
        clear_vectors(rows, side * length, max(stride, VECTOR_LENGTH))
    set_complex(rows, size, scale_complex(gradient.real, get_complex(terms, at_terms + NEWTON)))
    set_complex(rows, length + size, scale_complex(gradient.imag, get_complex(terms, at_terms + NEWTON)))

    def differentiate_limit(entry: int, position: int) -> complex:
        """Write the second derivatives by one variable, and return the first."""
        value = get_row_coefficient(arrays, offset, entry).conjugate()
        set_complex(rows, position, multiply_complex(value, by_real))
        set_complex(rows, position + length, multiply_complex(value, by_imaginary))
        return complex(multiply_complex(value, scale_complex(multiplier, gradient)))

    for entry in range(copy_count + count):
        keep_loop_rolled()
        position = _locate_entry(entry, first_copy, copy_count, own)
        add_complex(blocks, at_p + BLOCK_RESIDUALS * size * stride + position, differentiate_limit(entry, position))
        if entry >= copy_count:
            by_current = differentiate_limit(entry + count, 2 * length + position)
            add_complex(limits, block + LIMIT_RESIDUALS * area + position, by_current)
    column = (2 * first_copy if copy_count else own) & -len(lanes)
    while column < size + 2:
        first, second = load_static(rows, column, 0, ONE, lanes), load_static(rows, length + column, 0, ONE, lanes)
        third = load_static(rows, 2 * length + column, 0, ONE, lanes)
        fourth = load_static(rows, 3 * length + column, 0, ONE, lanes)
        for entry in range(copy_count + count):
            keep_loop_rolled()
            position = _locate_entry(entry, first_copy, copy_count, own)
            value = get_row_coefficient(arrays, offset, entry).conjugate()
            add_row_pair(blocks, (at_p + position * stride + column, stride), lanes, value, first, second)
            if entry >= copy_count:
                target = block + (position - own) * stride + column
                add_row_pair(limits, (target + LIMIT_C * area, stride), lanes, value, third, fourth)
                value = get_row_coefficient(arrays, offset, entry + count).conjugate()
                add_row_pair(limits, (target + LIMIT_C_TRANSPOSED * area, stride), lanes, value, first, second)
                add_row_pair(limits, (target + LIMIT_W * area, stride), lanes, value, third, fourth)
        column += len(lanes)
        if column >= 2 * (first_copy + copy_count):
            column = max(column, own & -len(lanes))


@compile_inline
def _locate_entry(entry: int, first_copy: int, copy_count: int, own: int) -> int:
    """Return the index of a coefficient's variable among the cluster's voltages and then the bus's currents."""
    return 2 * (entry + first_copy) if entry < copy_count else own + 2 * (entry - copy_count)


@compile_inline
def _get_monitored_row(arrays: PackedArrays, index: int) -> Record:
    network, _, iterate, _, _ = unpack_arrays(arrays)
    quantity = get_quantity(iterate.monitored[mark_nonnegative(index)], len(network.voltage_scale))
    return network.limit_rows[mark_nonnegative(quantity - len(network.voltage_ports))]


@compile_subroutine
def _assemble_row_limit(arrays: PackedArrays, index: int, used_length: int) -> int:
    prevent_inlining()
    network, _, _, _, work = unpack_arrays(arrays)
    row, offsets = _get_monitored_row(arrays, index), work.limit_offsets
    owner = mark_nonnegative(row.cluster)
    size, own = 2 * network.clusters[owner].conductor_count, 2 * network.clusters[owner].carried_count
    if offsets[owner] < 0:
        length = compute_limit_block_length(size - own, compute_stride(size))
        clear_vectors(work.limit_blocks, used_length, length)
        offsets[owner], used_length = used_length, used_length + length
    if size == 2:
        _add_row_limit(arrays, row, offsets[owner], index, FOUR)
    else:
        _add_row_limit(arrays, row, offsets[owner], index, VECTOR)
    return used_length


@compile_inline
def assemble_row_limits(
    arrays: PackedArrays, first_cluster: int, start: int, end: int, used_length: int
) -> tuple[int, int]:
    """Add a chunk's share of the monitored limits from ``start`` to ``end``, which are rows sorted by cluster.

    Return where that share starts, and the new ``used_length`` of ``Workspace.limit_blocks``.
    """
    while end > start and _get_monitored_row(arrays, end - 1).cluster >= first_cluster:
        end -= 1
        used_length = _assemble_row_limit(arrays, end, used_length)
    return end, used_length


@compile_subroutine
def recover_row_limits(arrays: PackedArrays) -> None:
    """Compute the sensitivity columns of the monitored limit rows."""
    network, _, iterate, _, work = unpack_arrays(arrays)
    blocks = work.limit_blocks
    for index, limit in enumerate(iterate.monitored):
        position = get_quantity(limit, len(network.voltage_scale)) - len(network.voltage_ports)
        if position < 0:
            continue
        row, gradient = network.limit_rows[position], get_complex(work.gradients, 3 * index)
        cluster, block = network.clusters[mark_nonnegative(row.cluster)], work.limit_offsets[row.cluster]
        offset, first_copy, copy_count, count = read_row(arrays, row, cluster)
        total = make_static_diagonal(load_static(blocks, block, 0, ONE, VECTOR), 0.0)
        for entry in range(copy_count + 2 * count):
            keep_loop_rolled()
            by_entry = get_row_coefficient(arrays, offset, entry).conjugate() * gradient
            at_real = block + _locate_entry(entry, first_copy, copy_count, 2 * cluster.carried_count) * VECTOR_LENGTH
            real = load_static(blocks, at_real, 0, ONE, VECTOR)
            imaginary = load_static(blocks, at_real + VECTOR_LENGTH, 0, ONE, VECTOR)
            total = total + (by_entry.real * real + by_entry.imag * imaginary)
        store_limit_columns(arrays, index, total)


@compile_subroutine
def close_source(arrays: PackedArrays, voltage: float, marginal: complex) -> None:
    """Write the source's sensitivity columns, and the feeder's response at its boundary.

    The source has voltages ``voltage * phasor`` and multipliers ``conj(marginal)`` times those. The response's rows
    are the Lagrangian's derivative by ``voltage``, and the drawn P and Q. Its columns are their changes along each
    sensitivity column, and last their values.
    """
    network, problem, _, linearization, work = unpack_arrays(arrays)
    blocks, response, block, size = work.blocks, work.response, network.clusters[0].block, 2 * len(problem.phasor)
    stride, entries, area = compute_stride(size), blocks.flat, size * compute_stride(size)
    p, a, d = block + BLOCK_P * area, block + BLOCK_A * area, block + BLOCK_D * area
    residuals, voltages, multipliers = (
        block + BLOCK_RESIDUALS * area,
        SCRATCH_BLOCK,
        SCRATCH_BLOCK + size * VECTOR_LENGTH,
    )
    clear_range(blocks, SCRATCH_BLOCK, 2 * size * VECTOR_LENGTH)
    power = 0j  # Per unit of voltage.
    for conductor, unit in enumerate(problem.phasor):
        keep_loop_rolled()
        for start, value in (
            (voltages + BY_VOLTAGE, unit),
            (multipliers + BY_VOLTAGE, marginal.conjugate() * unit),
            (multipliers + BY_MARGINAL_P, voltage * unit),
            (multipliers + BY_MARGINAL_Q, -1j * voltage * unit),
        ):
            entries[start + 2 * conductor * VECTOR_LENGTH] = value.real
            entries[start + (2 * conductor + 1) * VECTOR_LENGTH] = value.imag
        power += unit * get_complex(blocks, residuals + stride + 2 * conductor).conjugate()
    clear_range(response, 0, response.size)
    response[0, BY_MARGINAL_P] = response[1, BY_VOLTAGE] = power.real
    response[0, BY_MARGINAL_Q] = response[2, BY_VOLTAGE] = power.imag
    for row in range(size):
        by_voltage = resize_static(load_static(blocks, p + row * stride + size, 0, ONE, TWO), VECTOR)
        by_multiplier = resize_static(load_static(blocks, a + row * stride + size, 0, ONE, TWO), VECTOR)
        for other in range(size):
            keep_loop_rolled()
            v = load_static(blocks, voltages + other * VECTOR_LENGTH, 0, ONE, VECTOR)
            m = load_static(blocks, multipliers + other * VECTOR_LENGTH, 0, ONE, VECTOR)
            entry = row * stride + other
            by_voltage = by_voltage + (entries[p + entry] * v + entries[a + other * stride + row] * m)
            by_multiplier = by_multiplier + (entries[a + entry] * v - entries[d + entry] * m)
        store_static(work.rows, 0, 0, by_voltage)
        store_static(work.rows, VECTOR_LENGTH, 0, by_multiplier)
        lanes = work.rows.flat
        lanes[COLUMN_COUNT] = entries[residuals + row]
        lanes[VECTOR_LENGTH + COLUMN_COUNT] = entries[residuals + stride + row]
        for output in range(3):
            entry = row * VECTOR_LENGTH + BY_VOLTAGE + output
            first, second = entries[voltages + entry], entries[multipliers + entry]
            for column in range(COLUMN_COUNT + 1):
                response[output, column] += first * lanes[column] + second * lanes[VECTOR_LENGTH + column]
    for row in range(2 * size):
        keep_loop_rolled()
        columns = load_static(blocks, SCRATCH_BLOCK + row * VECTOR_LENGTH, 0, ONE, VECTOR)
        store_static(blocks, block + row * VECTOR_LENGTH, 0, columns)
        if row >= size:
            store_static(linearization.multipliers, (row - size) * COLUMN_COUNT, 0, columns)
