"""Small RAW files, written section by section."""

from tdopf.formats.grid.transmission_model import convert_model_file

# Three buses in a ring, with generators at 1 and 2 and a load at 3. {name} is a line's NAME, from version 34.
BASE_SECTIONS = {
    "system": ["GENERAL, THRSHZ=0.0001", 'RATING, 1, "RATE1", "NORMAL"'],
    "bus": [f"{number},'BUS {number}',230,{4 - number},1,1,1,1.0,0.0,1.05,0.95" for number in (1, 2, 3)],
    "load": ["3,'1 ',1,1,1,200,60"],
    "fixed_shunt": [],
    "generator": [f"{bus},'1 ',0,0,200,-200,1.0,0,{{node}}100,0,1,0,0,1,1,100,400,0" for bus in (1, 2)],
    "branch": [f"{ends},'1 ',0.01,0.08,0.02,{{name}}250" for ends in ("1,2", "1,3", "2,3")],
    **dict.fromkeys(["switch", "transformer", "area", "lcc", "vsc", "correction", "multi_terminal"], ()),
    **dict.fromkeys(["multi_section", "zone", "transfer", "owner", "facts", "switched_shunt"], ()),
    **dict.fromkeys(["gne", "induction", "substation"], ()),
}


def format_raw_text(version=33, base_mva=100, **added_records):
    """Return the base case with the lines of ``added_records`` appended to each named section."""
    lines = [f"0,{base_mva},{version},0,0,60.0", "THREE BUSES", ""]
    for section, records in BASE_SECTIONS.items():
        if version >= 34 or section not in ("system", "switch", "substation"):
            lines += [*records, *added_records.pop(section, "").splitlines(), f"0 / END OF {section}"]
    assert not added_records
    return "\n".join([*lines, "Q\n"]).format(name="''," * (version >= 34), node="0," * (version >= 35))


def convert_raw_text(text):
    return convert_model_file(text.encode(), "case.raw")


def convert_raw_case(**arguments):
    return convert_raw_text(format_raw_text(**arguments))
