"""The security tables and status of a result, and their release check, at given setpoints and multipliers."""

import json
from dataclasses import asdict, replace

import numpy as np
import pandas
import pyarrow as pa
import pytest

from tdopf.formats.result.decoding import decode_transmission_tables
from tdopf.formats.result.encoding import compute_result_digest, encode_table
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.forecast import create_empty_forecast
from tdopf.model.screening import OutageStates, ScreeningQuery
from tdopf.model.security import SecurityRows
from tdopf.results.comparison import compare_results
from tdopf.results.derived_files import derive_file
from tdopf.results.pipeline import VerificationError, assemble_result, finalize_transmission
from tdopf.results.screening import SerialScreeningPool
from tdopf.results.security import CaseScreening
from tdopf.solver.transmission_only import solve_transmission
from tdopf.verification.outages.states import StateCheck
from tests.support.secure_grids import create_secure_grid
from tests.support.transmission_networks import create_network, update_rows

OVERLOADED = {"voltage_margin_pu": 0.5}


class RecordingPool(SerialScreeningPool):
    def __init__(self, change_request=lambda *request: request, change_screening=lambda screening: screening):
        self.call_count, self._change_request, self._change_screening = 0, change_request, change_screening

    def screen_outages(self, point, query, is_checked):
        self.call_count += 1
        return self._change_screening(super().screen_outages(*self._change_request(point, query), is_checked))


@pytest.fixture(scope="module")
def optimum():
    return solve_transmission(create_network())


def create_screening(grid, pool=None):
    return CaseScreening(
        grid.header, create_empty_forecast(grid.header), grid.header.settings.security, pool or RecordingPool()
    )


def publish_optimum(grid, optimum, rows=None, screening=None):
    header, solution = grid.header, replace(optimum.solution, security_rows=rows)
    transmission = finalize_transmission(header, header.transmission, solution, screening or create_screening(grid))
    identity = {"model_digest": "", "forecast_digest": "", "forecast_time": None}
    return assemble_result(transmission, optimum.statistics, [], solve_seconds=0, **identity).join_files([])


def read_table(files, name):
    return decode_table(files[f"security_{name}.parquet"]).to_pandas()


def get_summary(files):
    return json.loads(files["summary.json"])


def create_rows(violations, price, branch_count):
    """Return a row for each of ``violations``, which are overloads."""
    outages = [int(name.split(".")[1]) - 1 + branch_count * name.startswith("gen") for name in violations["outage"]]
    terminals = [2 * (int(name.split(".")[1]) - 1) for name in violations["element"]]
    return SecurityRows(
        np.column_stack([outages, terminals]), np.full(len(outages), price), np.zeros((0, 2), int), np.zeros(0)
    )


@pytest.fixture(scope="module")
def grid():
    return create_secure_grid(create_network(), **OVERLOADED)


@pytest.fixture(scope="module")
def overloads(grid, optimum):
    return read_table(publish_optimum(grid, optimum), "violations")


@pytest.fixture(scope="module")
def priced_rows(grid, overloads):
    return create_rows(overloads.drop_duplicates("element"), 2000.0, len(grid.header.transmission.branches.in_service))


@pytest.fixture(scope="module")
def files(grid, optimum, priced_rows):
    return publish_optimum(grid, optimum, priced_rows)


def test_result_without_an_excess_is_secure(optimum):
    grid = create_secure_grid(create_network(), rating_scale=10, **OVERLOADED)
    files = publish_optimum(grid, optimum)
    summary = get_summary(files)
    assert (summary["security"], summary["penalty_cost"], summary["warnings"]) == ("secure", 0, [])
    assert len(read_table(files, "outages")) == summary["security_details"]["outage_count"] == 22
    assert verify_result(grid, None, files).passed


def test_priced_excesses_are_listed_and_cost_each_branch_its_largest(grid, files, overloads):
    summary, violations = get_summary(files), read_table(files, "violations")
    assert summary["security"] == "overloaded" and violations["is_priced"].all()
    assert len(violations) == len(overloads) > overloads["element"].nunique()
    largest_mva = (violations["value"] - violations["bound"]).groupby(violations["element"]).max()
    assert (
        summary["penalty_cost"]
        == summary["security_details"]["penalty_cost"]
        == pytest.approx(2000 * largest_mva.sum())
    )
    assert read_table(files, "limits")["shadow_price"].tolist() == [2000] * len(largest_mva)
    assert "exceeded at their price" in summary["warnings"][0]
    assert verify_result(grid, None, files).passed


