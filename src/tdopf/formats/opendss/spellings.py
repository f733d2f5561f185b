"""The bytes with which a model spells its non-ASCII names. The engine compares bytes, and folds only UTF-8's case."""

import codecs
import re

from tdopf.formats.text import decode_text, fold_engine_case

_TOKEN = re.compile(rb"""[^ \t\r\n,=|"'()\[\]{}]+""")
_NODE_SUFFIX = re.compile(rb"(\.\d+)*$")
_COMMENT = re.compile(rb"!|//")


def _split_token(token: bytes) -> tuple[str, bytes, bytes]:
    """Return the name in ``token`` as the circuit has it, its bytes, and the node numbers that follow it."""
    name = _NODE_SUFFIX.sub(b"", token)
    return fold_engine_case(decode_text(name)), name, token[len(name) :]


def add_spellings(spellings: dict[str, bytes], data: bytes) -> None:
    """Add the first spelling of each non-ASCII word in ``data``, unless the file is UTF-8."""
    if data.isascii() or data.decode(errors="replace").encode() == data:
        return
    for line in data.removeprefix(codecs.BOM_UTF8).splitlines():
        for token in () if line.isascii() else _TOKEN.findall(_COMMENT.split(line)[0]):
            if not token.isascii():
                spellings.setdefault(*_split_token(token)[:2])


def restore_spellings(script: str, spellings: dict[str, bytes]) -> str:
    """Return ``script`` such that encoding it with ``errors="surrogateescape"`` gives the model's own bytes."""

    def restore_token(match: re.Match[bytes]) -> bytes:
        key, name, suffix = _split_token(match[0])
        if key not in spellings and (spelling := spellings.get(key.partition(".")[2])):  # A New without a class.
            return name.partition(b".")[0] + b"." + spelling + suffix
        return spellings.get(key, name) + suffix

    return _TOKEN.sub(restore_token, script.encode()).decode(errors="surrogateescape") if spellings else script
