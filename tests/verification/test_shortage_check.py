"""The release check of results that shed load or overload branches, at Ipopt's optimum."""

import json
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import decode_table
from tdopf.local.verify import verify_result
from tdopf.model.errors import InputError
from tdopf.model.shortage import ShortagePolicy
from tdopf.results.pipeline import VerificationError
from tests.support.solved_grid import copy_solved_grid
from tests.verification.test_release_check import edit_table, find_violations
from tests.verification.test_stored_result import edit_summary


@pytest.fixture
def short():
    return copy_solved_grid(has_shortage=True)


def read_table(files, name):
    return decode_table(files[f"{name}.parquet"]).to_pandas()


def set_policy(solved, policy):
    header = solved.grid.header
    solved.grid = replace(solved.grid, header=replace(header, settings=replace(header.settings, shortage=policy)))


def test_result_names_its_shed_load_and_overloads(short):
    files = short.assemble_files()
    summary, shedding = json.loads(files["summary.json"]), read_table(files, "shedding")
    assert verify_result(short.grid, None, files).violations == ()
    own, passive = shedding[shedding.feeder.isna()], shedding[shedding.feeder == "passive"]
    assert own.bus.tolist() == [10] and (own.q_mvar / own.p_mw).item() == pytest.approx(16 / 80)
    assert (own.p_mw / own.fraction).item() == pytest.approx(80)
    load_mw = short.get_feeder("passive")[0].conditions.load_kw.sum() / 1000
    assert 0 < passive.fraction.item() < 1 and passive.p_mw.item() == pytest.approx(passive.fraction.item() * load_mw)

    overloads = read_table(files, "violations").set_index("element").sort_index()
    assert overloads.bound.to_dict() == {"branch.1": 15, "branch.2": 20, "branch.4": 22}
    assert overloads.emergency_bound.tolist() == [60, 25, 40] and overloads.feeder.isna().all()
    limits = read_table(files, "limits").query("limit == 'apparent_power_max'")
    assert dict(zip(limits.element, limits.bound, strict=True)) == {"branch.1": 15, "branch.2": 25, "branch.4": 40}

    assert summary["unserved_mw"] == pytest.approx(shedding.p_mw.sum())
    excess_mva = (overloads.value - overloads.bound).sum()
    assert summary["penalty_cost"] == pytest.approx(10_000 * shedding.p_mw.sum() + 5000 * excess_mva)
    assert summary["objective"] < 5000 and summary["max_limit_violation_pu"] < 1e-6
    assert (summary["degraded"], summary["violation_count"], summary["overloaded_branch_count"]) == (True, 3, 3)
    assert "MW at bus 10" in summary["warnings"][0] and "MW in feeder passive" in summary["warnings"][0]
    assert "branch.2 at 125.0%" in summary["warnings"][1]


def test_result_without_a_shortage_has_an_empty_table_only_if_its_grid_permits_one(solved):
    assert "shedding.parquet" not in solved.assemble_files()
    set_policy(solved, ShortagePolicy())
    files = solved.assemble_files()
    summary = json.loads(files["summary.json"])
    assert read_table(files, "shedding").empty and "violations.parquet" not in files
    names = "degraded", "unserved_mw", "penalty_cost", "security", "look_ahead_minutes", "warnings"
    assert [summary[name] for name in names] == [False, 0, 0, None, 0, []]
    assert verify_result(solved.grid, None, files).passed


def test_nothing_is_shed_unless_the_grid_permits_it(short):
    files = short.assemble_files()
    set_policy(short, None)
    with pytest.raises(VerificationError, match=r"bus\.10: shedding_not_permitted"):
        short.assemble_files()
    assert (None, "bus.10", "shedding_not_permitted") in find_violations(short, files)
    without_bus_row = edit_table(files, "shedding", lambda frame: frame[frame.feeder.notna()])
    assert ("passive", "loads", "shedding_not_permitted") in find_violations(short, without_bus_row)


def test_no_branch_is_overloaded_without_a_price(short):
    set_policy(short, ShortagePolicy())
    with pytest.raises(VerificationError, match=r"branch\.4: apparent_power_max violated by 18 MVA"):
        short.assemble_files()


@pytest.mark.parametrize("emergency_mva", [39.999, 10.0])
def test_no_branch_exceeds_its_emergency_rating(short, emergency_mva):
    short.grid.header.transmission.branches.emergency_rating_mva[3, 1] = emergency_mva
    with pytest.raises(VerificationError, match=rf"branch\.4: apparent_power_max .*limit {max(emergency_mva, 22):g}\)"):
        short.assemble_files()


