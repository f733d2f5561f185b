"""Names of generators and branches that, unlike row numbers, survive a change of the case's other rows."""

import unicodedata
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from tdopf.model.transmission import TransmissionNetwork

IDENTIFIER_FORMS = (
    "a row number, its identifier or unique name in the transmission model, gen.BUS:K or branch.FROM-TO:K"
)
_LISTED_NAME_COUNT = 5


def normalize_name(name: str) -> str:
    """Return the form in which names are compared: trimmed, in lower case, and with composed accents."""
    return unicodedata.normalize("NFC", name.strip().lower())


def select_usable_names(names: Sequence[str], subject: str, warnings: list[str]) -> tuple[str, ...]:
    """Return ``names`` normalized, with an empty string and a warning for each that would be ambiguous."""
    names = [normalize_name(name) for name in names]
    unusable = {
        name: None for name, count in Counter(names).items() if name and (count > 1 or name.isdigit() or name == "*")
    }
    if unusable:
        listed = ", ".join(map(repr, list(unusable)[:_LISTED_NAME_COUNT]))
        warnings.append(f"{subject}: a name that is repeated or is a number identifies no row: {listed}")
    return tuple("" if name in unusable else name for name in names)


def list_generator_aliases(
    network: TransmissionNetwork, names: Sequence[str], labels: Sequence[str] = ()
) -> dict[str, str]:
    """Map ``gen.BUS:K``, the K-th generator of a bus, and each ``gen.NAME`` to ``gen.ROW``."""
    buses = network.buses.number[network.generators.bus_index].tolist()
    rows = {f"{bus}:{ordinal}": row for row, (bus, ordinal) in enumerate(_count_repeats(buses))}
    return _format_aliases("gen", rows, names, labels)


def list_branch_aliases(
    network: TransmissionNetwork, names: Sequence[str], labels: Sequence[str] = ()
) -> dict[str, str]:
    """Map ``branch.FROM-TO:K``, the K-th branch between two buses, and each ``branch.NAME`` to ``branch.ROW``.

    The buses may be in either order, and ``:K`` may be omitted if no branch is parallel.
    """
    numbers, branches = network.buses.number, network.branches
    ends = zip(numbers[branches.from_index].tolist(), numbers[branches.to_index].tolist(), strict=True)
    pairs = [(min(pair), max(pair)) for pair in ends]
    rows, counts = {}, Counter(pairs)
    for row, (pair, ordinal) in enumerate(_count_repeats(pairs)):
        for first, second in (pair, pair[::-1]):
            rows[f"{first}-{second}:{ordinal}"] = row
            if counts[pair] == 1:
                rows[f"{first}-{second}"] = row
    return _format_aliases("branch", rows, names, labels)


def _count_repeats(keys: Iterable) -> Iterator[tuple]:
    """Yield each key with the count of its occurrences so far."""
    counts: Counter = Counter()
    for key in keys:
        counts[key] += 1
        yield key, counts[key]


def _format_aliases(prefix: str, rows: dict[str, int], names: Sequence[str], labels: Sequence[str]) -> dict[str, str]:
    """``names`` take precedence over the keys of ``rows``, and those over ``labels``."""
    rows = {label: row for row, label in enumerate(labels) if label} | rows
    # The names in a stored model of format version 2 may have decomposed accents.
    rows |= {normalize_name(name): row for row, name in enumerate(names) if name}
    return {f"{prefix}.{alias}": f"{prefix}.{row + 1}" for alias, row in rows.items()}
