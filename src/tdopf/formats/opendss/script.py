"""Flattening of an OpenDSS model into commands that are safe to run.

A model is a script, so the engine never opens it. This module follows the redirects, expands abbreviations,
positional values and variables, applies the allow-list, and writes each command again with full names. The only
files that the resulting commands name are copies of data files under generated names.
"""

import codecs
import hashlib
import re
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from tdopf.formats.codec import encode_value
from tdopf.formats.file_tree import FileTree, MissingFileError, is_script_file, list_script_directories
from tdopf.formats.opendss import allow_list
from tdopf.formats.opendss.engine import get_schema
from tdopf.formats.opendss.spellings import add_spellings
from tdopf.formats.opendss.syntax import (
    Parameter,
    count_values,
    enclose_value,
    find_name_index,
    parse_parameters,
    quote_text,
)
from tdopf.formats.text import CONTROL_CHARACTER, decode_text, fold_engine_case
from tdopf.model.errors import InputError

MAX_REDIRECT_DEPTH = 32
MAX_MODEL_BYTES = 1 << 30  # A file counts each time that it is referenced.
MAX_FILE_REFERENCES = 100_000
MAX_PROBLEM_COUNT = 50
MAX_EXPANSION_LENGTH = 1 << 20  # Of the variables in one command, in characters.

_NEW_TARGET = re.compile(r"new \(?((?<=\()[^)]+|\S+)", re.IGNORECASE)
_PARAMETER_NAME = re.compile(r"[\w%-]*")
_PLAIN_NUMBER = re.compile(r"[\d.eE+-]+")
_NAN = re.compile(r"(?<![^ \t,|])[+-]?nan(?![^ \t,|])", re.IGNORECASE)
_LIKE_PARAMETER = re.compile(r"[ \t,]l(?:i|ik|ike)?[ \t]*=")
_STORAGE_UPDATE_COMMANDS = ("cleanup", "finishtimestep", "updatestorage")
_SELECTING_COMMANDS = ("?", "close", "disable", "dump", "enable", "open")
_ARRAY_FILE_KINDS = ("file", "dblfile", "sngfile")
_ARRAY_FILE_OPTIONS = ("column", "header")
_VARIABLE_IN_LIST = re.compile(r"(?<![^ \t,|])@[^ \t,|]*")


@dataclass(frozen=True, slots=True)
class ModelLocation:
    tree: FileTree
    path: str  # The entry file, within tree.


@dataclass(slots=True)
class Script:
    commands: list[str] = field(default_factory=list)
    origins: list[tuple[str, int]] = field(default_factory=list)  # The file and line number of each command.
    data_files: dict[str, bytes] = field(default_factory=dict)  # By the generated name that the commands use.
    source_paths: set[str] = field(default_factory=set)  # Every file that was read.
    directories: set[str] = field(default_factory=set)  # Every existing target of CD or Set DataPath.
    missing_shape_files: dict[str, str] = field(default_factory=dict)  # The problem, by shape name.
    ends_in_snapshot_mode: bool = True  # Of the original files; commands sets no other mode.
    is_switch_open: dict[str, bool] = field(default_factory=dict)  # The last stated State or Action, by device name.
    spellings: dict[str, bytes] = field(default_factory=dict)  # See spellings.py.
    # A description of the last omitted command that can change an active terminal, by the index of the next command.
    omitted_commands: dict[int, str] = field(default_factory=dict)

    def compute_digest(self) -> str:
        """Return a digest that ignores comments, file names and the location of the model."""
        contents = (
            self.commands,
            self.data_files,
            list(self.missing_shape_files),
            self.ends_in_snapshot_mode,
            self.spellings,
            list(self.omitted_commands),
        )
        return hashlib.sha256(encode_value(contents)).hexdigest()

    def list_defined_names(self) -> list[str]:
        """Return the lower-case target of every ``New`` command, such as ``generator.dg1``."""
        return [name.lower() for name in self.list_defined_spellings()]

    def list_defined_spellings(self) -> list[str]:
        return [match[1] for match in map(_NEW_TARGET.match, self.commands) if match]

    def write_data_files(self, directory: Path) -> None:
        for name, data in self.data_files.items():
            (directory / name).write_bytes(data)


