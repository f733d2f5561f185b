"""The one declaration of each result table. Encoding, decoding, the digest, comparisons and the API iterate over them.

The client imports this module, so it must not load NumPy.
"""

from collections.abc import Callable
from dataclasses import KW_ONLY, dataclass
from enum import Enum, auto
from functools import cached_property
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from tdopf.model.grid import GridHeader

Schema = dict[str, type]  # Each column's type: int, float, bool, or bytes for text.


class Origin(Enum):
    SOLUTION = auto()  # The coordinator encodes it, and the digest covers it.
    FEEDER_SOLUTION = auto()  # Each feeder encodes its own rows, and the digest covers them.
    RELEASE_CHECK = auto()  # Each part's check lists its own rows, which ``tdopf verify`` recomputes.
    DERIVED = auto()  # It is computed on request, and a cluster does not store it.
    INPUT = auto()  # It is stored as the case received it, with the columns that it needs.
    ADVISORY = auto()  # Neither the release check nor the digest covers it.


@dataclass(frozen=True)
class ResultColumn:
    name: str
    type: type
    unit: str
    description: str
    _: KW_ONLY
    # Earlier results may lack it, and neither the digest nor an equation covers it. It follows the required columns.
    is_optional: bool = False
    is_price: bool = False  # It is null where the optimum does not determine it.
    min_change: float | None = None  # The smallest change that a comparison reports. With None, it is not compared.


FEEDER_COLUMN = ResultColumn("feeder", bytes, "", "The feeder; null for the transmission network.")
# A table ends with those of these columns that apply to it, if the transmission model has such names.
NAME_COLUMNS = tuple(
    ResultColumn(name, bytes, "", description, is_optional=True)
    for name, description in (
        ("name", "The name of the row's element in the transmission model; null without one."),
        ("id", "Its identifier in a RAW or CGMES model."),
        *((f"{key}_name", f"The name of {key} in that model.") for key in ("bus", "from_bus", "to_bus", "outage")),
    )
)


@dataclass(frozen=True, eq=False)
class ResultTable:
    name: str
    description: str
    origin: Origin
    own_columns: tuple[ResultColumn, ...]
    _: KW_ONLY
    # The columns that identify a row. Between model versions, ``bus``, ``gen``, ``branch`` and ``dcline`` are
    # renumbered, and so are an ``outage`` and an ``element`` without a feeder.
    key: tuple[str, ...]
    element_kind: str = ""  # Messages name a row KIND.KEY.
    condition: str = ""  # Which results have the table, in words. Empty if all do.
    is_in_grid: Callable[["GridHeader"], bool] = lambda _: True  # Whether a grid's results can have it.
    # It has a row only where something happens, so a missing row stands for zeros, and the page shows its rows.
    is_sparse: bool = False
    comparison_rank: int = 9  # A comparison lists the tables by it, then in the order of RESULT_TABLES.

    @property
    def file_name(self) -> str:
        return f"{self.name}.parquet"

    @property
    def columns(self) -> tuple[ResultColumn, ...]:
        """Those of the file. If each part contributes its own rows, the first names their feeder."""
        has_parts = self.origin in (Origin.FEEDER_SOLUTION, Origin.RELEASE_CHECK)
        return (FEEDER_COLUMN, *self.own_columns) if has_parts else self.own_columns

    @cached_property
    def schema(self) -> Schema:
        return {column.name: column.type for column in self.own_columns}

    @cached_property
    def required_schema(self) -> Schema:
        return {column.name: column.type for column in self.own_columns if not column.is_optional}

    @cached_property
    def price_schema(self) -> Schema:
        return {column.name: column.type for column in self.own_columns if column.is_price}


def _declare_price(name: str, unit: str, description: str, min_change: float | None = None) -> ResultColumn:
    return ResultColumn(name, float, unit, description, is_optional=True, is_price=True, min_change=min_change)


_BUS = ResultColumn("bus", int, "", "The number of the transmission bus.")
_END_BUSES = (
    ResultColumn("from_bus", int, "", "The bus at the from end."),
    ResultColumn("to_bus", int, "", "The bus at the to end."),
)
_ELEMENT = ResultColumn("element", bytes, "", "The element's class and name.")
_LIMIT_COLUMNS = (
    _ELEMENT,
    ResultColumn("limit", bytes, "", "The quantity, then _min or _max."),
    ResultColumn("value", float, "", "The quantity's value, in the row's unit."),
    ResultColumn("bound", float, "", "The normal limit, in the row's unit."),
    ResultColumn("unit", bytes, "", "The unit of value and bound."),
)
_LIMIT_PRICE_COLUMNS = (
    _declare_price("shadow_price", "$/h per unit", "What relaxing the limit would save."),
    _declare_price("feeder_shadow_price", "$/h per unit", "The same, for all the feeder's limits of this kind."),
)

