"""The version of the rules by which a forecast table is read. A stored case keeps the version that accepted it."""

TABLE_VERSION = 5
# The newest that directory version 5 reads. It ignores a column such as offset, reads a duration as its count of ticks,
# and accepts a DC schedule with negative losses. It refuses 120,000 beside 0.5, and a negative reserve offer.
PLAIN_NUMBER_TABLE_VERSION = 4
# The newest that directory version 4 reads. It ignores a column such as status, whose name means another.
SYNONYM_TABLE_VERSION = 3
# The newest that directory version 3 reads. It accepts rows that a stray comma or quote has damaged, and a source's
# q_mvar of 0 hides the power of less specific rows. It also has the earlier rules for islands and ramp origins,
# and its bus.* and gen.* apply to every bus and generator.
LENIENT_TABLE_VERSION = 2

# Ends each problem of a table that is valid, but needs a later version than the one with which it would be stored.
UPGRADE_CONDITION = "only once every host is upgraded"

# Earlier versions ignored these columns.
VERSION_4_VALUE_COLUMNS = (
    *("requirement_mw", "reserve_max_mw", "reserve_cost_per_mwh", "flow_min_mw", "flow_max_mw"),
    *("p_min_mw", "shift_deg", "charge_cost_per_mwh", "discharge_cost_per_mwh", "min_stored_kwh"),
    *("measured_voltage_pu", "max_voltage_change_pu"),
)
# Version 1 ignored every other column.
VERSION_1_VALUE_COLUMNS = (
    *("scale", "p_mw", "q_mvar", "in_service", "cost_per_mwh", "cost_per_mw2h", "stored_kwh"),
    *("setting", "hold", "voltage_min_pu", "voltage_max_pu", "ampacity_scale"),
)
