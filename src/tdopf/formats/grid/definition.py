"""Reading and validation of a grid directory, without compiling its feeder models."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np
from msgspec import structs

from tdopf.formats.bus_branch.bus_numbers import list_bus_number_columns
from tdopf.formats.bus_branch.costs import apply_generator_costs, list_cost_columns
from tdopf.formats.bus_branch.network import ConvertedModel, ElementName
from tdopf.formats.file_tree import FileTree
from tdopf.formats.grid import group_tables
from tdopf.formats.grid import tables as grid_tables
from tdopf.formats.grid.battery_table import BATTERY_COLUMNS, read_batteries
from tdopf.formats.grid.configuration import CONFIGURATION_FILE, parse_grid_configuration
from tdopf.formats.grid.feeder_definition import ElementRules, FeederDefinition, FeederParameters
from tdopf.formats.grid.itd_boundary import read_boundary_rows
from tdopf.formats.grid.security import convert_security, list_security_warnings
from tdopf.formats.grid.shortage_warnings import list_shortage_warnings
from tdopf.formats.grid.tables import Record
from tdopf.formats.grid.transmission_model import convert_model_file, is_raw_or_cgmes, list_joined_numbers
from tdopf.formats.grid.voltage_levels import list_voltage_level_columns, read_voltage_levels
from tdopf.formats.matpower.names import list_case_elements, read_names
from tdopf.formats.matpower.reader import ImportedNetwork, convert_case
from tdopf.formats.matpower.script import evaluate_case
from tdopf.formats.tables.reader import Column, Table, parse_table
from tdopf.formats.text import decode_text
from tdopf.model.arrays import BoolArray
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.errors import InputError
from tdopf.model.feeder_limits import VoltageLevel
from tdopf.model.grid import GridHeader, GridSettings, ModelNames
from tdopf.model.identifiers import (
    IDENTIFIER_FORMS,
    SwitchingState,
    describe_ambiguous_name,
    is_reversed_branch_name,
    list_branch_aliases,
    list_generator_aliases,
    select_usable_names,
)
from tdopf.model.islands import describe_unserved_load, resolve_islands
from tdopf.model.shortage import ShortagePolicy
from tdopf.model.transmission import TransmissionNetwork

T = TypeVar("T")

MAX_LISTED_PROBLEMS = 1000
_NAMED_MATRICES = ("gen", "branch")
_RAW_AND_CGMES_KEYS = ("generator_costs", "bus_numbers", "transmission_voltage_limits_pu")


@dataclass(frozen=True, slots=True)
class GridDefinition:
    header: GridHeader
    feeders: tuple[FeederDefinition, ...]
    configuration_path: str
    source_paths: frozenset[str]  # Every file that was read, which excludes the models.
    warnings: tuple[str, ...]  # About those files.


def raise_problems(problems: list[str]) -> None:
    """Raise an ``InputError`` if there are ``problems``."""
    if len(problems) > MAX_LISTED_PROBLEMS:
        raise InputError(*problems[:MAX_LISTED_PROBLEMS], f"and {len(problems) - MAX_LISTED_PROBLEMS} more problems")
    if problems:
        raise InputError(*problems)


def read_grid_definition(path: Path | str, *, root: Path | None = None) -> GridDefinition:
    """Read the grid directory, or its TOML file, at ``path``. With ``root``, no file outside ``root`` is read."""
    return _open_reader(path, root).read_definition()


def list_element_names(path: Path | str) -> list[ElementName]:
    """Return the identifiers and names that the grid's transmission model has for each element."""
    return _open_reader(path, None).list_names()


def _open_reader(path: Path | str, root: Path | None) -> "_DefinitionReader":
    tree = FileTree() if root is None else FileTree(str(root.absolute()))
    path = Path(path)
    if root is None:  # ".." in a reference starts from the target of a linked grid directory.
        path = path.parent.resolve() / path.name if path.is_file() else path.resolve()
    configuration_path = tree.get_tree_path(path)
    if not path.is_file():
        configuration_path = tree.resolve_reference(configuration_path, CONFIGURATION_FILE)
    return _DefinitionReader(tree, configuration_path)


