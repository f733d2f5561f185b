"""Access to the OpenDSS engine through its C interface, which reads a property of a whole class in one call."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, partial
from itertools import compress
from typing import Any, Self

import msgspec
import numpy as np
from dss_python_backend import ffi, lib

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray

Handle = Any  # A pointer to an engine object, valid until the engine is closed.

WYE_CONNECTION, DELTA_CONNECTION = 0, 1  # Values of the properties "conn" and "conns".
_WHOLE_MATRIX = 2
_CONTROLS_OFF = -1
_LENGTH_UNITS = ("none", "mi", "kft", "km", "m", "ft", "in", "cm", "mm")
_DTYPES = {"double": np.float64, "int32_t": np.int32}


class EngineError(Exception):
    def __init__(self, number: int, description: str) -> None:
        super().__init__(f"OpenDSS error {number}: {' '.join(description.split())}")
        self.number = number


@dataclass(frozen=True, slots=True)
class Schema:
    """The engine's lower-case names, in the order in which it resolves abbreviations and positional values."""

    commands: tuple[str, ...]
    options: tuple[str, ...]
    properties: dict[str, tuple[str, ...]]  # By class name.
    class_index: dict[str, int]


def _decode_string(pointer: Any) -> str:
    return ffi.string(pointer).decode(errors="replace") if pointer else ""


def _read_array(item_type: str, function: Callable[..., None], *arguments: Any) -> np.ndarray:
    pointer, dimensions = ffi.new(f"{item_type}**"), ffi.new("int32_t[4]")
    function(pointer, dimensions, *arguments)
    dtype = np.dtype(_DTYPES[item_type])
    values = np.frombuffer(ffi.buffer(pointer[0], dimensions[0] * dtype.itemsize), dtype).copy()
    (lib.DSS_Dispose_PDouble if item_type == "double" else lib.DSS_Dispose_PInteger)(pointer)
    return values


@cache
def get_schema() -> Schema:
    with Engine() as engine:
        context = engine.context
        classes = msgspec.json.decode(ffi.string(lib.DSS_ExtractSchema(context, False)))["classes"]

        def list_names(get_name: Callable[..., Any], count: int) -> tuple[str, ...]:
            return tuple(_decode_string(get_name(context, index + 1)).lower() for index in range(count))

        return Schema(
            list_names(lib.ctx_DSS_Executive_Get_Command, lib.ctx_DSS_Executive_Get_NumCommands(context)),
            list_names(lib.ctx_DSS_Executive_Get_Option, lib.ctx_DSS_Executive_Get_NumOptions(context)),
            {item["name"].lower(): tuple(entry["name"].lower() for entry in item["properties"]) for item in classes},
            {item["name"].lower(): item["index"] for item in classes},
        )


@dataclass(frozen=True, slots=True)
class Batch:
    """Engine objects of one class."""

    class_name: str
    handles: list[Handle]

    def __len__(self) -> int:
        return len(self.handles)

    def _get_property_index(self, name: str) -> int:
        return get_schema().properties[self.class_name].index(name) + 1

    def _concatenate_arrays(self, item_type: str, function: Callable[..., None], *arguments: Any) -> np.ndarray:
        pointer, dimensions = ffi.new(f"{item_type}**"), ffi.new("int32_t[4]")
        item_size = ffi.sizeof(item_type)
        data = bytearray()
        for handle in self.handles:
            function(pointer, dimensions, handle, *arguments)
            data += ffi.buffer(pointer[0], dimensions[0] * item_size)
        (lib.DSS_Dispose_PDouble if item_type == "double" else lib.DSS_Dispose_PInteger)(pointer)
        return np.frombuffer(data, _DTYPES[item_type])

    def select_object(self, index: int) -> "Batch":
        return Batch(self.class_name, [self.handles[index]])

    def select_objects(self, is_selected: BoolArray) -> "Batch":
        return Batch(self.class_name, list(compress(self.handles, is_selected.tolist())))

    def get_names(self) -> list[str]:
        """Return names such as ``line.650632``."""
        return [f"{self.class_name}.{_decode_string(lib.Obj_GetName(handle)).lower()}" for handle in self.handles]

    def get_floats(self, name: str) -> FloatArray:
        return _read_array("double", lib.Batch_GetFloat64, self.handles, len(self), self._get_property_index(name))

    def get_integers(self, name: str) -> IndexArray:
        return _read_array("int32_t", lib.Batch_GetInt32, self.handles, len(self), self._get_property_index(name))

    def get_float_arrays(self, name: str) -> FloatArray:
        """Return the concatenated values of the array property ``name``."""
        return self._concatenate_arrays("double", lib.Obj_GetFloat64Array, self._get_property_index(name))

    def get_integer_arrays(self, name: str) -> IndexArray:
        return self._concatenate_arrays("int32_t", lib.Obj_GetInt32Array, self._get_property_index(name))

    def get_texts(self, name: str) -> list[str]:
        """Return the lower-case text of the property ``name``."""
        index, texts = self._get_property_index(name), []
        for handle in self.handles:
            pointer = lib.Obj_GetAsString(handle, index)
            texts.append(_decode_string(pointer).lower())
            lib.DSS_Dispose_String(pointer)
        return texts

    def get_references(self, name: str) -> list[Handle]:
        index = self._get_property_index(name)
        return [lib.Obj_GetObject(handle, index) for handle in self.handles]

    def get_reference_arrays(self, name: str) -> list[tuple[Handle, ...]]:
        index, arrays = self._get_property_index(name), []
        pointer, dimensions = ffi.new("void***"), ffi.new("int32_t[4]")
        for handle in self.handles:
            lib.Obj_GetObjectArray(pointer, dimensions, handle, index)
            arrays.append(tuple(pointer[0][item] for item in range(dimensions[0])))
        lib.DSS_Dispose_PPointer(pointer)
        return arrays

    def get_edit_order(self, name: str) -> IndexArray:
        """Return the position of property ``name`` among each object's edits, from 1; 0 if it was never set."""
        index = self._get_property_index(name)
        return np.array([lib.Obj_GetPropSeqPtr(handle)[index] for handle in self.handles], np.int32)

    def get_conductor_counts(self) -> IndexArray:
        """Return each element's count of conductors over all of its terminals."""
        counts = [lib.Alt_CE_Get_NumConductors(item) * lib.Alt_CE_Get_NumTerminals(item) for item in self.handles]
        return np.array(counts, np.int32)

    def get_nodes(self) -> IndexArray:
        """Return the concatenated node index of every conductor; ground is -1."""
        return self._concatenate_arrays("int32_t", lib.Alt_CE_Get_NodeRef) - 1

    def get_admittances(self) -> ComplexArray:
        """Return the concatenated primitive admittance matrices in siemens, each in column-major order."""
        return self._concatenate_arrays("double", lib.Alt_CE_Get_YPrim).view(np.complex128)

    def get_currents(self) -> ComplexArray:
        """Return the concatenated current into every conductor, in amperes."""
        return self._concatenate_arrays("double", lib.Alt_CE_Get_Currents).view(np.complex128)