class _LimitExceededError(Exception):
    """Ends the whole read, unlike a problem in one command."""


def _expand_names(parameters: list[Parameter], names: tuple[str, ...], owner: str) -> Iterator[Parameter]:
    """Give each parameter its full name. A positional one takes the name after the previous parameter's."""
    previous_index = -1
    for parameter in parameters:
        index = find_name_index(parameter.name, names) if parameter.name else previous_index + 1
        if index is None or index >= len(names):
            raise InputError(f"{owner}: unknown parameter {parameter.name or parameter.value!r}")
        previous_index = index
        yield Parameter(names[index], parameter.value, parameter.quote)


def _format_parameter(parameter: Parameter) -> str:
    # The engine would substitute its built-in variables after the screening.
    if "@" in parameter.value and (variable := _VARIABLE_IN_LIST.search(parameter.value)):
        raise InputError(f"variable {variable[0]!r} is not defined")
    if "=" in parameter.value or not _PARAMETER_NAME.fullmatch(parameter.name):
        raise InputError(f"parameter {parameter.name!r} with value {parameter.value!r} is not allowed")
    return f"{parameter.name}={parameter.format_value()}" if parameter.name else parameter.format_value()


def _format_curve_points(target: str, parameter: Parameter) -> str:
    """Write an XYCurve's ``Points`` as two arrays, because that property crashes the engine."""
    values = parameter.value.replace(",", " ").split()
    if not values or len(values) % 2 or not all(map(_PLAIN_NUMBER.fullmatch, values)):
        raise InputError(f"{target}: points={parameter.format_value()} must list pairs of numbers")
    return f"npts={len(values) // 2} xarray=[{' '.join(values[::2])}] yarray=[{' '.join(values[1::2])}]"


def _format_fuse_action(target: str, parameter: Parameter) -> str:
    """Write a fuse's ``Action`` as ``State``, because that property overruns a buffer in the engine."""
    state = {"c": "closed", "o": "open"}.get(parameter.value[:1].lower())
    if state is None:
        raise InputError(f"{target}: action={parameter.format_value()} must be open or close")
    return f"state=[{state} {state} {state}]"


