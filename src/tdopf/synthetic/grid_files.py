"""Write everything in a generated grid directory except the feeders' scripts and the forecasts."""

import csv
from collections.abc import Iterable, Sequence
from pathlib import Path

import tomli_w

from tdopf.formats.matpower.writer import write_matpower
from tdopf.synthetic.attachment import Attachment
from tdopf.synthetic.feeder import VOLTAGE_MAX_PU, VOLTAGE_MIN_PU, GeneratedFeeder
from tdopf.synthetic.forecast_basis import ForecastBasis, write_forecast_basis


def write_grid_files(
    directory: Path, name: str, seed: int, feeders: Sequence[GeneratedFeeder], attachment: Attachment
) -> None:
    files = {"transmission": "transmission.m"}
    write_matpower(directory / files["transmission"], attachment.network)
    if feeders:
        files["feeders"] = "feeders.csv"
        _write_feeder_table(directory / files["feeders"], feeders, attachment)
    if cost_rows := [(feeder.plan.name, *cost) for feeder in feeders for cost in feeder.der_costs]:
        files["der_costs"] = "der_costs.csv"
        _write_csv(directory / files["der_costs"], ("feeder", "element", "cost_per_mwh", "cost_per_mw2h"), cost_rows)
    settings = {"name": name, **files, "voltage_min_pu": VOLTAGE_MIN_PU, "voltage_max_pu": VOLTAGE_MAX_PU}
    (directory / "grid.toml").write_text(tomli_w.dumps(settings), encoding="utf-8")
    basis = ForecastBasis(
        seed=seed,
        transmission=attachment.basis,
        demand=attachment.demand,
        feeder_names=[feeder.plan.name for feeder in feeders],
        load_counts=[feeder.load_count for feeder in feeders],
        pv_counts=[feeder.pv_count for feeder in feeders],
    )
    write_forecast_basis(directory, basis)


def _write_feeder_table(path: Path, feeders: Sequence[GeneratedFeeder], attachment: Attachment) -> None:
    rows = (
        (
            feeder.plan.name,
            attachment.network.buses.number[bus],
            feeder.model_path,
            round(feeder.source_pu / attachment.central_voltage_pu[bus], 5),
            feeder.voltage_min_pu,
            feeder.voltage_max_pu,
        )
        for feeder, bus in zip(feeders, attachment.demand.bus_index, strict=True)
    )
    _write_csv(path, ("feeder", "bus", "model", "source_ratio", "voltage_min_pu", "voltage_max_pu"), rows)


def _write_csv(path: Path, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])
