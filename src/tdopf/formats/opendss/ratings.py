"""The current ratings of lines, transformer windings, and series reactors and capacitors."""

from typing import NamedTuple

import numpy as np
from dss_python_backend import lib

from tdopf.formats.opendss.engine import DELTA_CONNECTION, Batch
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray, expand_counts
from tdopf.model.circuit import GROUND

TRANSFORMER_CLASSES = ("transformer", "autotrans")

_DEFAULT_LINE_AMPS = 400.0
_DEFAULT_LOADING = 1.1  # NormHkVA over kVA.
_LINE_CODE_EDIT_COUNT = 2  # Assigning a line code counts as edits of "ratings" and then of "normamps".


class Ratings(NamedTuple):
    """Per conductor."""

    max_amps: FloatArray  # Infinite if unlimited.
    winding: IndexArray  # From 1; 0 if the element is not a transformer.
    is_default: BoolArray  # The engine supplied the rating, because the model states none.


def read_ratings(batch: Batch, conductor_count: IndexArray) -> Ratings:
    element, conductor = expand_counts(conductor_count)
    if batch.class_name in TRANSFORMER_CLASSES:
        return _read_transformer_ratings(batch, conductor_count, element, conductor)
    amps = batch.get_floats("normamps")
    if batch.class_name == "line":
        is_rated, is_default = amps > 0, _find_default_lines(batch, amps)
    else:
        is_rated, is_default = (amps > 0) & _find_rated_series_elements(batch, element), np.zeros(len(batch), np.bool_)
    return Ratings(np.where(is_rated, amps, np.inf)[element], np.zeros(len(element), np.int32), is_default[element])


def _find_default_lines(batch: Batch, amps: FloatArray) -> BoolArray:
    """Mark the lines for which neither the line nor its line code sets ``normamps``."""
    is_default = amps == _DEFAULT_LINE_AMPS
    lines = batch.select_objects(is_default)
    order, codes = lines.get_edit_order("normamps"), lines.get_references("linecode")
    has_code = np.array([bool(code) for code in codes], np.bool_)
    is_inherited = has_code & (order <= lines.get_edit_order("linecode") + _LINE_CODE_EDIT_COUNT)
    order[is_inherited] = Batch("linecode", codes).select_objects(is_inherited).get_edit_order("normamps")
    is_default[is_default.copy()] = order == 0
    return is_default


def _find_rated_series_elements(batch: Batch, element: IndexArray) -> BoolArray:
    """Mark the series elements whose rating follows from the model.

    The engine derives a default from ``kvar`` and ``kV``, so a reactor that is given in ohms would get 4.6 A.
    """
    is_rated = batch.get_edit_order("normamps") > 0
    joins_buses = np.array([not lib.Alt_PDE_Get_IsShunt(handle) for handle in batch.handles], np.bool_)
    if batch.class_name == "reactor":
        is_rated |= joins_buses & (batch.get_edit_order("kvar") > 0)
    is_grounded = np.bincount(element, batch.get_nodes() == GROUND, len(batch)) > 0
    if batch.class_name == "reactor":  # A stated rating also applies to ground, as for a neutral reactor.
        is_grounded &= batch.get_edit_order("normamps") == 0
    return is_rated & ~is_grounded & (batch.get_integers("conn") != DELTA_CONNECTION)


def _read_transformer_ratings(
    batch: Batch, conductor_count: IndexArray, element: IndexArray, conductor: IndexArray
) -> Ratings:
    """Rate the phase terminals of each winding for its share of ``NormHkVA``, as the engine rates winding 1."""
    winding_count, phase_count = batch.get_integers("windings"), batch.get_integers("phases")
    first_winding, (owner, _) = np.cumsum(winding_count) - winding_count, expand_counts(winding_count)
    kv, kva, phases = batch.get_float_arrays("kvs"), batch.get_float_arrays("kvas"), phase_count[owner]
    is_polygon = (batch.get_integer_arrays("conns") == DELTA_CONNECTION) & (phases > 3)
    kv_ratio = np.select([is_polygon, np.isin(phases, (2, 3))], [2 * np.sin(np.pi / phases), np.sqrt(3)], 1.0)
    loading = batch.get_floats("normhkva") / kva[first_winding]
    amps = loading[owner] * kva * kv_ratio / (phases * kv)
    amps[first_winding] = batch.get_floats("normamps")  # Differs only for the series winding of an AutoTrans.
    winding, phase = np.divmod(conductor, (conductor_count // winding_count)[element])
    amps = amps[first_winding[element] + winding]
    return Ratings(
        np.where((phase < phase_count[element]) & (amps > 0), amps, np.inf),
        (winding + 1).astype(np.int32),
        (np.isclose(loading, _DEFAULT_LOADING) & (batch.get_edit_order("normhkva") == 0))[element],
    )