class _ScriptReader:
    def __init__(self, tree: FileTree, reads_shapes: bool) -> None:
        self.script = Script()
        self.problems: list[str] = []
        self.needs_shapes = False  # A shape's data can affect a snapshot.
        self._tree = tree
        self._reads_shapes = reads_shapes
        self._schema = get_schema()
        self._directory = "/"
        self._open_paths: list[str] = []
        self._script_directories: set[str] = set()
        self._data_origins: dict[str, str] = {}  # The first reference to each data file, by its path.
        self._line_number = 0  # In the last of _open_paths.
        self._byte_count = self._reference_count = 0
        self._variables: dict[str, Parameter] = {}
        self._active_class = self._active_name = ""
        # A later command's target, which becomes active if it exists. The name "*" is the class's last element.
        self._deferred_target: tuple[str, str] | None = None

    def _read_source(self, path: str) -> bytes:
        data = self._tree.read_bytes(path)
        self.script.source_paths.add(path)
        self._byte_count += len(data)
        self._reference_count += 1
        if self._byte_count > MAX_MODEL_BYTES or self._reference_count > MAX_FILE_REFERENCES:
            limit = f"{MAX_MODEL_BYTES} bytes or {MAX_FILE_REFERENCES} file references"
            raise _LimitExceededError(f"{path}: the model exceeds the limit of {limit}")
        return data

    def read_file(self, path: str) -> None:
        if path in self._open_paths:
            raise InputError(f"{path} redirects to itself")
        if len(self._open_paths) >= MAX_REDIRECT_DEPTH:
            raise _LimitExceededError(f"{path}: redirects are nested more than {MAX_REDIRECT_DEPTH} deep")
        if not self._open_paths or is_script_file(path):  # Any other file can pass for a script, as a comment.
            self._script_directories |= list_script_directories(path)
        self._tree.check_location(path, self._script_directories)
        data = self._read_source(path)
        if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            raise InputError(f"{path} is encoded as UTF-16; save it as UTF-8")
        add_spellings(self.script.spellings, data)
        text = decode_text(data).replace("\0", " ")
        self._directory = str(Path(path).parent)
        self._open_paths.append(path)
        is_in_block_comment = False
        for line_number, line in enumerate(text.replace("\r\n", "\n").replace("\r", "\n").split("\n"), 1):
            line = line.strip(" \t\f\x1a")
            if is_in_block_comment or line.startswith("/*"):
                is_in_block_comment = "*/" not in line
                continue
            try:
                self._line_number = line_number
                if command := self._translate_line(line):
                    self.script.commands.append(command)
                    self.script.origins.append((path, line_number))
            except ValueError as error:
                self.problems.append(f"{path}, line {line_number}: {error}")
                if len(self.problems) >= MAX_PROBLEM_COUNT:
                    raise _LimitExceededError(f"{path}: stopped after {MAX_PROBLEM_COUNT} problems") from error
        self._open_paths.pop()

    def _translate_line(self, line: str) -> str | None:
        """Return the command that the engine runs for ``line``, if any."""
        if not line or line.startswith(("!", "//")):
            return None
        if command := self._translate_plain_line(line):
            return command
        parameters = parse_parameters(line)
        if not parameters:
            return None
        if control := CONTROL_CHARACTER.search("".join(value.replace("\t", " ") for _, value, _ in parameters)):
            raise InputError(f"the control character U+{ord(control[0]):04X} is not allowed outside a comment")
        first, *rest = self._substitute_variables(parameters) if "@" in line else parameters
        if first.name:  # [[class.]name.]property=value
            target, _, name = first.name.rpartition(".")
            if target:
                self._select_object(target)
            return self._translate_edit("edit", [first._replace(name=name), *rest])
        index = find_name_index(first.value.lower(), self._schema.commands)
        if index is None:
            raise InputError(f"unknown command {first.value[:80]!r}")
        # Unlike an edit, these commands continue after an empty parameter, and read the others by their position.
        if (command := self._schema.commands[index]) in ("open", "close") and count_values(line) > len(parameters):
            raise InputError(f"command {command!r} has an empty parameter; separate its parameters with spaces only")
        return self._translate_command(command, rest)

    def _translate_plain_line(self, line: str) -> str | None:
        """Return the command for a line that needs no parsing."""
        lower_line = line.lower()
        if not line.isascii() or "nan" in lower_line or _LIKE_PARAMETER.search(lower_line):
            return None
        if match := allow_list.PLAIN_DEFINITION.fullmatch(lower_line):
            self._active_class, self._active_name = match["passive_class"] or match["der_class"], match["name"]
            self._deferred_target = None
            return line[: match.start("comment")].rstrip()
        is_passive = (
            self._active_name and self._active_class in allow_list.PASSIVE_CLASSES and not self._deferred_target
        )
        if is_passive and (match := allow_list.PLAIN_CONTINUATION.fullmatch(lower_line)):
            target = quote_text(f"{self._active_class}.{self._active_name}")
            return f"edit {target}{line[1 : match.start('comment')].rstrip()}"
        return None

    def _translate_command(self, command: str, parameters: list[Parameter]) -> str | None:
        if command in ("new", "edit", "batchedit", "select", "redirect", "compile", "cd") and not parameters:
            raise InputError(f"command {command!r} needs a parameter")
        self._track_active_element(command, parameters[0].value if parameters else "")
        match command:
            case "new" | "edit" | "batchedit":
                self._select_object(parameters[0].value)
                text = self._translate_edit(command, parameters[1:])
                if command == "batchedit":
                    self._deferred_target = (self._active_class, "*")
                return text
            case "more" | "m" | "~":
                return self._translate_edit("edit", parameters)
            case "select":
                self._select_object(parameters[0].value)
                if self._active_class != "circuit":
                    target = quote_text(f"{self._active_class}.{self._active_name}")
                    return " ".join(["select", target, *map(_format_parameter, parameters[1:2])])
            case "redirect" | "compile":
                self._follow_redirect(parameters[0].value, keeps_directory=command == "redirect")
            case "cd":
                self._change_directory(parameters[0].value)
            case "var":
                self._variables.update((parameter.name, parameter) for parameter in parameters)
            case "set" | "solve":
                options = list(self._translate_options(parameters))
                if command == "solve" and not self.script.ends_in_snapshot_mode:
                    self._record_omission("the time series", offset=1)
                return " ".join([command, *options]) if options or command == "solve" else None
            case "reset":  # Its other targets are meters, monitors and logs.
                return "reset controls" if not parameters or parameters[0].value.lower().startswith("c") else None
            case "clearall":
                return "clear"
            case _ if command in allow_list.FORWARDED_COMMANDS:
                return " ".join([command, *map(_format_parameter, parameters)])
            case _ if command not in allow_list.IGNORED_COMMANDS:
                raise InputError(f"command {command!r} is not allowed in a feeder model")
            case "show" | "export" if parameters and allow_list.INERT_REPORT.match(parameters[0].value):
                pass
            case _ if command not in allow_list.INERT_COMMANDS:
                self._record_omission(repr(command))
        return None

    def _describe_origin(self) -> str:
        return f"{self._open_paths[-1]}, line {self._line_number}"

    def _record_omission(self, description: str, offset: int = 0) -> None:
        """``offset`` is 1 if the omitted operation follows the command that the current line gives."""
        self.script.omitted_commands[len(self.script.commands) + offset] = f"{description} ({self._describe_origin()})"

    def _track_active_element(self, command: str, target: str) -> None:
        """Follow the engine's active element, which a continuation edits, through a command that is no edit."""
        if command == "?":
            target = target.rpartition(".")[0]
            target = target if "." in target or not target else f"{self._active_class}.{target}"
        class_name, _, name = target.lower().partition(".")
        iterates = (command == "dump" and not name) or (command == "export" and class_name.startswith("elem"))
        if iterates or command in ("reconductor", "remove", "save"):
            self._active_name, self._deferred_target = "", None
        elif command in ("mode", "reset", "sample", "year") and self._active_class in ("pvsystem", "storage"):
            self._deferred_target = (self._active_class, "*")  # They visit the energy registers of each such DER.
        elif command in _STORAGE_UPDATE_COMMANDS and self._active_class == "storage":
            self._deferred_target = (self._active_class, "*")
        elif command in _SELECTING_COMMANDS and name and class_name == self._active_class:
            self._deferred_target = (class_name, name)
        elif command in _SELECTING_COMMANDS and name not in ("", "*") and class_name in self._schema.properties:
            self._active_class, self._active_name, self._deferred_target = class_name, "", (class_name, name)

    def _select_deferred_target(self) -> None:
        if self._deferred_target:
            (class_name, name), self._deferred_target = self._deferred_target, None
            targets = dict.fromkeys(["vsource.source", *self.script.list_defined_names()])
            names = [item.partition(".")[2] for item in targets if item.startswith(f"{class_name}.")]
            if name == "*":
                self._active_name = names[-1] if names else ""
            elif name in names:
                self._active_name = name

    def _substitute_variables(self, parameters: list[Parameter]) -> Iterator[Parameter]:
        """Replace each variable that is a whole value, or an item of an expression or an array."""
        expansion_length = 0

        def expand_item(item: re.Match[str]) -> str:
            nonlocal expansion_length
            value = self._substitute_variable(Parameter("", item[0])).value
            if (expansion_length := expansion_length + len(value)) > MAX_EXPANSION_LENGTH:
                raise InputError(f"the variables expand to more than {MAX_EXPANSION_LENGTH} characters")
            return value

        for parameter in parameters:
            if parameter.quote and not _VARIABLE_IN_LIST.fullmatch(parameter.value):
                value = _VARIABLE_IN_LIST.sub(expand_item, parameter.value)
                yield enclose_value(parameter.name, value)  # It can now contain its former closing quote.
            else:
                yield self._substitute_variable(parameter)

    def _substitute_variable(self, parameter: Parameter) -> Parameter:
        name, separator, suffix = parameter.value.partition(".")
        variable = self._variables.get(name.lower()) if name.startswith("@") else None
        if variable is None:
            return parameter
        token = quote_text(f"{variable.value}.{suffix}") if separator else variable.format_value()
        return parse_parameters(token)[0]._replace(name=parameter.name)

    def _follow_redirect(self, reference: str, keeps_directory: bool) -> None:
        directory = self._directory
        try:
            path = self._tree.resolve_reference(directory, reference)
        except MissingFileError:
            if Path(reference).suffix:
                raise
            path = self._tree.resolve_reference(directory, f"{reference}.dss")
        self.read_file(path)
        self._directory = directory if keeps_directory else str(Path(path).parent)

    def _change_directory(self, reference: str) -> None:
        # A missing directory is usually the model's location or output directory on its author's machine.
        with suppress(MissingFileError):
            self._directory = self._tree.resolve_reference(self._directory, reference)
            self.script.directories.add(self._directory)

    def _translate_options(self, parameters: list[Parameter]) -> Iterator[str]:
        for option in _expand_names(parameters, self._schema.options, "set"):
            if option.name == "year":
                self._track_active_element("year", "")
            if option.name in allow_list.FORWARDED_OPTIONS:
                yield _format_parameter(option)
            elif option.name == "seasonrating" and option.value.lower().startswith(("y", "t")):
                raise InputError("Set SeasonRating=yes is not supported; give the season's ratings as NormAmps")
            elif option.name == "mode":
                self._track_active_element("mode", "")
                self.script.ends_in_snapshot_mode = option.value.lower().startswith("s")
                yield "mode=snapshot"  # Setting any mode resets the hour, switches and protection.
            elif option.name == "terminal":
                self._record_omission("'set terminal'")
            elif option.name == "datapath":
                self._change_directory(option.value)
            elif option.name in ("object", "element"):
                self._select_object(option.value)
            elif option.name in ("class", "type"):
                self._select_object(f"{option.value}.")

    def _select_object(self, target: str) -> None:
        class_name, name = target.split(".", 1) if "." in target else (self._active_class, target)
        if class_name.lower() not in self._schema.properties and class_name.lower() != "circuit":
            raise InputError(f"{target}: unknown class {class_name!r}")
        self._active_class, self._active_name, self._deferred_target = class_name.lower(), name, None

    def _translate_edit(self, command: str, parameters: list[Parameter]) -> str:
        """Name the object in every command, so that the engine applies the properties to the class screened here."""
        self._select_deferred_target()
        if not self._active_name:
            raise InputError("the command names no element, and none is active; use Edit")
        target = f"{self._active_class}.{self._active_name}"
        if self._active_class == "circuit":
            self._select_object("vsource.source")
            target = target if command == "new" else "vsource.source"
        properties = list(_expand_names(parameters, self._schema.properties[self._active_class], target))
        for parameter in properties:
            if parameter.name == "like":  # The engine's search for the source makes it active.
                self._active_name = parameter.value
        texts = [self._translate_property(target.lower(), parameter) for parameter in properties]
        return " ".join([command, quote_text(target), *filter(None, texts)])

    def _translate_property(self, target: str, parameter: Parameter) -> str | None:
        name, value, _ = parameter
        if name in allow_list.LIBRARY_PROPERTIES:
            raise InputError(f"{target}: {name}={value} would load a library, which is not allowed")
        if name in allow_list.IGNORED_PROPERTIES:
            return None
        if name == "action" and self._active_class == "energymeter":
            return self._translate_meter_action(target, value)
        if name == "action" and self._active_class not in allow_list.SWITCH_CLASSES:
            is_normalize = self._active_class == "loadshape" and value.lower().startswith("n")
            return "action=normalize" if is_normalize and target not in self.script.missing_shape_files else None
        if name in ("action", "state") and self._active_class in allow_list.SWITCH_CLASSES:
            states = value.lower().replace(",", " ").split()
            self.script.is_switch_open[fold_engine_case(target)] = all(item.startswith(("o", "t")) for item in states)
        if name == "action" and self._active_class == "fuse":
            return _format_fuse_action(target, parameter)
        self.needs_shapes |= name == "controlsignal" or (name == "useactual" and value.lower()[0] not in "nf")
        is_file = name in allow_list.FILE_PROPERTIES or "=" in value
        if is_file and not self._reads_shapes and self._active_class in allow_list.SHAPE_CLASSES:
            self.script.missing_shape_files[target] = f"{target}: its file was not read"
            return None
        try:
            if name in allow_list.FILE_PROPERTIES:
                return f"{name}={self._add_data_file(value)}"
            if "=" in value and name != "points":
                return f"{name}=({self._translate_array_file(target, value)})"
        except MissingFileError as error:
            if self._active_class not in allow_list.SHAPE_CLASSES:
                raise
            self.script.missing_shape_files[target] = f"{target}: {error}"
            return None
        if _NAN.search(value) and "bus" not in name:
            raise InputError(f"{target}: {name}={value} is not a number")
        return _format_curve_points(target, parameter) if name == "points" else _format_parameter(parameter)

    def _translate_meter_action(self, target: str, action: str) -> str | None:
        if action.lower().startswith("r"):
            raise InputError(f"{target}: action={action} reduces the circuit, which is not allowed in a feeder model")
        if action.lower().startswith("a"):
            return "action=allocate"
        self._record_omission(f"'action={action}'", offset=1)
        return None

    def _translate_array_file(self, target: str, value: str) -> str:
        """Translate an array value of the form ``file=NAME [column=N] [header=yes]``."""
        parameters = parse_parameters(value)
        if not parameters or not parameters[0].name or not all(item.value.isalnum() for item in parameters[1:]):
            raise InputError(f"{target}: value {value!r} is neither an array nor a file reference")
        (source,) = _expand_names(parameters[:1], _ARRAY_FILE_KINDS, target)
        options = [f"{item.name}={item.value}" for item in _expand_names(parameters[1:], _ARRAY_FILE_OPTIONS, target)]
        return " ".join([f"{source.name}={self._add_data_file(source.value)}", *options])

    def _add_data_file(self, reference: str) -> str:
        name = f"data_{len(self.script.data_files)}.dat"
        path = self._tree.resolve_reference(self._directory, reference)
        self._data_origins.setdefault(path, self._describe_origin())
        self.script.data_files[name] = self._read_source(path)
        return name

    def check_data_locations(self) -> None:
        """Call this last, because the directory of a later script counts too."""
        for path, origin in self._data_origins.items():
            try:
                self._tree.check_location(path, self._script_directories)
            except InputError as error:
                self.problems.append(f"{origin}: {error}")


