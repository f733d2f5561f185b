"""Rules for the names in input files."""

import re

# These would break a line, move a terminal's cursor or reorder text wherever a name is shown or exported.
CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")
