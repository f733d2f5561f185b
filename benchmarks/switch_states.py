"""Random switch states of the public feeders, against an import of the model in that state and the OpenDSS engine.

    python -m benchmarks.switch_states --seeds 5

Each model opens some of its lines. The forecast closes some of those and opens others. The exit status is 1 if a
result differs from a reference, or a refusal is of a state in which the engine has no open phase.
"""

import argparse
import logging
import sys
import tempfile
from pathlib import Path

import numpy as np

from tdopf.formats.opendss.importer import import_circuit
from tdopf.formats.opendss.script import locate_model, read_script
from tdopf.model.errors import InputError
from testbed.real_day.feeders import AS_FOUND_MODELS
from testbed.switch_states import SwitchingCase, compare_switch_states, draw_opening_command

_TOLERANCE_PU = 1e-5


def draw_case(commands: list[str], line_names: list[str], weights: np.ndarray, seed: int) -> SwitchingCase:
    generator = np.random.default_rng(seed)
    names = generator.choice(line_names, 5, replace=False, p=weights / weights.sum()).tolist()
    opening_commands = {name: draw_opening_command(name, generator) for name in names[:3]}
    states = dict.fromkeys(names[: generator.integers(1, 4)], True) | dict.fromkeys(
        names[3 : generator.integers(3, 6)], False
    )
    return SwitchingCase(commands, opening_commands, states)


def main() -> None:
    models = {model.name: model.path for model in AS_FOUND_MODELS}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--feeders", nargs="+", choices=list(models), default=list(models))
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=5)
    options = parser.parse_args()
    logging.disable(logging.WARNING)  # Each import names its de-energised loads.
    failure_count = 0
    print("feeder seed switched_nodes import_error_pu engine_error_pu export_error_pu outcome")
    for name in options.feeders:
        script, lines = read_script(locate_model(models[name])), import_circuit(models[name]).circuit.lines
        line_names, weights = [each.decode() for each in lines.name.tolist()], np.diff(lines.offset) ** 3.0
        for seed in range(options.first_seed, options.first_seed + options.seeds):
            with tempfile.TemporaryDirectory() as directory:
                script.write_data_files(Path(directory))
                try:
                    result = compare_switch_states(
                        draw_case(script.commands, line_names, weights, seed), Path(directory)
                    )
                except InputError as error:
                    print(name, seed, f"the import refuses the model: {str(error).splitlines()[0]}", flush=True)
                    continue
            errors_pu = (result.import_error_pu, result.engine_error_pu, result.export_error_pu)
            has_failed = bool(result.differences) or not max(errors_pu) <= _TOLERANCE_PU
            outcome = (
                f"DIFFERS {'; '.join(result.differences)}" if has_failed else "refused" if result.refusal else "equal"
            )
            print(name, seed, result.node_change, *(f"{each:.0e}" for each in errors_pu), outcome, flush=True)
            failure_count += has_failed
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