@pytest.mark.parametrize(("keep", "price"), [("first", 1500.0), ("last", 2000.0), (None, 0)])
def test_excess_that_the_master_has_not_paid_for_is_unresolved(grid, optimum, overloads, keep, price):
    """The rows bind below the price, bind at outages with a smaller excess, or do not exist."""
    rows = keep and create_rows(overloads.drop_duplicates("element", keep=keep), price, 17)
    files = publish_optimum(grid, optimum, rows)
    summary = get_summary(files)
    assert summary["security"] == "unresolved" and not read_table(files, "violations")["is_priced"][0]
    assert "exceeded without a price" in summary["warnings"][0]
    assert verify_result(grid, None, files).passed


def test_only_selected_outages_count(optimum):
    grid = create_secure_grid(
        create_network(), is_branch_selected=np.arange(17) == 2, is_generator_selected=np.arange(5) == 4
    )
    assert read_table(publish_optimum(grid, optimum), "outages")["outage"].sort_values().tolist() == [
        "branch.3",
        "gen.5",
    ]


def test_voltage_excess_and_reactive_reserve_have_their_own_prices(optimum):
    prices = {"voltage_price_per_pu_h": 1e4, "reactive_reserve_fraction": 0.49, "reactive_reserve_price_per_mvarh": 3}
    grid = create_secure_grid(create_network(), rating_scale=10, voltage_margin_pu=0, **prices)
    assert get_summary(publish_optimum(grid, optimum))["security_details"]["reactive_reserve_cost"] == 0
    rows = SecurityRows(
        np.zeros((0, 2), int), np.zeros(0), np.zeros((0, 2), int), np.zeros(0), has_reactive_reserve=True
    )
    files, generators = publish_optimum(grid, optimum, rows), grid.header.transmission.generators
    summary, violations = get_summary(files), read_table(files, "violations")
    largest_pu = (
        (violations["value"] - violations["bound"]).abs().groupby([violations["element"], violations["limit"]]).max()
    )
    assert summary["penalty_cost"] == pytest.approx(1e4 * largest_pu.sum()) and len(largest_pu)
    center_mvar, range_mvar = (
        (generators.q_min_mvar + generators.q_max_mvar) / 2,
        generators.q_max_mvar - generators.q_min_mvar,
    )
    used_mvar = (abs(optimum.solution.generator_q_mvar - center_mvar) - 0.01 * range_mvar).clip(min=0)
    assert summary["security_details"]["reactive_reserve_cost"] == pytest.approx(3 * used_mvar.sum())
    assert verify_result(grid, None, files).passed


def test_outage_that_de_energises_the_network_is_unresolved():
    network = update_rows(
        create_network(), "generators", ..., in_service=np.arange(5) == 0, p_max_mw=1e4, q_min_mvar=-1e4, q_max_mvar=1e4
    )
    network = update_rows(
        update_rows(network, "branches", ..., rating_mva=np.inf), "buses", ..., load_mw=5, load_mvar=0
    )
    summary = get_summary(publish_optimum(create_secure_grid(network, **OVERLOADED), solve_transmission(network)))
    assert summary["security"] == "unresolved"
    assert summary["warnings"] == ["most buses are de-energised by the outage of gen.1"]


def test_state_that_is_no_power_flow_is_not_converged(optimum, monkeypatch):
    def check_corrupted_states(check, states, check_states=StateCheck.check_states):
        factor = np.where(states.outage == 2, 0.99, 1)[:, None]
        check_states(check, OutageStates.from_phasors(states.outage, factor * states.voltage_pu))

    monkeypatch.setattr(StateCheck, "check_states", check_corrupted_states)
    files = publish_optimum(create_secure_grid(create_network(), rating_scale=10, **OVERLOADED), optimum)
    assert read_table(files, "outages").iloc[0][["outage", "status"]].tolist() == ["branch.3", "not_converged"]
    assert get_summary(files)["security"] == "unresolved"
    assert "rejected the power flow after 1 outage(s)" in get_summary(files)["warnings"][1]


def drop_last_state(screening):
    states = screening.states
    return screening._replace(states=replace(states, outage=states.outage[:-1], errors_pu=states.errors_pu[:-1]))


def raise_ratings(point, query):
    return replace(point, network=update_rows(point.network, "branches", ..., rating_mva=1e4)), query


@pytest.mark.parametrize(
    ("pool", "message"),
    [
        (RecordingPool(lambda point, query: (point, query.select_outages(query.outages[1:]))), "branch.1: missing_row"),
        (RecordingPool(change_screening=drop_last_state), r"gen.5: missing_row \(in the checked states\)"),
        (RecordingPool(raise_ratings), "not those of the published point"),
    ],
)
def test_incomplete_or_foreign_screening_fails_the_release_check(grid, optimum, pool, message):
    with pytest.raises(VerificationError, match=message):
        publish_optimum(grid, optimum, screening=create_screening(grid, pool))


