"""Import of one OpenDSS model."""

from pathlib import Path

from tdopf.formats.opendss.conversion import ImportedCircuit, convert_script
from tdopf.formats.opendss.process_pool import run_in_subprocess
from tdopf.formats.opendss.script import ModelLocation, locate_model, read_script


def convert_model(location: ModelLocation) -> ImportedCircuit:
    """Run the engine in this process. Pass this function to the process pool."""
    return convert_script(read_script(location), location.path)


def import_circuit(path: Path | str) -> ImportedCircuit:
    """Import the model whose entry file is ``path``, with the engine in a subprocess."""
    return run_in_subprocess(convert_model, locate_model(path))