BUSES = ResultTable(
    "buses",
    "The voltage and the prices of each transmission bus.",
    Origin.SOLUTION,
    (
        _BUS,
        ResultColumn("vm_pu", float, "pu", "The voltage magnitude.", min_change=1e-5),
        ResultColumn("va_deg", float, "deg", "The voltage angle, relative to the island's reference bus."),
        ResultColumn(
            "price_per_mwh", float, "$/MWh", "The cost of one more MW of load.", is_price=True, min_change=0.01
        ),
        _declare_price("price_per_mvarh", "$/Mvarh", "The cost of one more Mvar of load.", 0.01),
    ),
    key=("bus",),
    element_kind="bus",
    comparison_rank=3,
)
GENERATORS = ResultTable(
    "generators",
    "The setpoints of each generator.",
    Origin.SOLUTION,
    (
        ResultColumn("gen", int, "", "The generator's row in the case, from 1."),
        _BUS,
        ResultColumn("p_mw", float, "MW", "The delivered active power.", min_change=0.01),
        ResultColumn("q_mvar", float, "Mvar", "The delivered reactive power.", min_change=0.01),
        ResultColumn("vm_pu", float, "pu", "The voltage setpoint."),
    ),
    key=("gen",),
    element_kind="gen",
    comparison_rank=1,
)
BOUNDARIES = ResultTable(
    "boundaries",
    "What each feeder draws from the transmission network at its ideal source.",
    Origin.SOLUTION,
    (
        FEEDER_COLUMN,
        _BUS,
        ResultColumn("vm_pu", float, "pu", "The voltage magnitude of that bus."),
        ResultColumn("p_mw", float, "MW", "The drawn active power.", min_change=1e-3),
        ResultColumn("q_mvar", float, "Mvar", "The drawn reactive power.", min_change=1e-3),
        ResultColumn("disconnected_mw", float, "MW", "The load behind the forecast's open switches.", is_optional=True),
        ResultColumn("load_scale", float, "", "The loads' factor from a measured head power.", is_optional=True),
    ),
    key=("feeder",),
    element_kind="boundary",
)
DC_LINES = ResultTable(
    "dc_lines",
    "The setpoints of each DC line.",
    Origin.SOLUTION,
    (
        ResultColumn("dcline", int, "", "The line's row in the case, from 1."),
        *_END_BUSES,
        ResultColumn("p_from_mw", float, "MW", "The power taken from the from bus.", min_change=0.01),
        ResultColumn("p_to_mw", float, "MW", "The power delivered to the to bus."),
        ResultColumn("q_from_mvar", float, "Mvar", "The reactive power injected at the from bus."),
        ResultColumn("q_to_mvar", float, "Mvar", "The reactive power injected at the to bus."),
    ),
    key=("dcline",),
    element_kind="dcline",
    condition="The grid has DC lines.",
    is_in_grid=lambda header: header.transmission.dc_lines is not None,
    comparison_rank=2,
)
SHEDDING = ResultTable(
    "shedding",
    "The load that is shed, the largest first.",
    Origin.SOLUTION,
    (
        _BUS,
        ResultColumn("p_mw", float, "MW", "The shed active power; in a feeder, at nominal voltage.", min_change=1e-3),
        ResultColumn("q_mvar", float, "Mvar", "The shed reactive power."),
        ResultColumn("feeder", bytes, "", "The feeder whose loads are shed; null for the bus's own load."),
        ResultColumn("fraction", float, "", "The shed part of that load, from 0 to 1."),
        ResultColumn("cause", bytes, "", "Why the load is shed."),
    ),
    key=("bus", "feeder"),
    element_kind="bus",
    condition="The grid has [shortage].",
    is_in_grid=lambda header: header.settings.shortage is not None,
    is_sparse=True,
    comparison_rank=0,
)
_OUTAGE = ResultColumn("outage", bytes, "", "The lost element: branch.ROW or gen.ROW.")
_OUTAGE_LIMIT_COLUMNS = (
    _OUTAGE,
    *_LIMIT_COLUMNS[:2],
    ResultColumn("value", float, "", "The quantity's value after the outage, in the row's unit."),
    ResultColumn("bound", float, "", "The limit after an outage, in the row's unit."),
    _LIMIT_COLUMNS[-1],
    ResultColumn("base_value", float, "", "The quantity's value before the outage."),
)


