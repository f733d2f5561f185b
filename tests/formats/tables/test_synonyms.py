"""Columns whose names usually mean a declared column, and tables without rows."""

import pytest

from tdopf.formats.forecast.rules import VALUE_COLUMNS
from tdopf.formats.grid.tables import DER_COST_COLUMNS, FEEDER_COLUMNS
from tdopf.formats.tables.reader import Column, parse_table
from tdopf.model.errors import InputError

FORECAST_COLUMNS = [Column("feeder"), Column("element", required=True), *map(Column, VALUE_COLUMNS)]
SYNONYMS = {
    "in_service": (
        "status,GEN_STATUS,BrStatus,enabled,is_online,Available,outage,out of service,closed,on/off,STAT,ST,"
        "forced_outage,operational,in_operation,breaker_status,commitment"
    ),
    "p_mw": (
        "Pd,Pmax,P (MW),MW,kW,p_kw,load,Demand [MW],p_max_mw,max_p_mw,available_mw,active_power,p_set,p_nom,pv_kw,"
        "net_load_mw"
    ),
    "q_mvar": "Qd,kvar,Q (Mvar),reactive power",
    "scale": "multiplier,scaling,load_factor,loadmult,p_max_pu",
    "measured_p_mw": "Pg,actual_mw,measured",
    "cost_per_mwh": "price,offer,bid,marginal_cost,Cost ($/MWh),c1,cost_per_kwh",
    "stored_kwh": "soc,SoC %,state_of_charge,%stored,energy_mwh,kWhStored,soc_init,state_of_charge_initial,level_kwh",
    "setting": "tap,tap_pos,Tap Position,ratio,steps",
    "hold": "locked,fixed",
    "voltage_min_pu": "Vmin,vminpu,min_vm_pu,v_mag_pu_min",
    "rating_mva": "rateA,RATE_A,rating,s_nom,thermal limit",
    "rating_scale": "derate,s_max_pu",
}


@pytest.mark.parametrize("has_declared_column", [False, True])
@pytest.mark.parametrize(
    ("expected", "name"), [(expected, name) for expected, names in SYNONYMS.items() for name in names.split(",")]
)
def test_synonym_is_refused_with_the_declared_name(expected, name, has_declared_column):
    header = ["element", name, expected if has_declared_column else "notes"]
    with pytest.raises(InputError) as raised:
        parse_table(f"{','.join(header)}\ngen.2,0,\n".encode(), "forecast.csv", FORECAST_COLUMNS)
    (problem,) = raised.value.problems
    assert problem.startswith(f"forecast.csv: unknown column {name!r}; did you mean {expected!r}?")


@pytest.mark.parametrize(
    ("columns", "table", "expected"),
    [
        (FEEDER_COLUMNS, b"feeder,bus,model,Vmax\na,1,a.dss,1.04\n", "voltage_max_pu"),
        (DER_COST_COLUMNS, b"feeder,element,cost_per_mwh,quadratic cost\na,storage.b,5,1\n", "cost_per_mw2h"),
    ],
)
def test_synonym_is_refused_in_the_tables_of_a_grid(columns, table, expected):
    with pytest.raises(InputError, match=f"did you mean {expected!r}"):
        parse_table(table, "table.csv", columns)


@pytest.mark.parametrize(
    "name", ["id", "notes", "name", "owner", "time", "zone", "unit", "gen", "bus", "base_kv", "review_status", "备注"]
)
def test_annotation_is_ignored_with_a_warning(name):
    table = parse_table(f"element,scale,{name}\ngen.2,1,x\n".encode(), "forecast.csv", FORECAST_COLUMNS)
    assert table.warnings == (f"forecast.csv: unknown columns are ignored: [{name!r}]",)


def test_stored_table_keeps_its_ignored_synonym():
    table = parse_table(b"element,scale,status\ngen.2,1,0\n", "forecast", FORECAST_COLUMNS, ignores_synonyms=True)
    assert table.warnings == ("forecast: unknown columns are ignored: ['status']",)


@pytest.mark.parametrize("data", [b"element,scale", b"element,scale\n", b"element,scale\r\n,\r\n\r\n"])
def test_table_without_rows_gets_a_warning(data):
    table = parse_table(data, "forecast.csv", FORECAST_COLUMNS)
    assert table.warnings == ("forecast.csv: the table has a header, but no rows",)
