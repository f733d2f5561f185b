"""Seeded mutation fuzzing of parsers."""

from hypothesis import settings
from hypothesis import strategies as st

fuzz_settings = settings(derandomize=True, deadline=None, database=None, max_examples=400)


@st.composite
def mutate_bytes(draw, data, tokens=(b"",)):
    """Return ``data`` with a few short ranges replaced by one of ``tokens`` or by arbitrary bytes."""
    random = draw(st.randoms(use_true_random=True))  # Seeded by Hypothesis; its own integers favour small positions.
    for replacement in draw(st.lists(st.sampled_from(tokens) | st.binary(max_size=2), min_size=1, max_size=3)):
        start = random.randrange(len(data) + 1)
        data = data[:start] + replacement + data[start + random.choice((0, 1, 4, len(replacement))) :]
    return data