def _declare_security_table(
    name: str, description: str, *columns: ResultColumn, is_sparse: bool = False
) -> ResultTable:
    key = tuple(column.name for column in columns if column.name in ("outage", "element", "limit"))
    return ResultTable(
        name,
        description,
        Origin.SOLUTION,
        columns,
        key=key,
        condition="The grid has [security].",
        is_in_grid=lambda header: header.settings.security is not None,
        is_sparse=is_sparse,
    )


SECURITY_OUTAGES = _declare_security_table(
    "security_outages",
    "Every selected outage: first those without a power flow, then by lost load.",
    _OUTAGE,
    ResultColumn("status", bytes, "", "solved, islanding or not_converged."),
    ResultColumn("lost_bus_count", int, "", "The buses that it de-energises."),
    ResultColumn("lost_load_mw", float, "MW", "The load that it disconnects."),
    ResultColumn("lost_generation_mw", float, "MW", "The generation that it disconnects."),
    ResultColumn("violation_count", int, "", "Its rows in security_violations."),
)
SECURITY_VIOLATIONS = _declare_security_table(
    "security_violations",
    "The limits that an outage exceeds: first those that are not priced, then the worst.",
    *_OUTAGE_LIMIT_COLUMNS,
    ResultColumn("is_priced", bool, "", "Removing the excess would cost more than its price."),
)
SECURITY_LIMITS = _declare_security_table(
    "security_limits",
    "The limits after an outage that constrain the dispatch, and their shadow prices.",
    *_OUTAGE_LIMIT_COLUMNS,
    ResultColumn("shadow_price", float, "$/h per unit", "What relaxing the limit would save.", min_change=0.01),
    is_sparse=True,
)
SECURITY_TABLES = (SECURITY_OUTAGES, SECURITY_VIOLATIONS, SECURITY_LIMITS)
BATTERIES = ResultTable(
    "batteries",
    "The energy of each transmission battery.",
    Origin.SOLUTION,
    (
        ResultColumn("gen", int, "", "The generator's row in the case, from 1."),
        ResultColumn("stored_kwh", float, "kWh", "The energy at the interval's start.", min_change=1.0),
        ResultColumn("final_kwh", float, "kWh", "The energy at its end.", min_change=1.0),
        ResultColumn("min_stored_kwh", float, "kWh", "The floor in this interval.", is_optional=True),
        ResultColumn("capacity_kwh", float, "kWh", "The capacity.", is_optional=True),
    ),
    key=("gen",),
    element_kind="gen",
    condition="The grid has the table `batteries`.",
    is_in_grid=lambda header: header.transmission.batteries is not None,
)
RESERVES = ResultTable(
    "reserves",
    "The spinning reserve that each generator holds.",
    Origin.SOLUTION,
    (
        ResultColumn("gen", int, "", "The generator's row in the case, from 1."),
        _BUS,
        ResultColumn("reserve_mw", float, "MW", "The award.", min_change=0.01),
        _declare_price("price_per_mwh", "$/MWh", "The sum of the prices of its zones."),
    ),
    key=("gen",),
    element_kind="gen",
    condition="The grid has reserve zones.",
    is_in_grid=lambda header: header.transmission.reserves is not None,
)
RESERVE_ZONES = ResultTable(
    "reserve_zones",
    "The requirement and the price of each reserve zone.",
    Origin.SOLUTION,
    (
        ResultColumn("zone", bytes, "", "The zone's name."),
        ResultColumn("requirement_mw", float, "MW", "The requirement of this interval.", min_change=0.01),
        ResultColumn("reserve_mw", float, "MW", "The sum of its generators' awards."),
        ResultColumn("shortfall_mw", float, "MW", "The part of the requirement that is not held.", min_change=0.01),
        _declare_price("price_per_mwh", "$/MWh", "The cost of one more MW of the requirement.", 0.01),
    ),
    key=("zone",),
    element_kind="reserve",
    condition=RESERVES.condition,
    is_in_grid=RESERVES.is_in_grid,
)
INTERFACES = ResultTable(
    "interfaces",
    "The flow and the price of each interface.",
    Origin.SOLUTION,
    (
        ResultColumn("interface", bytes, "", "The interface's name."),
        ResultColumn("p_mw", float, "MW", "The signed sum of its branches' power at their from ends.", min_change=0.01),
        ResultColumn("flow_min_mw", float, "MW", "The lower limit of this interval; null without one."),
        ResultColumn("flow_max_mw", float, "MW", "The upper limit of this interval; null without one."),
        _declare_price("shadow_price", "$/MWh", "What relaxing the binding limit would save.", 0.01),
    ),
    key=("interface",),
    element_kind="interface",
    condition="The grid has interfaces.",
    is_in_grid=lambda header: header.transmission.interfaces is not None,
)
DERS = ResultTable(
    "ders",
    "The setpoints and the local prices of each DER.",
    Origin.FEEDER_SOLUTION,
    (
        _ELEMENT,
        ResultColumn("p_kw", float, "kW", "The power delivered to the feeder; negative if charging.", min_change=0.1),
        ResultColumn("q_kvar", float, "kvar", "The reactive power delivered to the feeder.", min_change=0.1),
        _declare_price("price_per_mwh", "$/MWh", "The value of one more MW at its terminals.", 0.01),
        _declare_price("price_per_mvarh", "$/Mvarh", "The value of one more Mvar at its terminals."),
        ResultColumn(
            "stored_kwh", float, "kWh", "The energy or usable fuel at the interval's start, if any.", is_optional=True
        ),
        ResultColumn("min_stored_kwh", float, "kWh", "The floor, if the forecast gives one.", is_optional=True),
        ResultColumn("energised", bool, "", "False if it is out of service or de-energised.", is_optional=True),
    ),
    key=("feeder", "element"),
)
DEVICES = ResultTable(
    "devices",
    "The setting of each regulator and switched capacitor.",
    Origin.FEEDER_SOLUTION,
    (
        _ELEMENT,
        ResultColumn("setting", float, "", "The regulated winding's tap ratio, or the closed steps.", min_change=1e-6),
        ResultColumn("held", bool, "", "The solver held the device instead of optimizing it.", is_optional=True),
        ResultColumn("model_setting", float, "", "The device's setting in the model.", is_optional=True),
        ResultColumn(
            "resume_setting",
            float,
            "",
            "The steps to which a fixed capacitor returns after its in_service row.",
            is_optional=True,
        ),
    ),
    key=("feeder", "element"),
)
NODES = ResultTable(
    "nodes",
    "The voltage of each feeder node.",
    Origin.FEEDER_SOLUTION,
    (
        ResultColumn("node", bytes, "", "The bus and the conductor, such as 650.1."),
        ResultColumn("vm_pu", float, "pu", "The voltage magnitude to ground."),
        ResultColumn("va_deg", float, "deg", "The voltage angle, relative to phase 1 of the ideal source."),
    ),
    key=("feeder", "node"),
    element_kind="node",
)
LIMITS = ResultTable(
    "limits",
    "The limits that bind, and their shadow prices.",
    Origin.RELEASE_CHECK,
    (
        *_LIMIT_COLUMNS,
        *_LIMIT_PRICE_COLUMNS,
    ),
    key=("feeder", "element", "limit"),
)
VIOLATIONS = ResultTable(
    "violations",
    "The normal limits that are exceeded, the worst first.",
    Origin.RELEASE_CHECK,
    (
        *_LIMIT_COLUMNS,
        ResultColumn("emergency_bound", float, "", "The emergency limit, in the row's unit."),
        ResultColumn("exceeds_emergency", bool, "", "The emergency limit is exceeded too."),
        *_LIMIT_PRICE_COLUMNS,
    ),
    key=("feeder", "element", "limit"),
    condition="The result is degraded.",
)
BRANCHES = ResultTable(
    "branches",
    "The flows of each branch. Positive power flows from the bus into the branch.",
    Origin.DERIVED,
    (
        ResultColumn("branch", int, "", "The branch's row in the case, from 1."),
        *_END_BUSES,
        ResultColumn("p_from_mw", float, "MW", "The active power at the from end.", min_change=0.01),
        ResultColumn("q_from_mvar", float, "Mvar", "The reactive power at the from end."),
        ResultColumn("p_to_mw", float, "MW", "The active power at the to end."),
        ResultColumn("q_to_mvar", float, "Mvar", "The reactive power at the to end."),
        ResultColumn("loss_mw", float, "MW", "The active losses.", min_change=1e-3),
        ResultColumn("loss_mvar", float, "Mvar", "The reactive losses."),
        ResultColumn("rating_mva", float, "MVA", "The rating at the more loaded end; null without one."),
        ResultColumn("loading", float, "", "That end's apparent power over the rating.", min_change=1e-4),
        ResultColumn("shadow_price", float, "$/MVAh", "What raising the rating would save.", is_price=True),
    ),
    key=("branch",),
    element_kind="branch",
    comparison_rank=4,
)
PRICES = ResultTable(
    "prices",
    "The components of each bus price.",
    Origin.DERIVED,
    (
        _BUS,
        ResultColumn("price_per_mwh", float, "$/MWh", "The sum of the three components.", is_price=True),
        ResultColumn("energy_per_mwh", float, "$/MWh", "The island's mean price, weighted by load.", is_price=True),
        ResultColumn("loss_per_mwh", float, "$/MWh", "The cost of the marginal losses.", is_price=True),
        ResultColumn("congestion_per_mwh", float, "$/MWh", "The cost of the network's limits.", is_price=True),
        ResultColumn("loss_factor", float, "", "The marginal losses per MW of load."),
        ResultColumn("price_per_mvarh", float, "$/Mvarh", "The cost of one more Mvar of load.", is_price=True),
    ),
    key=("bus",),
    element_kind="bus",
)
INITIAL_STATE = ResultTable(
    "initial_state",
    "The outputs and settings that the case started from, and the length of its interval.",
    Origin.INPUT,
    (FEEDER_COLUMN, _ELEMENT),
    key=("feeder", "element"),
    condition="The case took over state, has advisory intervals, or its interval is not five minutes.",
)
_PLAN_INTERVAL = (
    ResultColumn("offset_minutes", float, "min", "The interval's start; 0 for the binding interval."),
    ResultColumn("duration_minutes", float, "min", "The interval's length."),
)
PLAN = ResultTable(
    "plan",
    "Advisory, and not verified: the look-ahead schedule. Only the other tables have setpoints to carry out.",
    Origin.ADVISORY,
    (
        *_PLAN_INTERVAL,
        FEEDER_COLUMN,
        ResultColumn("element", bytes, "", "gen.ROW, bus.NUMBER, a DER that stores energy, or feeder."),
        ResultColumn("p_mw", float, "MW", "The delivered power; for a feeder, its draw."),
        ResultColumn("stored_kwh", float, "kWh", "The energy at the interval's start, if any."),
        ResultColumn("price_per_mwh", float, "$/MWh", "The price at the element's transmission bus."),
    ),
    key=("offset_minutes", "feeder", "element"),
    condition="The case was solved with a plan, and is no replay.",
)
PLAN_TOTALS = ResultTable(
    "plan_totals",
    "Advisory, and not verified: the totals of each interval of the look-ahead plan.",
    Origin.ADVISORY,
    (
        *_PLAN_INTERVAL,
        ResultColumn("generation_mw", float, "MW", "The output of the transmission network's generators."),
        ResultColumn("storage_mw", float, "MW", "The power that all batteries deliver; negative if they charge."),
        ResultColumn("stored_mwh", float, "MWh", "Their energy at the interval's start."),
        ResultColumn("unserved_mw", float, "MW", "The load that is shed."),
        ResultColumn("price_per_mwh", float, "$/MWh", "The median of the buses' prices."),
    ),
    key=("offset_minutes",),
    condition=PLAN.condition,
    is_sparse=True,
)

