"""The encoding of model files, and rules for the names in input files."""

import codecs
import re

# These would break a line, move a terminal's cursor or reorder text wherever a name is shown or exported.
CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")

_WINDOWS_1252_HANDLER = "tdopf.windows-1252"


def decode_text(data: bytes) -> str:
    """Decode a model file as UTF-8 or Windows-1252, the code page in which OpenDSS, PSS/E and MATLAB save it."""
    return data.decode("utf-8-sig", errors=_WINDOWS_1252_HANDLER)


def fold_engine_case(name: str) -> str:
    """Convert to lower case as the OpenDSS engine does: letter by letter, without a final sigma or a dot above i."""
    return name.lower() if name.isascii() else "".join(letter.lower()[0] for letter in name)


def _decode_windows_1252(error: UnicodeError) -> tuple[str, int]:
    assert isinstance(error, UnicodeDecodeError)
    return error.object[error.start : error.end].decode("cp1252", errors="backslashreplace"), error.end


codecs.register_error(_WINDOWS_1252_HANDLER, _decode_windows_1252)
