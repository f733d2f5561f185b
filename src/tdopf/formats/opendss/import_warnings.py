"""What a user should know about a model that is accepted."""

from collections.abc import Iterator, Sequence

from tdopf.formats.opendss.allow_list import PROTECTION_CLASSES
from tdopf.formats.opendss.ders import find_q_thresholds
from tdopf.formats.opendss.devices import select_controlled
from tdopf.formats.opendss.engine import Batch, Engine, is_terminal_open
from tdopf.formats.opendss.injections import find_neutral_impedances
from tdopf.formats.opendss.reference import ReferenceStatus

_MAX_LISTED_NAMES = 5


def list_warnings(
    engine: Engine, status: ReferenceStatus, energised: Sequence[Batch], dropped: Sequence[Batch]
) -> Iterator[str]:
    """``energised`` and ``dropped`` hold the loads and each class of DERs."""
    if not status.has_settled:
        yield "the controls did not settle; the devices keep their last settings"
    by_class = {batch.class_name: batch for batch in energised}
    storage = by_class["storage"]
    names_by_warning = {
        "normally closed protective devices are open in the model": list(_find_open_devices(engine, status)),
        "controlled capacitors are disconnected by another device, and stay at setting 0": list(
            status.isolated_capacitor_names
        ),
        "loads or DERs have no path to the source and are omitted": [
            name for batch in dropped for name in batch.get_names()
        ],
        "loads or DERs have an open terminal and exchange no power": list(status.open_names),
        "loads set Rneut, which the engine's power flow ignores; use a Reactor": find_neutral_impedances(
            by_class["load"]
        ),
        "storage units set %PminNoVars or %PminkvarMax, so their Q stays at 0": storage.select_objects(
            find_q_thresholds(storage)
        ).get_names(),
    }
    for warning, names in names_by_warning.items():
        if names:
            yield format_warning(warning, names)


def format_warning(warning: str, names: list[str]) -> str:
    listed_names = names[:_MAX_LISTED_NAMES] + ["..."] * (len(names) > _MAX_LISTED_NAMES)
    return f"{len(names)} {warning}: {', '.join(listed_names)}"


def _find_open_devices(engine: Engine, status: ReferenceStatus) -> Iterator[str]:
    """Name the normally closed devices whose switched terminal is open, unless a CapControl opened it."""
    capacitors = select_controlled(engine, "capacitor")
    pairs = zip(capacitors.get_names(), capacitors.handles, strict=True)
    switchable = {handle for name, handle in pairs if name not in status.isolated_capacitor_names}
    for batch in map(engine.get_batch, PROTECTION_CLASSES):
        switches = zip(batch.get_references("switchedobj"), batch.get_integers("switchedterm").tolist(), strict=True)
        for name, normal, switch in zip(batch.get_names(), batch.get_texts("normal"), switches, strict=True):
            if "open" not in normal and switch[0] and switch[0] not in switchable and is_terminal_open(*switch):
                yield name