@pytest.mark.parametrize(
    ("load_change", "limit"), [(-70, "shed_p_max"), (-90, "shed_p_max"), (-8j, "power_factor"), (70, "shed_p_min")]
)
def test_balanced_shedding_must_be_a_fraction_of_the_load(short, load_change, limit):
    """The load and the shed load change together, so that only the rules of shedding are violated."""
    buses, shed_mva = short.grid.header.transmission.buses, short.transmission.shed_mva
    change = -shed_mva[3].real - 1 if limit == "shed_p_min" else load_change
    if limit == "shed_p_max":  # A shunt consumes what the bus's load no longer does.
        buses.shunt_mw[3] -= change / short.transmission.voltage_pu[3] ** 2
    else:
        shed_mva[3] += change
    buses.load_mw[3] += np.real(change)
    buses.load_mvar[3] += np.imag(change)
    with pytest.raises(VerificationError, match=rf"bus\.10: {limit}") as error:
        short.assemble_files()
    assert "balance" not in str(error.value)


def test_scheduled_exchange_is_not_shed(short):
    network = short.grid.header.transmission
    with pytest.raises(VerificationError, match=r"bus\.10: shed_p_max"):
        short.assemble_files(network=replace(network, buses=replace(network.buses, is_internal=np.arange(4) == 3)))


@pytest.mark.parametrize("fraction", [-0.1, 1.1, np.nan])
def test_feeder_sheds_between_none_and_all_of_its_load(short, fraction):
    index = short.grid.header.feeder_names.index("passive")
    short.feeders[index] = replace(short.feeders[index], shed_fraction=fraction)
    with pytest.raises(VerificationError, match="feeder passive, loads: shed_fraction"):
        short.assemble_files()


def change_row(feeder, **changes):
    def edit(frame):
        for name, change in changes.items():
            frame.loc[frame.feeder.fillna("") == feeder, name] += change
        return frame

    return edit


@pytest.mark.parametrize(
    ("edit", "expected"),
    [
        (change_row("", p_mw=2e-4), (None, "bus.10", "shed_fraction")),
        (change_row("", p_mw=0.8, q_mvar=0.16, fraction=0.01), (None, "bus.10", "p_balance")),
        (change_row("", q_mvar=2e-4), (None, "bus.10", "power_factor")),
        (change_row("", fraction=0.01), (None, "bus.10", "shed_fraction")),
        (change_row("", p_mw=np.nan), (None, "bus.10", "non_finite_value")),
        (change_row("", bus=5), (None, "bus.15", "unknown_row")),
        (change_row("", cause="?"), (None, "shedding.parquet", "cause")),
        (change_row("passive", fraction=0.01), ("passive", "boundary", "boundary_p")),
        (change_row("passive", p_mw=-0.01), (None, "feeder passive", "shed_fraction")),
        (change_row("passive", bus=1), (None, "feeder passive", "bus_number")),
        (lambda frame: frame[frame.feeder.notna()], (None, "bus.10", "p_balance")),
        (lambda frame: frame[frame.feeder != "passive"], ("passive", "boundary", "boundary_p")),
        (lambda frame: pd.concat([frame, frame[frame.feeder.isna()]]), (None, "bus.10", "duplicate_row")),
        (lambda frame: pd.concat([frame, frame.tail(1).assign(feeder="x")]), (None, "feeder x", "unknown_row")),
        (lambda frame: frame.assign(cause="capacity"), (None, "summary", "digest")),
    ],
)
def test_edited_shedding_is_refused(short, edit, expected):
    assert expected in find_violations(short, edit_table(short.assemble_files(), "shedding", edit))


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("unserved_mw", 1.0),
        ("unserved_mw_by_cause", {"capacity": 1.0}),
        ("penalty_cost", 0),
        ("degraded", False),
        ("overloaded_branch_count", 0),
        ("violation_count", 0),
        ("security", "secure"),
        ("look_ahead_minutes", 60),
    ],
)
def test_false_summary_figure_is_refused(short, name, value):
    files = short.assemble_files()
    assert find_violations(short, edit_summary(files, **{name: value})) == {(None, "summary", name)}
    if json.loads(files["summary.json"])[name]:
        assert find_violations(short, edit_summary(files, [name])) == {(None, "summary", name)}


def test_unlisted_overload_is_refused(short):
    files = short.assemble_files()
    table = decode_table(files["violations.parquet"])
    edited = files | {"violations.parquet": encode_table(table.slice(1))}
    assert find_violations(short, edited) == {(None, "branch.4 apparent_power_max in MVA", "missing_row")}


def test_missing_table_is_bad_input(short):
    files = short.assemble_files()
    del files["shedding.parquet"]
    with pytest.raises(InputError, match=r"shedding\.parquet: the file is missing"):
        verify_result(short.grid, None, files)
