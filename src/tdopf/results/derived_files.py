"""The tables that are computed on request from a result's stored files and its network."""

from collections.abc import Mapping

import numpy as np

from tdopf.formats.result.decoding import convert_columns, decode_transmission_solution
from tdopf.formats.result.encoding import encode_columns
from tdopf.formats.result.files import decode_table
from tdopf.formats.result.identities import encode_branch_identities
from tdopf.formats.result.names import add_names
from tdopf.model.branch_ratings import compute_end_limits, select_most_loaded_ends
from tdopf.model.generator_identity import list_branch_identities
from tdopf.model.grid import GridHeader
from tdopf.model.result import Columns, select_rows
from tdopf.model.result_tables import BRANCHES, BUSES, LIMITS, PRICES, ResultTable
from tdopf.model.shortage import subtract_shed_load
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork, compute_consumer_load, find_bus_indices
from tdopf.results.price_components import split_prices
from tdopf.results.shadow_prices import split_element_names
from tdopf.verification.transmission import compute_branch_flows


def derive_file(file_name: str, header: GridHeader, network: TransmissionNetwork, files: Mapping[str, bytes]) -> bytes:
    """Encode one of ``DERIVED_FILES``. ``network`` has the forecast applied.

    ``files`` needs limits.parquet and the transmission tables.
    """
    solution = decode_transmission_solution(header, files)
    limits = _decode_columns(files, LIMITS)
    limits = select_rows(limits, limits["feeder"] == b"")
    if file_name == BRANCHES.file_name:
        columns = _build_branch_columns(network, solution, limits)
        identities = list_branch_identities(header, columns["branch"] - 1)
        return add_names(header, encode_columns(BRANCHES, columns, encode_branch_identities(identities)))
    feeder_bus = find_bus_indices(network.buses, header.feeder_bus_numbers)
    load_mw = compute_consumer_load(subtract_shed_load(network, solution.shed_mva).buses).real
    load_mw = load_mw + np.bincount(feeder_bus, solution.boundary_p_mw, len(network.buses.number))
    columns = _decode_columns(files, BUSES) | split_prices(network, solution, load_mw, limits)
    return add_names(header, encode_columns(PRICES, columns))


def _decode_columns(files: Mapping[str, bytes], declaration: ResultTable) -> Columns:
    """Give NaN for a column that the result predates."""
    table, schema = decode_table(files[declaration.file_name]), {each.name: each.type for each in declaration.columns}
    stored = convert_columns(table, {name: schema[name] for name in schema if name in table.column_names})
    return dict.fromkeys(schema, np.full(table.num_rows, np.nan)) | stored


def _build_branch_columns(network: TransmissionNetwork, solution: TransmissionSolution, limits: Columns) -> Columns:
    branches, numbers = network.branches, network.buses.number
    from_mva, to_mva = compute_branch_flows(network, solution)
    limits_mva = compute_end_limits(branches, solution.voltage_pu)
    flow_mva, rating_mva = select_most_loaded_ends(np.abs([from_mva, to_mva]).T, limits_mva)
    rating_mva = np.where(np.isfinite(rating_mva), rating_mva, np.nan)
    shadow_price, rows = np.zeros(len(rating_mva)), limits["limit"] == b"apparent_power_max"
    shadow_price[split_element_names(limits["element"][rows])[1] - 1] = limits["shadow_price"][rows]
    return {
        "branch": np.arange(1, len(rating_mva) + 1),
        "from_bus": numbers[branches.from_index],
        "to_bus": numbers[branches.to_index],
        "p_from_mw": from_mva.real,
        "q_from_mvar": from_mva.imag,
        "p_to_mw": to_mva.real,
        "q_to_mvar": to_mva.imag,
        "loss_mw": from_mva.real + to_mva.real,
        "loss_mvar": from_mva.imag + to_mva.imag,
        "rating_mva": rating_mva,
        "loading": flow_mva / rating_mva,
        "shadow_price": shadow_price,
    }
