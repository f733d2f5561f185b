"""The error that every reader and validator raises for bad input."""


class InputError(ValueError):
    """Invalid user input. Each problem names the file, the element and the value."""

    def __init__(self, *problems: str) -> None:
        super().__init__(*problems)
        self.problems = problems

    def __str__(self) -> str:
        return "\n".join(self.problems)