def is_terminal_open(element: Handle, terminal: int, conductor: int = 0) -> bool:
    """Return whether ``conductor``, or by default any, is open at ``terminal``. Both count from 1."""
    return bool(lib.Alt_CE_IsOpen(element, terminal, conductor))


def get_terminal_count(element: Handle) -> int:
    return lib.Alt_CE_Get_NumTerminals(element)


class Engine:
    """A fresh engine context. Settings such as the base frequency survive ``Clear``, so each model needs its own."""

    def __init__(self) -> None:
        lib.DSS_Set_AllowChangeDir(False)
        self.context = lib.ctx_New()
        lib.ctx_DSS_Set_AllowEditor(self.context, False)
        lib.ctx_DSS_Set_AllowDOScmd(self.context, False)
        lib.ctx_DSS_Set_AllowForms(self.context, False)
        lib.ctx_DSS_Set_COMErrorResults(self.context, False)  # Otherwise an empty array reads as [0].
        self._error_number = lib.ctx_Error_Get_NumberPtr(self.context)
        self.tripped_capacitors: set[Handle] = set()  # See record_capacitor_trips in switches.py.
        self.singular_capacitor_names: set[str] = set()  # All that session.open_singular_capacitors has opened.
        self.singular_control_names: set[str] = set()  # Enabled during a Solve for which a capacitor was opened.
        self.open_load_names: set[str] = set()  # All that open_loads.disable_open_loads has disabled.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        lib.ctx_Dispose(self.context)

    def _check_error(self) -> None:
        if number := self._error_number[0]:
            self._error_number[0] = 0
            raise EngineError(number, _decode_string(lib.ctx_Error_Get_Description(self.context)))

    def _read_floats(self, function: Callable[..., None]) -> FloatArray:
        return _read_array("double", lambda pointer, dimensions: function(self.context, pointer, dimensions))

    def _read_strings(self, function: Callable[..., None]) -> list[str]:
        pointer, dimensions = ffi.new("char***"), ffi.new("int32_t[4]")
        function(self.context, pointer, dimensions)
        texts = [_decode_string(text).lower() for text in ffi.unpack(pointer[0], dimensions[0])]
        lib.DSS_Dispose_PPAnsiChar(pointer, dimensions[1])
        return texts

    def run_command(self, command: str) -> None:
        lib.ctx_Text_Set_Command(self.context, command.encode())
        self._check_error()

    def set_data_directory(self, directory: str) -> None:
        """Resolve relative input and output paths against ``directory``."""
        lib.ctx_DSS_Set_DataPath(self.context, directory.encode())

    def build_admittances(self) -> None:
        """Update the primitive admittance matrices after an edit."""
        lib.ctx_YMatrix_BuildYMatrixD(self.context, _WHOLE_MATRIX, False)
        self._check_error()

    def has_circuit(self) -> bool:
        return lib.ctx_DSS_Get_NumCircuits(self.context) > 0

    def has_active_controls(self) -> bool:
        return lib.ctx_Solution_Get_ControlMode(self.context) != _CONTROLS_OFF

    def set_enabled(self, batch: Batch, is_enabled: bool) -> None:
        """Unlike an edit, this does not recompute the elements."""
        for handle in batch.handles:
            lib.Obj_Activate(handle, True)
            lib.ctx_CktElement_Set_Enabled(self.context, is_enabled)
        self._check_error()

    def sample_switch_states(self, devices: Batch) -> None:
        """Set the ``State`` of each fuse, recloser or relay to that of its switched terminal, as reading it does."""
        for handle in devices.handles:
            lib.Obj_Activate(handle, True)
            if devices.class_name == "fuse":
                self._read_strings(lib.ctx_Fuses_Get_State)
            else:
                (lib.ctx_Relays_Get_State if devices.class_name == "relay" else lib.ctx_Reclosers_Get_State)(
                    self.context
                )
        self._check_error()

    def find_element(self, name: str) -> Handle | None:
        """Return the circuit element with a name such as ``line.a``."""
        class_name, _, object_name = name.partition(".")
        schema = get_schema()
        if "enabled" not in schema.properties.get(class_name.lower(), ()):
            return None
        return lib.Obj_GetHandleByName(self.context, schema.class_index[class_name.lower()], object_name.encode())

    def get_wire_positions(self, geometry: Handle) -> list[tuple[float, float, str]]:
        """Return the ``x``, ``h`` and ``units`` of each wire of a line geometry."""
        lib.Obj_Activate(geometry, True)
        x, h = map(self._read_floats, (lib.ctx_LineGeometries_Get_Xcoords, lib.ctx_LineGeometries_Get_Ycoords))
        units = _read_array("int32_t", partial(lib.ctx_LineGeometries_Get_Units, self.context))
        return list(zip(x.tolist(), h.tolist(), (_LENGTH_UNITS[max(unit, 0)] for unit in units), strict=True))

    def compute_geometry_impedance(self, name: str, earth_ohm_m: float) -> ComplexArray:
        """Return the series impedance matrix of one unit of length of the line geometry ``name``."""
        lib.ctx_LineGeometries_Set_Name(self.context, name.partition(".")[2].encode())
        lib.ctx_LineGeometries_Set_RhoEarth(self.context, earth_ohm_m)
        arguments = (self.get_frequency(), 1.0, 0)
        values = self._read_floats(lambda *result: lib.ctx_LineGeometries_Get_Zmatrix(*result, *arguments))
        self._check_error()
        return values.view(np.complex128).reshape(math.isqrt(len(values) // 2), -1)

    def has_converged(self) -> bool:
        return bool(lib.ctx_Solution_Get_Converged(self.context))

    def is_positive_sequence(self) -> bool:
        return bool(lib.ctx_Settings_Get_CktModel(self.context))

    def get_year(self) -> int:
        return lib.ctx_Solution_Get_Year(self.context)

    def get_load_multiplier(self) -> float:
        return lib.ctx_Solution_Get_LoadMult(self.context)

    def get_generator_multiplier(self) -> float:
        return lib.ctx_Solution_Get_GenMult(self.context)

    def get_frequency(self) -> float:
        return lib.ctx_Solution_Get_Frequency(self.context)

    def has_admittance_loads(self) -> bool:
        return lib.ctx_Solution_Get_LoadModel(self.context) == lib.SolutionLoadModels_Admittance

    def get_object_count(self, class_name: str) -> int:
        """Return the number of objects of a class, with the disabled ones."""
        return lib.Obj_GetCount(self.context, get_schema().class_index[class_name])

    def get_batch(self, class_name: str, *, is_enabled: bool | None = True) -> Batch:
        """Return the enabled objects of a class, the disabled ones, or all if ``is_enabled`` is None."""
        schema = get_schema()
        count = self.get_object_count(class_name)
        if count == 0:
            return Batch(class_name, [])
        handles = ffi.unpack(lib.Obj_GetListPointer(self.context, schema.class_index[class_name]), count)
        batch = Batch(class_name, handles)
        if is_enabled is None:
            return batch
        if "enabled" in schema.properties[class_name]:
            return batch.select_objects((batch.get_integers("enabled") != 0) == is_enabled)
        return batch if is_enabled else Batch(class_name, [])

    def get_node_names(self) -> list[str]:
        return self._read_strings(lib.ctx_Circuit_Get_YNodeOrder)

    def get_node_voltages(self) -> ComplexArray:
        """Return volts to ground, in the order of ``get_node_names``."""
        return self._read_floats(lib.ctx_Circuit_Get_YNodeVarray).view(np.complex128)

    def get_bus_bases(self) -> dict[str, float]:
        """Return each bus's line-to-ground base in kV, which is zero if the model assigns none."""
        context = self.context
        buses = ffi.unpack(lib.Alt_Bus_GetListPtr(context), lib.ctx_Circuit_Get_NumBuses(context))
        return {
            _decode_string(lib.Alt_Bus_Get_Name(context, bus)).lower(): lib.Alt_Bus_Get_kVBase(context, bus)
            for bus in buses
        }

    def get_listed_bases(self) -> FloatArray:
        """Return the line-to-line kV values of ``Set VoltageBases``."""
        return self._read_floats(lib.ctx_Settings_Get_VoltageBases)
