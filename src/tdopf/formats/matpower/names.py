"""The names of generators and branches in ``mpc.gen_name`` and ``mpc.branch_name``."""

import re

from tdopf.formats.matpower.expression import Variables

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
