"""The iteration log of `tdopf solve --verbose`. CONTRIBUTING.md explains its columns."""

from collections.abc import Sequence

import click

from tdopf.solver.interface import IterationReport

_HEADER = (
    "iter        objective   barrier    primal  mismatch violation      dual  "
    "inertia factor reject length  worst feeder"
)
_LINES_PER_HEADER = 25


class IterationLog:
    def __init__(self, feeder_names: Sequence[str]) -> None:
        self._feeder_names, self._line_count = feeder_names, 0

    def print_report(self, report: IterationReport) -> None:
        if self._line_count % _LINES_PER_HEADER == 0:
            click.echo(_HEADER, err=True)
        self._line_count += 1
        details = report.details
        residuals = (report.primal_residual, report.boundary_mismatch_pu, details.violation, report.dual_residual)
        columns = [
            f"{report.iteration:4d} {report.objective:16.9e}",
            *(f"{value:9.2e}" for value in (report.barrier, *residuals)),
            f"{details.regularization:8.1e}" if details.regularization else f"{'-':>8}",
            f"{details.factorization_count:6d} {details.rejection_count:6d} {report.step_length:6.3f} ",
            "-" if details.worst_feeder_index is None else self._feeder_names[details.worst_feeder_index],
        ]
        click.echo(" ".join(columns), err=True)