# The digest takes the tables in this order, so existing ones must keep theirs.
RESULT_TABLES = (
    BUSES,
    GENERATORS,
    BOUNDARIES,
    DC_LINES,
    SHEDDING,
    *SECURITY_TABLES,
    BATTERIES,
    RESERVES,
    RESERVE_ZONES,
    INTERFACES,
    DERS,
    DEVICES,
    NODES,
    LIMITS,
    VIOLATIONS,
    BRANCHES,
    PRICES,
    INITIAL_STATE,
    PLAN,
    PLAN_TOTALS,
)
TABLES_BY_NAME = {table.name: table for table in RESULT_TABLES}


def list_tables(*origins: Origin) -> tuple[ResultTable, ...]:
    return tuple(table for table in RESULT_TABLES if table.origin in origins)


SOLUTION_TABLES, FEEDER_TABLES = list_tables(Origin.SOLUTION), list_tables(Origin.FEEDER_SOLUTION)
SETPOINT_TABLES = tuple(table for table in SOLUTION_TABLES if table not in SECURITY_TABLES)


def list_solution_files(header: "GridHeader") -> list[str]:
    """Return the files of ``SETPOINT_TABLES`` that each result of the grid has."""
    return [table.file_name for table in SETPOINT_TABLES if table.is_in_grid(header)]