def _add_data_roots(tree: FileTree, configuration_path: str, references: tuple[str, ...]) -> FileTree:
    if tree.root != "/":  # A bundle has only the directories from which files were read.
        return tree
    directory = str(Path(configuration_path).parent)
    try:
        paths = [tree.resolve_reference(directory, reference) for reference in references]
    except InputError as error:
        raise InputError(f"{configuration_path}: data_roots: {error}") from error
    return replace(tree, data_roots=tuple(str(Path(path).resolve()) for path in (directory, *paths)))


class _DefinitionReader:
    """Continues after each problem, so that one error lists them all."""

    def __init__(self, tree: FileTree, configuration_path: str) -> None:
        self._configuration_path = configuration_path
        self._configuration = parse_grid_configuration(tree.read_bytes(configuration_path), configuration_path)
        self._tree = _add_data_roots(tree, configuration_path, self._configuration.data_roots)
        self._source_paths = {configuration_path}
        self._problems: list[str] = []
        self._warnings: list[str] = []
        self._generator_names: tuple[str, ...] = ()
        self._branch_names: tuple[str, ...] = ()
        self._joined_bus_numbers: tuple[tuple[int, ...], ...] = ()
        self._open_bay_elements: tuple[str, ...] = ()
        self._movable_position_elements: tuple[str, ...] = ()
        self._labels: dict[str, tuple[str, ...]] = dict.fromkeys(_NAMED_MATRICES, ())
        self._model_names: dict[str, ModelNames] = {}
        self._is_transformer: BoolArray | None = None

    def read_definition(self) -> GridDefinition:
        configuration = self._configuration
        network = self._read_transmission()
        problem_count = len(self._problems)
        boundary_rows = self._read_boundary_rows()
        rows = self._read_feeder_rows() | boundary_rows
        if len(self._problems) > problem_count:  # Without the feeders' names, every later row would be unknown.
            raise_problems(self._problems)
        lowest_numbers = {number: group[0] for group in self._joined_bus_numbers for number in group}
        for record in rows.values():
            record["bus"] = lowest_numbers.get(record["bus"], record["bus"])
        models = list(self._convert_feeder_rows(rows, network))
        names = {record["feeder"].lower() for record in rows.values() if record["feeder"]}
        levels = self._read_voltage_levels(names)
        shared_levels = levels.get(grid_tables.ALL_FEEDERS, ())
        models = [
            (
                replace(
                    parameters, shared_voltage_levels=shared_levels, own_voltage_levels=levels.get(parameters.name, ())
                ),
                path,
            )
            for parameters, path in models
        ]
        costs = self._read_rules(
            configuration.der_costs,
            grid_tables.DER_COST_COLUMNS,
            names,
            grid_tables.DER_CLASSES,
            grid_tables.convert_der_cost,
        )
        held = self._read_rules(
            configuration.held_devices,
            grid_tables.HELD_DEVICE_COLUMNS,
            names,
            grid_tables.DEVICE_CLASSES,
            lambda _: True,
        )
        settings = self._read_settings(network)
        network = network and self._add_groups(network, settings.shortage)
        raise_problems(self._problems)
        assert network is not None

        header = GridHeader(
            name=configuration.name,
            settings=settings,
            transmission=_remove_bus_loads(network, [record["bus"] for record in boundary_rows.values()]),
            feeder_names=tuple(parameters.name for parameters, _ in models),
            feeder_bus_numbers=tuple(parameters.bus_number for parameters, _ in models),
            generator_names=self._generator_names,
            branch_names=self._branch_names,
            generator_labels=self._labels["gen"],
            branch_labels=self._labels["branch"],
            joined_bus_numbers=self._joined_bus_numbers,
            open_bay_elements=self._open_bay_elements,
            movable_position_elements=self._movable_position_elements,
            model_names=self._model_names,
            is_transformer=self._is_transformer,
        )
        header = self._add_security(header)
        if (shortage := header.settings.shortage) is not None:
            self._warnings += list_shortage_warnings(shortage, network, self._configuration_path)
        feeder_settings = replace(settings, generator_ramp_mw=None, shortage=None, max_voltage_change_pu=None)
        feeders = tuple(
            FeederDefinition(
                parameters, self._tree, path, costs[parameters.name], held[parameters.name], feeder_settings
            )
            for parameters, path in models
        )
        source_paths = frozenset(self._source_paths)
        return GridDefinition(header, feeders, self._configuration_path, source_paths, tuple(self._warnings))

    def _add_security(self, header: GridHeader) -> GridHeader:
        if self._configuration.security is None:
            return header
        policy = convert_security(self._configuration.security, header, self._configuration_path)
        self._warnings += list_security_warnings(policy, header.transmission, self._configuration_path)
        shortage = header.settings.shortage and replace(header.settings.shortage, overload_rating=policy.rating)
        return replace(header, settings=replace(header.settings, security=policy, shortage=shortage))

    @contextmanager
    def _collect_problems(self, prefix: str = "") -> Iterator[None]:
        try:
            yield
        except InputError as error:
            self._problems += [prefix + problem for problem in error.problems]

    def _resolve_reference(self, reference: str) -> str:
        return self._tree.resolve_reference(str(Path(self._configuration_path).parent), reference)

    def _add_source(self, reference: str) -> str:
        try:
            path = self._resolve_reference(reference)
        except InputError as error:
            raise InputError(f"{self._configuration_path}: {error}") from error
        self._source_paths.add(path)
        return path

    def _read_table(self, reference: str, columns: Sequence[Column]) -> Table:
        path = self._add_source(reference)
        table = parse_table(self._tree.read_bytes(path), path, columns)
        self._warnings += table.warnings
        return table

    def _read_transmission(self) -> TransmissionNetwork | None:
        with self._collect_problems():
            path = self._add_source(self._configuration.transmission)
            (network, warnings), names = self._import_network(path)
            self._warnings += [*warnings, *(f"{path}: {warning}" for warning in describe_unserved_load(network))]
            self._generator_names = select_usable_names(names["gen"], f"{path}: generators", self._warnings)
            self._branch_names = select_usable_names(names["branch"], f"{path}: branches", self._warnings)
            return network
        return None

    def _import_network(self, path: str) -> tuple[ImportedNetwork, dict[str, list[str]]]:
        """Also return the names of the rows of ``gen`` and ``branch``."""
        configuration = self._configuration
        if not is_raw_or_cgmes(path):
            if keys := [key for key in _RAW_AND_CGMES_KEYS if getattr(configuration, key) is not None]:
                raise InputError(f"{self._configuration_path}: {keys[0]} is only for a RAW or CGMES model")
            fields = evaluate_case(decode_text(self._tree.read_bytes(path)), path)
            imported = convert_case(fields, path)
            names = {matrix: read_names(fields, matrix, path, self._warnings) for matrix in ("bus", *_NAMED_MATRICES)}
            self._model_names = {kind: ModelNames(tuple(map(str.strip, own))) for kind, own in names.items() if own}
            return imported, names
        if configuration.generator_costs is None:
            raise InputError(f"{self._configuration_path}: a RAW or CGMES model needs the table generator_costs")
        model = self.convert_model()
        self._model_names, self._is_transformer = model.collect_names(), model.is_transformer
        self._open_bay_elements = model.open_bay_elements
        self._movable_position_elements = model.movable_position_elements
        costs = self._read_table(configuration.generator_costs, list_cost_columns(model))
        network, names = resolve_islands(apply_generator_costs(model, costs), path), {}
        for matrix in _NAMED_MATRICES:
            rows = model.select_names(matrix)
            names[matrix] = [row.id for row in rows]
            # Free-text names often repeat, so that is no cause for a warning.
            self._labels[matrix] = select_usable_names([row.name for row in rows], path, warnings=[])
        return ImportedNetwork(network, tuple(f"{path}: {warning}" for warning in model.warnings)), names

    def list_names(self) -> list[ElementName]:
        path = self._add_source(self._configuration.transmission)
        if is_raw_or_cgmes(path):
            return self.convert_model().names
        (network, _), names = self._import_network(path)
        return list_case_elements(network, names)

    def convert_model(self) -> ConvertedModel:
        configuration, numbers = self._configuration, None
        path = self._add_source(configuration.transmission)
        if configuration.bus_numbers is not None:
            numbers = self._read_table(configuration.bus_numbers, list_bus_number_columns(()))
        limits_pu = configuration.transmission_voltage_limits_pu
        model = convert_model_file(self._tree.read_bytes(path), path, numbers, limits_pu)
        if numbers is not None:  # Only the model's names distinguish a row above the header from a title.
            names = [text for bus in model.select_names("bus") for text in (bus.id, bus.name)]
            parse_table(self._tree.read_bytes(numbers.source), numbers.source, list_bus_number_columns(names))
            self._joined_bus_numbers = list_joined_numbers(model, numbers)
        return model

    def _read_feeder_rows(self) -> dict[str, Record]:
        """Return the rows by a description of their origin."""
        with self._collect_problems():
            if self._configuration.feeders is not None:
                table = self._read_table(self._configuration.feeders, grid_tables.FEEDER_COLUMNS)
                return {table.describe_row(index): record for index, record in enumerate(table.to_records())}
        return {}

    def _read_boundary_rows(self) -> dict[str, Record]:
        with self._collect_problems():
            if itd := self._configuration.powermodels_itd:
                path = self._add_source(itd.boundary)
                records = read_boundary_rows(self._tree, path, [self._add_source(model) for model in itd.models])
                return {f"{path}, boundary {index + 1}": record for index, record in enumerate(records)}
        return {}

    def _convert_feeder_rows(
        self, rows: dict[str, Record], network: TransmissionNetwork | None
    ) -> Iterator[tuple[FeederParameters, str]]:
        """Yield the parameters and the model path of each valid row."""
        in_service = dict(zip(network.buses.number.tolist(), network.buses.in_service, strict=True)) if network else {}
        origin_by_name: dict[str, str] = {}
        for origin, record in rows.items():
            name, bus = (record["feeder"] or "").lower(), record["bus"]
            prefix = f"{origin}: feeder {name!r}: "
            if name and origin_by_name.setdefault(name, origin) != origin:
                self._problems.append(f"{prefix}duplicate of {origin_by_name[name]}")
            if network and bus is not None and not in_service.get(bus):
                state = "is out of service" if bus in in_service else "does not exist"
                self._problems.append(f"{prefix}bus {bus} {state} in {self._configuration.transmission}")
            model_path = ""
            with self._collect_problems(prefix):
                model_path = self._resolve_reference(record["model"] or ".")
            with self._collect_problems(prefix):
                yield grid_tables.convert_feeder_row(record, self._configuration), model_path

    def _read_rules(
        self,
        reference: str | None,
        columns: Sequence[Column],
        feeder_names: set[str],
        class_names: tuple[str, ...],
        convert_value: Callable[[Record], T],
    ) -> dict[str, ElementRules[T]]:
        source, rows = "", {}
        with self._collect_problems():
            if reference is not None:
                table = self._read_table(reference, columns)
                source = table.source
                rows = grid_tables.read_element_rows(table, feeder_names, class_names, convert_value, self._problems)
        shared = rows.get(grid_tables.ALL_FEEDERS, {})
        return {name: ElementRules(source, rows.get(name, {}), shared) for name in feeder_names}

    def _read_voltage_levels(self, feeder_names: set[str]) -> dict[str, tuple[VoltageLevel, ...]]:
        with self._collect_problems():
            if self._configuration.voltage_levels is not None:
                table = self._read_table(self._configuration.voltage_levels, list_voltage_level_columns(feeder_names))
                return read_voltage_levels(table, feeder_names, self._problems)
        return {}

    def _add_groups(self, network: TransmissionNetwork, shortage: ShortagePolicy | None) -> TransmissionNetwork:
        """Return ``network`` with the batteries, the reserve zones and the interfaces of the grid's tables."""
        reserves, interfaces, problems = network.reserves, network.interfaces, self._problems
        with self._collect_problems():
            if tables := self._read_group_tables(group_tables.RESERVE_TABLES, "reserves" if reserves else None):
                generator_count, find_row = len(network.generators.bus_index), self._create_row_finder(network, "gen")
                reserves = group_tables.read_reserves(*tables, generator_count, find_row, problems)
        with self._collect_problems():
            if tables := self._read_group_tables(group_tables.INTERFACE_TABLES, "if" if interfaces else None):
                interfaces = group_tables.read_interfaces(*tables, self._create_row_finder(network, "branch"), problems)
        with self._collect_problems():
            if (reference := self._configuration.batteries) is not None:
                table, find_row = self._read_table(reference, BATTERY_COLUMNS), self._create_row_finder(network, "gen")
                network = replace(network, batteries=read_batteries(table, network.generators, find_row, problems))
        if reserves and shortage:
            reserves = replace(reserves, shortfall_price_per_mwh=shortage.reserve_price_per_mwh)
        return replace(network, reserves=reserves, interfaces=interfaces)

    def _read_group_tables(
        self, columns_by_key: dict[str, Sequence[Column]], case_field: str | None
    ) -> tuple[Table, Table] | None:
        """``case_field`` is the field of the transmission case that states the same, if it has one."""
        references = [getattr(self._configuration, key) for key in columns_by_key]
        if references == [None, None]:
            return None
        prefix = f"{self._configuration_path}: {' and '.join(columns_by_key)}"
        if None in references:
            raise InputError(f"{prefix} must be given together")
        if case_field:
            raise InputError(
                f"{prefix} conflict with mpc.{case_field} of {self._configuration.transmission}; remove one"
            )
        groups, members = map(self._read_table, references, columns_by_key.values())
        return groups, members

    def _create_row_finder(self, network: TransmissionNetwork, matrix: str) -> group_tables.RowFinder:
        joined = self._joined_bus_numbers
        switching = SwitchingState(joined, self._open_bay_elements, self._movable_position_elements)
        names, elements, list_aliases = (
            (self._generator_names, network.generators.in_service, list_generator_aliases)
            if matrix == "gen"
            else (self._branch_names, network.branches.in_service, list_branch_aliases)
        )
        aliases = list_aliases(network, names, self._labels[matrix], switching)
        rows = {f"{matrix}.{row + 1}": row for row in range(len(elements))}

        def find_row(element: str) -> group_tables.NamedRow:
            if (row := rows.get(aliases.get(element, element))) is None:
                expectation = f"no such {matrix}.N; a generator or branch is named by {IDENTIFIER_FORMS}"
                raise InputError(describe_ambiguous_name(network, {matrix: names}, joined, element) or expectation)
            is_reversed = matrix == "branch" and is_reversed_branch_name(network, joined, element, row)
            return group_tables.NamedRow(row, -1.0 if is_reversed else 1.0)

        return find_row

    def _read_settings(self, network: TransmissionNetwork | None) -> GridSettings:
        keys: tuple[str, ...] = (
            "optimize_discrete_controls",
            "max_tap_moves",
            "max_capacitor_moves",
            "secondary_cost_scale",
        )
        keys += ("max_voltage_change_pu",)
        values = {key: value for key in keys if (value := getattr(self._configuration, key)) is not None}
        if limits := self._configuration.emergency_limits:
            values["emergency_limits"] = EmergencyLimits(**structs.asdict(limits))
        if shortage := self._configuration.shortage:
            values["shortage"] = ShortagePolicy(**structs.asdict(shortage))
        with self._collect_problems():
            if network and self._configuration.generator_ramps is not None:
                table = self._read_table(self._configuration.generator_ramps, grid_tables.GENERATOR_RAMP_COLUMNS)
                generator_count = len(network.generators.bus_index)
                switching = SwitchingState(
                    self._joined_bus_numbers, self._open_bay_elements, self._movable_position_elements
                )
                aliases = list_generator_aliases(network, self._generator_names, self._labels["gen"], switching)
                describe_ambiguity = partial(
                    describe_ambiguous_name, network, {"gen": self._generator_names}, self._joined_bus_numbers
                )
                values["generator_ramp_mw"] = grid_tables.read_generator_ramps(
                    table, generator_count, aliases, describe_ambiguity, self._problems
                )
        return GridSettings(**values)


def _remove_bus_loads(network: TransmissionNetwork, bus_numbers: list[int]) -> TransmissionNetwork:
    """Apply PowerModelsITD's convention that a feeder replaces the load of its bus."""
    buses = network.buses
    is_replaced = np.isin(buses.number, bus_numbers)
    load_mw, load_mvar = np.where(is_replaced, 0.0, buses.load_mw), np.where(is_replaced, 0.0, buses.load_mvar)
    return replace(network, buses=replace(buses, load_mw=load_mw, load_mvar=load_mvar))
