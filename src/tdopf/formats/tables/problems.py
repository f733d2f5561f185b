"""Collection of input problems, so that one error lists them all."""

from collections.abc import Callable

import numpy as np

from tdopf.model.errors import InputError

MAX_PROBLEMS_PER_RULE = 50


class ProblemList:
    """The problems found in the file named ``source``."""

    def __init__(self, source: str) -> None:
        self.source = source
        self._problems: list[str] = []

    def add(self, problem: str) -> None:
        self._problems.append(f"{self.source}: {problem}")

    def add_where(self, is_invalid: np.ndarray, describe_problem: Callable[..., str], *arguments: object) -> None:
        """Add ``describe_problem(index, *arguments)`` for each true entry; past a limit, only count the entries."""
        indices = np.flatnonzero(is_invalid)
        for index in indices[:MAX_PROBLEMS_PER_RULE].tolist():
            self.add(describe_problem(index, *arguments))
        if len(indices) > MAX_PROBLEMS_PER_RULE:
            self.add(f"{len(indices) - MAX_PROBLEMS_PER_RULE} more problems of the same kind")

    def raise_if_any(self) -> None:
        if self._problems:
            raise InputError(*self._problems)

    def extend(self, error: InputError) -> None:
        self._problems.extend(error.problems)
