"""Factorization and solution of a feeder's KKT system, one chunk of clusters at a time.

A chunk's terms are assembled just before its elimination, and the results that depend on its steps are computed just
after its substitution, so its blocks never leave the L1 cache.
"""

from tdopf.solver.feeder.kernels.assembly import assemble_row_limits, close_source, recover_row_limits
from tdopf.solver.feeder.kernels.controls import assemble_ders, recover_ders
from tdopf.solver.feeder.kernels.inequalities import assemble_port_limits, recover_port_limits
from tdopf.solver.feeder.kernels.layout import get_shed_index, unpack_arrays
from tdopf.solver.feeder.kernels.limits import count_monitored
from tdopf.solver.feeder.kernels.loads import assemble_loads
from tdopf.solver.feeder.kernels.shedding import assemble_shedding, is_shedding_permitted, recover_shedding
from tdopf.solver.feeder.kernels.sweeps import KernelAddresses, eliminate_chunk, substitute_chunk
from tdopf.solver.feeder.kernels.transfers import condense_ratio, recover_ratio
from tdopf.solver.linalg.compilation import compile_subroutine
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import clear_range, mark_nonnegative


@compile_subroutine
def factor_system(
    arrays: PackedArrays, addresses: KernelAddresses, regularization: float, is_by_shedding: bool
) -> tuple[bool, float, float, float, float]:
    """Sweep up, after ``condense_inequalities`` and ``evaluate_loads``. See shedding.py for ``is_by_shedding``.

    Return whether the reduced Hessian is positive definite, the summed balance and dual residuals, the controls'
    cost, and the balances' term of the Lagrangian.
    """
    network, _, iterate, _, work = unpack_arrays(arrays)
    lower_end = count_monitored(arrays, len(network.voltage_ports))
    upper_end = count_monitored(arrays, len(network.voltage_scale) + len(network.voltage_ports))
    lower_rows, lower_row_end = lower_end, count_monitored(arrays, len(network.voltage_scale))
    upper_rows, upper_row_end = upper_end, count_monitored(arrays, 2 * len(network.voltage_scale))
    currents, current_end, length = upper_row_end, len(iterate.monitored), mark_nonnegative(0)
    for index in range(len(work.limit_offsets)):
        work.limit_offsets[index] = -1
    clear_range(work.blocks, 0, len(work.blocks))
    negative_count, balance_error, dual_error, der_cost, balance_cost = 0, 0.0, 0.0, 0.0, 0.0
    for index in range(len(network.chunks) - 1, 0, -1):
        start, end = network.chunks[index - 1], network.chunks[index]
        first = network.clusters[start.cluster]
        lower_end = assemble_port_limits(arrays, 0, start.voltage, lower_end)
        upper_end = assemble_port_limits(arrays, 1, start.voltage, upper_end)
        lower_row_end, length = assemble_row_limits(arrays, start.cluster, lower_rows, lower_row_end, length)
        upper_row_end, length = assemble_row_limits(arrays, start.cluster, upper_rows, upper_row_end, length)
        current_end, length = assemble_row_limits(arrays, start.cluster, currents, current_end, length)
        assemble_loads(arrays, start.load, end.load)
        if is_by_shedding:
            assemble_shedding(arrays, start.load, end.load)
        cost, der_error = assemble_ders(arrays, start.der, end.der, regularization)
        count, balance, network_error, chunk_cost = eliminate_chunk(
            addresses, first, arrays, start.cluster, end.cluster
        )
        negative_count, balance_error = negative_count + count, balance_error + balance
        dual_error, der_cost = dual_error + der_error + network_error, der_cost + cost
        balance_cost += chunk_cost
        if first.device >= 0:
            count, ratio_error, cost = condense_ratio(arrays, first, regularization)
            negative_count, dual_error, der_cost = negative_count + count, dual_error + ratio_error, der_cost + cost
    return negative_count <= 0, balance_error, dual_error, der_cost, balance_cost


@compile_subroutine
def solve_sensitivities(arrays: PackedArrays, addresses: KernelAddresses, voltage: float, marginal: complex) -> None:
    """Sweep down, after ``factor_system``. Write the sensitivity columns and ``Workspace.response``."""
    network, _, _, linearization, _ = unpack_arrays(arrays)
    linearization.controls[get_shed_index(arrays)][:] = 0.0
    lower_start, upper_start = 0, count_monitored(arrays, len(network.voltage_scale))
    close_source(arrays, voltage, marginal)
    for index in range(1, len(network.chunks)):
        start, end = network.chunks[index - 1], network.chunks[index]
        first = network.clusters[start.cluster]
        if first.device >= 0:
            recover_ratio(arrays, first)
        substitute_chunk(addresses, first, arrays, start.cluster, end.cluster)
        lower_start = recover_port_limits(arrays, 0, end.voltage, lower_start)
        upper_start = recover_port_limits(arrays, 1, end.voltage, upper_start)
        recover_ders(arrays, start.der, end.der)
        if is_shedding_permitted(arrays):
            recover_shedding(arrays, start.load, end.load)
    recover_row_limits(arrays)
