"""OpenDSS commands that apply device settings."""

from collections.abc import Sequence

from tdopf.formats.opendss.syntax import quote_text

# The engine's default of 15 iterations is too few for large feeders, and it reports no error when they run out.
SOLVE_AS_WRITTEN = "solve maxiterations=200 maxcontroliter=100"
SOLVE_WITHOUT_CONTROLS = "solve controlmode=off loadmodel=powerflow algorithm=normal tolerance=1e-10 maxiterations=200"
# The equivalent of Set LoadModel=admittance that leaves the DERs at constant power.
CONSTANT_IMPEDANCE_LOADS = "batchedit load..* model=2"
_DEAD_CONDUCTOR_OHMS = 1e7  # To ground.


def format_constant_power(class_name: str) -> str:
    """Return the command that makes every DER of a class deliver its setpoint at any voltage."""
    options = {
        "generator": "forceon=yes",
        "pvsystem": "limitcurrent=no",
        "storage": "limitcurrent=no dispmode=external",
    }
    return f"batchedit {class_name}..* model=1 vminpu=0.01 vmaxpu=100 {options[class_name]}"


def format_dead_conductor_reactors(node_names: Sequence[str]) -> dict[str, str]:
    """Return, by name, the definition of a reactor for each node. A conductor without capacitance needs one."""
    nodes = {f"reactor.tdopf_dead_{number}": quote_text(name) for number, name in enumerate(node_names, 1)}
    return {name: f"new {name} phases=1 bus1={node} r={_DEAD_CONDUCTOR_OHMS} x=0" for name, node in nodes.items()}


def format_power_command(name: str, kw: float, kvar: float) -> str:
    return f"edit {quote_text(name)} kw={float(kw)!r} kvar={float(kvar)!r}"


def format_tap_command(name: str, tap: float, winding: int = 2) -> str:
    return f"edit {quote_text(name)} wdg={winding} tap={float(tap)!r}"


def format_capacitor_commands(name: str, closed_step_count: int, step_count: int) -> list[str]:
    """Switch the terminal as well as the steps, as a CapControl does."""
    states = " ".join("1" if step < closed_step_count else "0" for step in range(step_count))
    switch_command = f"{'close' if closed_step_count else 'open'} {quote_text(name)} 1"
    return [switch_command, f"edit {quote_text(name)} states=[{states}]"] if step_count else [switch_command]
