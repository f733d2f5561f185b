"""The names of elements in ``mpc.bus_name``, ``mpc.gen_name`` and ``mpc.branch_name``."""

import re

from tdopf.formats.bus_branch.network import ElementName
from tdopf.formats.matpower.expression import Variables
from tdopf.model.identifiers import SwitchingState, list_branch_aliases, list_generator_aliases
from tdopf.model.transmission import TransmissionNetwork

_STRING = re.compile(r"'((?:[^'\n]|'')*)'|\"([^\"\n]*)\"")


def read_names(fields: Variables, matrix: str, source: str, warnings: list[str]) -> list[str]:
    """Return the name of each row of ``matrix``, or no names. Of several strings in a row, the first is the name."""
    if not isinstance(text := fields.get(f"{matrix}_name"), str):
        return []
    strings, row_count = (
        [single.replace("''", "'") or double for single, double in _STRING.findall(text)],
        len(fields[matrix]),
    )
    name_row_count = sum("'" in row for row in re.split(r"[;\n]", _STRING.sub("'", text)))
    if strings and row_count in (len(strings), name_row_count) and len(strings) % row_count == 0:
        return strings[:: len(strings) // row_count]
    warnings.append(f"{source}: mpc.{matrix}_name is ignored: it has {len(strings)} names for {row_count} rows")
    return []


def list_case_elements(network: TransmissionNetwork, names: dict[str, list[str]]) -> list[ElementName]:
    """List the buses, generators and branches with their ``names``. The identifier is the name by position."""
    aliases: dict[str, str] = {}
    for list_aliases in (list_generator_aliases, list_branch_aliases):
        for alias, element in list_aliases(network, (), (), SwitchingState((), (), ())).items():
            aliases.setdefault(element, alias.partition(".")[2])
    keys = {
        "bus": network.buses.number.tolist(),
        "gen": range(1, len(network.generators.bus_index) + 1),
        "branch": range(1, len(network.branches.from_index) + 1),
    }
    return [
        ElementName(f"{kind}.{key}", aliases.get(f"{kind}.{key}", str(key)), name.strip())
        for kind, own_keys in keys.items()
        for key, name in zip(own_keys, names[kind] or [""] * len(own_keys), strict=True)
    ]
