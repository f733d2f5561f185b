"""Write the grid of the real day or of the as-found day.

python -m testbed.real_day GRID_DIR --feeders 200 --forecasts
python -m testbed.real_day GRID_DIR --as-found --feeders 100 --case rts_gmlc
"""

import argparse
from pathlib import Path

from testbed.real_day.as_found import AS_FOUND_OPTIONS
from testbed.real_day.forecasts import INTERVAL_COUNT, RealDay
from testbed.real_day.grid import write_real_grid
from testbed.real_day.reserves import add_interfaces, add_reserves
from testbed.real_day.rts_gmlc import write_rts_grid


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--feeders", type=int, default=200)
    parser.add_argument("--as-found", action="store_true")
    parser.add_argument("--without-shortage", action="store_true", help="omit the as-found day's [shortage]")
    parser.add_argument("--security", action="store_true", help="secure every branch and generator outage")
    parser.add_argument("--reserves", action="store_true", help="hold spinning reserve for the largest unit")
    parser.add_argument("--interfaces", action="store_true", help="limit the imports of up to four areas")
    parser.add_argument("--case", help="rts_gmlc or a PGLib case; default: case2000_goc or case10192_epigrids, by size")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--month", type=int, default=8, help="of rts_gmlc's series")
    parser.add_argument("--load-floor", type=float, default=0.0, help="the constant fraction of a PGLib case's load")
    parser.add_argument("--secondary-cost-scale", type=float)
    parser.add_argument("--forecasts", action="store_true", help="also write forecasts/, with batteries half charged")
    options = parser.parse_args()
    directory, arguments = options.directory, {"seed": options.seed} | (AS_FOUND_OPTIONS if options.as_found else {})
    if options.without_shortage:
        arguments.pop("shortage", None)
    if options.security:
        arguments["security"] = {}
    if options.secondary_cost_scale is not None:
        arguments["secondary_cost_scale"] = options.secondary_cost_scale
    if options.case == "rts_gmlc":
        write_rts_grid(directory, options.feeders, month=options.month, **arguments)
    else:
        write_real_grid(directory, options.feeders, case=options.case, load_floor=options.load_floor, **arguments)
    if options.interfaces:
        add_interfaces(directory, options.seed)
    if options.reserves:
        add_reserves(directory, options.seed)
    if options.forecasts:
        day = RealDay(directory)
        (directory / "forecasts").mkdir(exist_ok=True)
        for index in range(INTERVAL_COUNT):
            (directory / f"forecasts/{index:03d}.parquet").write_bytes(day.encode_forecast(index))


if __name__ == "__main__":
    main()
