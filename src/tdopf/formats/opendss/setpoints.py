"""OpenDSS commands that apply device settings."""

from tdopf.formats.opendss.syntax import quote_text

# The engine's default of 15 iterations is too few for large feeders, and it reports no error when they run out.
SOLVE_AS_WRITTEN = "solve maxiterations=200 maxcontroliter=100"
SOLVE_WITHOUT_CONTROLS = "solve controlmode=off loadmodel=powerflow algorithm=normal tolerance=1e-10 maxiterations=200"


def format_tap_command(name: str, tap: float) -> str:
    return f"edit {quote_text(name)} wdg=2 tap={float(tap)!r}"


def format_capacitor_commands(name: str, closed_step_count: int, step_count: int) -> list[str]:
    """Switch the terminal as well as the steps, as a CapControl does."""
    states = " ".join("1" if step < closed_step_count else "0" for step in range(step_count))
    return [
        f"{'close' if closed_step_count else 'open'} {quote_text(name)} 1",
        f"edit {quote_text(name)} states=[{states}]",
    ]
