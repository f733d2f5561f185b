"""The check of an imported RAW or CGMES model against the power flow of pypowsybl."""

import numpy as np
from scipy.optimize import least_squares

from tdopf.model.solution import TransmissionSolution
from tdopf.verification.transmission import compute_branch_flows


def compute_largest_mismatch_mva(model, network, names):
    """Return the largest imbalance of ``network`` at the voltages and injections that pypowsybl finds for ``model``.

    pypowsybl reports no voltage for star points and boundary nodes, so those are fitted.
    """
    from pypowsybl import loadflow

    parameters = loadflow.Parameters(
        voltage_init_mode=loadflow.VoltageInitMode.DC_VALUES,
        component_mode=loadflow.ComponentMode.ALL_CONNECTED,
        hvdc_ac_emulation=False,
        provider_parameters={"newtonRaphsonConvEpsPerEq": "1e-9", "slackBusPMaxMismatch": "1e-5"},
    )
    results = loadflow.run_ac(model, parameters)
    assert results[0].status.name == "CONVERGED", results[0].status_text
    buses, parts = network.buses, model.get_bus_breaker_view_buses()
    bus_index = {f"bus.{number}": index for index, number in enumerate(buses.number)}
    element_by_id = {name.id: name.element for name in names}

    voltage = np.full(len(buses.number), np.nan, complex)
    for part in parts.dropna(subset="v_mag").itertuples():
        index = bus_index[element_by_id[part.Index.strip()]]
        voltage[index] = part.v_mag / buses.base_kv[index] * np.exp(1j * np.radians(part.v_angle))
    demand = buses.load_mw + 1j * buses.load_mvar
    tables = ("generators", "static_var_compensators", "vsc_converter_stations", "lcc_converter_stations")
    for table in tables:
        for item in getattr(model, f"get_{table}")(all_attributes=True).query("bus_id != ''").itertuples():
            p_mw = 0.0 if "converter" in table else item.p  # A converter's must follow from the imported line.
            demand[bus_index[element_by_id[item.bus_breaker_bus_id.strip()]]] += complex(*np.nan_to_num([p_mw, item.q]))
    if (lines := network.dc_lines) is not None:
        np.add.at(demand, lines.from_index, lines.p_min_mw * lines.in_service)
        np.subtract.at(demand, lines.to_index, (lines.p_min_mw - lines.loss_mw) * lines.in_service)
    is_fitted = np.isnan(voltage) & buses.in_service

    def compute_mismatch(fitted):
        values = np.nan_to_num(voltage)
        values[is_fitted] = fitted[::2] + 1j * fitted[1::2]
        solution = TransmissionSolution(np.abs(values), np.angle(values, deg=True), *np.empty((5, 0)))
        mismatch = demand + (buses.shunt_mw - 1j * buses.shunt_mvar) * np.abs(values) ** 2
        flows = compute_branch_flows(network, solution)
        np.add.at(mismatch, network.branches.from_index, flows[0])
        np.add.at(mismatch, network.branches.to_index, flows[1])
        return mismatch[buses.in_service].view(float)

    fitted = np.tile([1.0, 0.0], is_fitted.sum())
    if is_fitted.any():
        fitted = least_squares(compute_mismatch, fitted, xtol=1e-15, ftol=1e-15, gtol=1e-15).x
    return float(np.abs(compute_mismatch(fitted)).max())
