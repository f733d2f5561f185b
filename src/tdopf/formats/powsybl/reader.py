"""Reader of a CGMES archive."""

from importlib.util import find_spec

from tdopf.formats.bus_branch.network import ConversionTask, ConvertedModel
from tdopf.formats.opendss.process_pool import run_in_subprocess
from tdopf.formats.powsybl.conversion import convert_model
from tdopf.model.errors import InputError


def convert_cgmes_archive(task: ConversionTask) -> ConvertedModel:
    """Convert the model in a child process, so that its library can neither crash nor outlive the import."""
    if find_spec("pypowsybl") is None:
        raise InputError("reading CGMES needs pypowsybl; run pip install 'tdopf[powsybl]'")
    return run_in_subprocess(convert_model, task, library_name="pypowsybl")
