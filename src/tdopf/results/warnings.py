"""The warnings in a result's summary: what an operator should know about a result that passed the release check."""

import numpy as np

from tdopf.model.islands import describe_unserved_load, format_bus_numbers
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork


def list_result_warnings(network: TransmissionNetwork, solution: TransmissionSolution) -> list[str]:
    warnings = describe_unserved_load(network)
    if (has_no_price := np.isnan(solution.price_per_mwh)).any():
        numbers = format_bus_numbers(network.buses.number[has_no_price])
        warnings.append(f"price_per_mwh is null at bus {numbers}, because the optimum does not determine it")
    return warnings
