"""Access to one matrix of a case by column name."""

import numpy as np

from tdopf.formats.matpower.fields import COLUMNS, Treatment, classify_column
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray
from tdopf.model.transmission import Buses

_ROW_LABELS = {
    "bus": "bus {bus_i}",
    "gen": "gen {row} (bus {bus})",
    "branch": "branch {row} ({fbus} to {tbus})",
    "dcline": "dcline {row} ({fbus} to {tbus})",
}


class Matrix:
    """One matrix of a case, with the honoured columns by name and checks that report by element."""

    def __init__(self, name: str, values: FloatArray, problems: ProblemList) -> None:
        names = COLUMNS[name]
        padded = np.zeros((len(names), len(values)))
        padded[: values.shape[1]] = values.T[: len(names)]
        self._columns = {
            column: column_values
            for column, column_values in zip(names, padded, strict=True)
            if classify_column(name, column) is Treatment.HONOURED
        }
        self._name = name
        self._problems = problems
        self.checked_rows = np.ones(len(values), bool)  # Narrowed to the rows in service once those are known.

    def __getitem__(self, column: str) -> FloatArray:
        return self._columns[column]

    def report_rows(self, is_invalid: BoolArray, template: str) -> None:
        """Report ``template``, formatted with the row's columns, for each checked row where ``is_invalid``."""
        self._problems.add_where(is_invalid & self.checked_rows, self._describe_row, template)

    def _describe_row(self, row: int, template: str) -> str:
        values = {name: f"{column[row]:.12g}" for name, column in self._columns.items()}
        return f"{_ROW_LABELS[self._name]}: {template}".format(row=row + 1, **values)

    def check_finite(self, *columns: str) -> None:
        for column in columns:
            self.report_rows(~np.isfinite(self[column]), f"{column} is {{{column}}}; expected a finite number")

    def check_interval(self, lower: str, upper: str) -> None:
        self.report_rows(~(self[lower] < np.inf), f"{lower} is {{{lower}}}; expected a number or -Inf")
        self.report_rows(~(self[upper] > -np.inf), f"{upper} is {{{upper}}}; expected a number or Inf")
        self.report_rows(self[lower] > self[upper], f"{lower} {{{lower}}} is above {upper} {{{upper}}}")

    def find_buses(self, column: str, buses: Buses) -> IndexArray:
        order = np.argsort(buses.number)
        index = order[np.searchsorted(buses.number[order], self[column]).clip(max=len(order) - 1)]
        self.report_rows(buses.number[index] != self[column], f"{column} {{{column}}} is not in mpc.bus")
        return index.astype(np.int32)