@pytest.mark.parametrize(
    ("change", "expected_count"), [(None, 1), ("point", 2), ("pairs", 2), ("outages", 2), ("check", 2)]
)
def test_last_pass_is_reused_only_if_it_covers_the_result(grid, optimum, priced_rows, files, change, expected_count):
    screening, solution = create_screening(grid, pool := RecordingPool()), optimum.solution
    solution = replace(solution, generator_p_mw=solution.generator_p_mw + 1e-9 * (change == "point"))
    query = ScreeningQuery(screening.outages, watched_terminals=priced_rows.terminal_pairs[int(change == "pairs") :])
    query = query.select_outages(query.outages[int(change == "outages") :])
    screening.screen_outages(screening.create_point(solution), query, may_be_final=change != "check")
    assert publish_optimum(grid, optimum, priced_rows, screening) == files
    assert pool.call_count == expected_count


def replace_tables(files, **tables):
    """Also correct the digest, so that only the equations can reveal the change."""
    files = files | {
        f"security_{name}.parquet": encode_table(pa.Table.from_pandas(table, preserve_index=False))
        for name, table in tables.items()
    }
    summary = get_summary(files)
    summary["digest"] = compute_result_digest(summary, decode_transmission_tables(files), [])
    return files | {"summary.json": json.dumps(summary).encode()}


def list_violated_limits(grid, files):
    return {violation.limit for violation in verify_result(grid, None, files).violations}


@pytest.mark.parametrize(
    ("name", "change_table", "expected"),
    [
        ("outages", lambda table: table, set()),
        ("outages", lambda table: table[:-1], {"missing_row"}),
        ("outages", lambda table: table.assign(lost_generation_mw=0.0), {"outage_losses"}),
        ("outages", lambda table: table.assign(status="solved"), {"status"}),
        ("violations", lambda table: table[:-1], {"violation_count"}),
        ("violations", lambda table: pandas.concat([table, table[:1]]), {"duplicate_row"}),
        ("violations", lambda table: table.assign(element="branch.99"), {"unknown_row"}),
        ("violations", lambda table: table.assign(base_value=0.0), {"outage_value"}),
        ("violations", lambda table: table.assign(is_priced=False), {"is_priced"}),
        ("limits", lambda table: table.assign(value=table["value"] + 5), {"outage_value"}),
        ("limits", lambda table: table.assign(shadow_price=np.nan), {"shadow_price"}),
        ("limits", lambda table: table[:0], {"is_priced"}),
    ],
)
def test_verify_finds_a_corrupted_table(grid, files, name, change_table, expected):
    assert (
        list_violated_limits(grid, replace_tables(files, **{name: change_table(read_table(files, name))})) == expected
    )


def test_verify_finds_an_overload_that_no_table_lists(grid, files):
    outages, violations = read_table(files, "outages"), read_table(files, "violations")
    outages["violation_count"] -= outages["outage"] == violations["outage"].iloc[-1]
    assert list_violated_limits(grid, replace_tables(files, outages=outages, violations=violations[:-1])) == {
        "unlisted_excess"
    }


@pytest.mark.parametrize(("name", "value"), [("security", "secure"), ("security_details", None), ("penalty_cost", 0)])
def test_verify_finds_a_wrong_summary(grid, files, name, value):
    assert list_violated_limits(
        grid, files | {"summary.json": json.dumps(get_summary(files) | {name: value}).encode()}
    ) == {name}


def test_digest_covers_the_tables(grid, files):
    changed = replace_tables(files, limits=read_table(files, "limits").assign(shadow_price=1999.0))
    assert list_violated_limits(grid, changed | {"summary.json": files["summary.json"]}) == {"digest"}
    without_table = {name: data for name, data in files.items() if name != "security_limits.parquet"}
    assert list_violated_limits(grid, without_table) == {"digest", "missing_row"}


def test_comparison_follows_a_binding_row_to_its_new_numbers(grid):
    network, results = grid.header.transmission, []
    for order in (slice(None), slice(None, None, -1)):
        columns = {name: value[order].copy() for name, value in asdict(network.branches).items() if value is not None}
        own = create_secure_grid(replace(network, branches=replace(network.branches, **columns)), **OVERLOADED)
        files = solve_grid(own, None, model_digest=str(order))
        results.append(
            files | {"branches.parquet": derive_file("branches.parquet", own.header, own.header.transmission, files)}
        )
    (prices,) = [column for column in compare_results(*results, 10)["columns"] if column["table"] == "security_limits"]
    assert prices["row_count"] == len(read_table(results[0], "limits")) > 0
