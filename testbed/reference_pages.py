"""Generates the manual's reference pages from the routes, the result tables and the settings' comments."""

import inspect
import pkgutil
import re
from itertools import groupby
from pathlib import Path

import msgspec

from tdopf.cluster.runtime.settings import SETTINGS_TYPES
from tdopf.model.result_tables import RESULT_TABLES
from tdopf.service.application import ROUTES

REFERENCE_DIRECTORY = Path(__file__).parents[1] / "docs" / "reference"
MARKER = "<!-- scripts/generate-reference writes the rest of this page. -->\n"


def format_table(header, rows):
    lines = [header, ["---"] * len(header), *rows]
    return "".join(f"| {' | '.join(' '.join(cell.split()) for cell in line)} |\n" for line in lines)


def format_request(route):
    query = "&".join(f"{each.name}=" for each in route.parameters if not each.is_in_path)
    return f"`{route.method} {route.path.replace('/v1/grids/{grid}/', '…/')}{'?' if query else ''}{query}`"


def format_endpoints():
    tags = list(dict.fromkeys(route.tag for route in ROUTES))
    for tag, routes in groupby(sorted(ROUTES, key=lambda route: tags.index(route.tag)), lambda route: route.tag):
        rows = [
            (format_request(each), " or ".join(each.required_actions), str(each.status), each.handler.__doc__)
            for each in routes
        ]
        yield f"## {tag}\n\n{format_table(('Request', 'Action', 'Status', 'Effect'), rows)}"


def format_result_columns():
    for table in RESULT_TABLES:
        condition = f" Present if {table.condition[0].lower()}{table.condition[1:]}" if table.condition else ""
        rows = [(f"`{column.name}`", column.unit, column.description) for column in table.columns]
        yield f"## {table.name}\n\n{table.description}{condition}\n"
        yield format_table(("Column", "Unit", "Meaning"), rows)


def format_default(name, value):
    if value is None:
        return ""
    if name.endswith("_bytes"):
        return f"{value >> 30} GiB" if value >= 1 << 30 else f"{value >> 20} MiB"
    return f"`{value:g}`" if isinstance(value, float) else f"`{msgspec.json.encode(value).decode()}`"


def read_field_comment(settings_type, name):
    """Return the comment above the field ``name``, or at the end of its line."""
    match = re.search(
        rf"((?:^    # .*\n)*)^    {name}:.*?(?:  # (.*))?$", inspect.getsource(settings_type), re.MULTILINE
    )
    comment = match[1].replace("    # ", "") + (match[2] or "")
    assert comment, f"{settings_type.__name__}.{name} needs a comment"
    return re.sub(r"journal/[\w/-]+\.md", r"[the journal](../../\g<0>)", comment)


def format_settings():
    for section, type_name in SETTINGS_TYPES.items():
        settings_type = pkgutil.resolve_name(type_name)
        rows = [
            (f"`{section}.{name}`", format_default(name, value), read_field_comment(settings_type, name))
            for name, value in msgspec.structs.asdict(settings_type()).items()
        ]
        yield f"## {section}\n"
        yield format_table(("Setting", "Default", "Meaning"), rows)


GENERATORS = {
    "endpoints.md": format_endpoints,
    "result-columns.md": format_result_columns,
    "settings.md": format_settings,
}


def generate_page(name):
    """Return the page's own introduction, followed by its generated sections."""
    introduction, _ = (REFERENCE_DIRECTORY / name).read_text().split(MARKER)
    return "\n".join([introduction + MARKER, *GENERATORS[name]()])


if __name__ == "__main__":
    for page_name in GENERATORS:
        (REFERENCE_DIRECTORY / page_name).write_text(generate_page(page_name))
