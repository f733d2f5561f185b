"""The linear effect of an outage on a flow or a voltage, from the power flow's Jacobian."""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.model.contingency import get_outage
from tdopf.model.islands import label_islands
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.contingency.sources import Sources
from tdopf.solver.contingency.topology import Topology
from tdopf.solver.transmission.formulation import Formulation


def compute_outage_factors(
    model: Formulation,
    phasor: ComplexArray,
    sources: Sources,
    topology: Topology,
    network: TransmissionNetwork,
    terminal_pairs: IntegerArray,
    bus_pairs: IntegerArray,
) -> tuple[ComplexArray, FloatArray]:
    """See ``OutageScreener.compute_factors``."""
    count, near = len(phasor), model.terminal_bus.astype(int)
    far = near.reshape(-1, 2)[:, ::-1].ravel()
    transfer = model.mutual_admittance * phasor[near] * phasor[far].conj()
    own = 2 * model.self_admittance * abs(phasor[near]) ** 2 + transfer
    gradient = np.column_stack([1j * transfer, own, -1j * transfer, transfer])
    columns = np.column_stack([2 * near, 2 * near + 1, 2 * far, 2 * far + 1])
    rows, bus = sources.in_service, np.arange(count)
    weight = np.bincount(sources.bus[rows], sources.reserve_mw[0, rows] + 1e-40, count)
    is_held = np.bincount(sources.bus[rows], (sources.q_max_mvar - sources.q_min_mvar)[rows], count) > 0
    is_balance = np.column_stack([weight >= 0, ~is_held]).ravel() & network.buses.in_service.repeat(2)
    island = label_islands(network)
    anchors, shunt = np.unique(island, return_index=True)[1], 2 * model.shunt * abs(phasor) ** 2
    values, row = np.append(gradient, shunt), np.append(near.repeat(4), bus)
    entries = np.append(2 * row, 2 * row + 1), np.tile(np.append(columns, 2 * bus + 1), 2)
    matrix = sparse.coo_array((np.append(values.real, values.imag), entries))
    matrix = sparse.diags_array(1.0 * is_balance) @ matrix + sparse.diags_array(1.0 * ~is_balance)
    total = np.bincount(island, weight)[island]
    share = sparse.coo_array(
        (np.where(total > 0, -weight / total.clip(1e-300), 1), (2 * bus, island)), (2 * count, len(anchors))
    )
    anchor = sparse.coo_array((np.ones(len(anchors)), (island[anchors], 2 * anchors)), (len(anchors), 2 * count))
    corner = sparse.diags_array(1.0 * (total[anchors] == 0) * 1e-3)
    factors = splu(sparse.block_array([[matrix, share], [anchor, corner]], format="csc"))
    flow_factors, voltage_factors = np.zeros((len(terminal_pairs), 4), complex), np.zeros((len(bus_pairs), 4))
    for index in np.union1d(terminal_pairs[:, 0], bus_pairs[:, 0]).tolist():
        outage, removed = get_outage(network, index), np.zeros((4, 4))
        if outage.is_generator:
            ports, scale = (2 * sources.bus[outage.row] + np.arange(4) % 2), np.array([-1, -1, 0, 0])
        else:
            is_lost = np.any([each.is_lost for each in topology.list_affected_islands(outage)], axis=0)
            ports, scale = columns[2 * index], ~is_lost[columns[2 * index] >> 1]
            both = np.array([gradient[2 * index], np.roll(gradient[2 * index + 1], 2)])
            removed = np.stack([both.real, both.imag], axis=1).reshape(4, 4)
        right_side = np.zeros((factors.shape[0], 4))
        right_side[ports, np.arange(4)] = scale * is_balance[ports]
        response = factors.solve(right_side)
        response = response @ np.linalg.pinv(np.eye(4) - removed @ response[ports])
        terminals, buses = (pairs[pairs[:, 0] == index, 1] for pairs in (terminal_pairs, bus_pairs))
        flow_factors[terminal_pairs[:, 0] == index] = (gradient[terminals, :, None] * response[columns[terminals]]).sum(
            axis=1
        )
        voltage_factors[bus_pairs[:, 0] == index] = abs(phasor[buses, None]) * response[2 * buses + 1]
    return flow_factors.reshape(-1, 2, 2), voltage_factors.reshape(-1, 2, 2)