def locate_model(path: Path | str, data_roots: tuple[str, ...] = ()) -> ModelLocation:
    """Return the location of an entry file on this machine."""
    tree = FileTree(data_roots=data_roots)
    return ModelLocation(tree, tree.resolve_reference(str(Path.cwd()), str(path)))


def read_script(location: ModelLocation, reads_shapes: bool = False) -> Script:
    """Flatten the model at ``location``. The ``InputError`` lists every refused line.

    Unless ``reads_shapes`` is set, the data files of shapes are read only if they can affect a snapshot.
    """
    reader = _ScriptReader(location.tree, reads_shapes)
    try:
        reader.read_file(location.path)
        reader.check_data_locations()
    except _LimitExceededError as error:
        reader.problems.append(str(error))
    if reader.problems:
        raise InputError(*reader.problems)
    return read_script(location, reads_shapes=True) if reader.needs_shapes and not reads_shapes else reader.script


def list_source_paths(location: ModelLocation) -> frozenset[str]:
    """Return every file that the import of ``location`` reads, and each other directory that it needs, ending in /."""
    script = read_script(location)
    needed = (f"{directory.rstrip('/')}/" for directory in script.directories)
    return frozenset(script.source_paths).union(
        directory for directory in needed if not any(path.startswith(directory) for path in script.source_paths)
    )
