"""A feeder as OpenDSS elements whose properties can be changed until the script is written."""

from collections.abc import Iterable
from dataclasses import dataclass

from tdopf.synthetic.feeder_layout import Customer, Service

Properties = dict[str, str | float]


@dataclass(frozen=True, slots=True)
class Element:
    name: str  # "line.l7"
    properties: Properties  # The engine applies them in this order.


def create_element(name: str, **properties: str | float) -> Element:
    return Element(name, properties)


def format_elements(elements: Iterable[Element]) -> str:
    return "".join(
        f"new {element.name} "
        + " ".join(
            f"{key}={value:.6g}" if isinstance(value, float) else f"{key}={value}"
            for key, value in element.properties.items()
        )
        + "\n"
        for element in elements
    )


def format_script(elements: Iterable[Element], voltage_bases_kv: Iterable[float]) -> str:
    bases = " ".join(map(str, voltage_bases_kv))
    return f"clear\n{format_elements(elements)}set voltagebases=[{bases}] maxiterations=100\ncalcvoltagebases\n"


def format_terminal(bus: int, phases: tuple[int, ...]) -> str:
    return f"b{bus}." + ".".join(map(str, phases))


def describe_connection(customer: Customer, customer_index: int, base_kv: float) -> Properties:
    """Return the properties that connect a load or a DER at the customer's premises."""
    terminal = format_terminal(customer.bus, customer.phases)
    phase_count = len(customer.phases)
    match customer.service:
        case Service.WYE:
            return {"bus1": terminal, "phases": phase_count, "kv": base_kv / 3**0.5 if phase_count == 1 else base_kv}
        case Service.DELTA:
            return {"bus1": terminal, "phases": 3 if phase_count == 3 else 1, "conn": "delta", "kv": base_kv}
        case Service.CENTER_TAPPED:
            return {"bus1": f"s{customer_index}.1.2", "phases": 1, "conn": "delta", "kv": 0.24}
        case Service.PAD_MOUNTED:
            return {"bus1": f"s{customer_index}", "phases": 3, "kv": 0.48}
