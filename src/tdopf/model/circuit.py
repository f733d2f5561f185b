"""The electrical model of one unbalanced feeder.

A node is one energised conductor of one bus. Voltages are per unit of the node's line-to-ground base, and the power
base is 1 MVA per conductor, so ``v * conj(i)`` is in MVA. A port is a pair of nodes of one bus, of which the second
may be ``GROUND``; its voltage is ``v[port[0]] - v[port[1]]``.

Ragged data is concatenated: element ``k`` owns entries ``offset[k]:offset[k + 1]``, and its square matrix follows
those of the earlier elements in row-major order.
"""

from dataclasses import dataclass, field
from enum import IntEnum

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, NameArray
from tdopf.model.der_rules import DerRules

GROUND = -1
INTERVAL_HOURS = 5 / 60


class DerKind(IntEnum):
    PV_SYSTEM = 0
    GENERATOR = 1
    STORAGE = 2


@dataclass(frozen=True, slots=True)
class Nodes:
    name: NameArray  # b"650.1"
    bus_index: IndexArray  # Numbered from zero without gaps.
    base_kv: FloatArray  # Line to ground; equal for the nodes of one bus.


@dataclass(frozen=True, slots=True)
class Source:
    """An ideal source behind an impedance: ``v[node] = magnitude * phasor - impedance @ current``."""

    node: IndexArray
    phasor: ComplexArray  # The first has angle zero. The magnitude is the Vsource's basekv over its bus's: usually 1.
    impedance: ComplexArray  # [conductor, conductor]


@dataclass(frozen=True, slots=True)
class Lines:
    """Lines and series reactors as pi sections, per unit at the from end. No conductor is open or ends at ``GROUND``.

    With series current ``i``, the ``ratio`` of ``compute_base_ratios`` and ``u = ratio * v[to_node]``:
    ``v[from_node] - u = impedance @ i``, and the terminal currents are ``i + end_admittance @ v[from_node]`` and
    ``ratio * (-i + end_admittance @ u)``.
    """

    name: NameArray  # b"line.650632"
    offset: IndexArray
    from_node: IndexArray
    to_node: IndexArray
    impedance: ComplexArray
    end_admittance: ComplexArray  # Half of the shunt admittance.
    current_max_pu: FloatArray  # Per line, before ampacity_scale; infinite if unlimited.
    is_default_rating: BoolArray  # The model states no rating, so current_max_pu is the engine's default.


@dataclass(frozen=True, slots=True)
class RatedCurrents:
    """The conductor and coil currents of admittance elements that a rating limits, sorted by element.

    A current in amperes is its row of ``admittance`` times the voltages of its element's nodes. It is not a node's
    current, because a conductor may be grounded or share its node with another one.
    """

    element_index: IndexArray
    admittance: ComplexArray  # Concatenated rows, at the imported device settings.
    max_amps: FloatArray  # Before ampacity_scale.
    winding: IndexArray  # From 1; 0 if the element is not a transformer.
    is_default: BoolArray  # The model states no rating, so max_amps is the engine's default.
    is_coil: BoolArray  # Not a terminal's current, but that inside a delta winding or of a line's Kron-reduced neutral.


@dataclass(frozen=True, slots=True)
class AdmittanceElements:
    """Transformers, capacitors, and the lines and reactors that do not fit ``Lines``, at the imported settings.

    The currents into an element are ``admittance @ v[node]``. Its nodes are distinct and never ``GROUND``.
    """

    name: NameArray  # b"transformer.reg1"
    offset: IndexArray
    node: IndexArray
    admittance: ComplexArray
    rated: RatedCurrents


@dataclass(frozen=True, slots=True)
class Connections:
    """What conducts within admittance elements, which their matrices do not tell from stray admittances.

    A vertex is a node, ``GROUND``, or below that a point within an element, such as the end of an open conductor.
    """

    conductor: IndexArray  # [conductor, 2]: the vertices of each line conductor, reactor, capacitor or Rneut.
    conductor_element: IndexArray
    coil: IndexArray  # [coil, 2], sorted by element, winding and phase.
    coil_element: IndexArray
    primary_distance: IndexArray  # A coil's index less that of the coil of winding 1 on the same core.
    rated_kv: FloatArray
    rated_kva: FloatArray


@dataclass(frozen=True, slots=True)
class Loads:
    """OpenDSS loads. A load's ports share its nominal power equally."""

    name: NameArray  # b"load.671"
    offset: IndexArray
    port: IndexArray  # [port, 2]
    model: IndexArray  # 1 to 8
    rated_voltage_pu: FloatArray  # The port voltage at which the load's own per-unit voltage is 1.
    vlow_pu: FloatArray  # The three edges are in the load's own per-unit voltage.
    vmin_pu: FloatArray
    vmax_pu: FloatArray
    # [load, 7]. Model 4: CVRwatts, CVRvars, then zeros. Model 8: ZIPV. Models 6 and 7: the relative change of Q
    # below vlow_pu (only there does LoadMult apply to their Q), then zeros. Other models: zeros.
    parameters: FloatArray
    is_open: BoolArray  # An open load draws nothing, whatever the forecast.
    # Each load's port count over its phase count, because a de-energised phase has no port. None if all are 1.
    energised_fraction: FloatArray | None = None

    def get_energised_fraction(self) -> FloatArray | float:
        return 1.0 if self.energised_fraction is None else self.energised_fraction


@dataclass(frozen=True, slots=True)
class Ders:
    """Controllable constant-power injections. A DER's ports share its power equally, unless it is balanced."""

    name: NameArray  # b"pvsystem.pv3"
    offset: IndexArray
    port: IndexArray  # [port, 2]
    kind: IndexArray  # DerKind
    rating_kva: FloatArray  # Radius of the apparent-power circle; infinite for a generator without kVA.
    q_min_kvar: FloatArray  # The widest limits; FeederConditions has those of an interval.
    q_max_kvar: FloatArray
    # PV: the panel's DC power. Generator: kW x GenMult. Storage: kWrated. A forecast's scale multiplies this.
    nominal_kw: FloatArray
    p_cap_kw: FloatArray  # The least of kVA and %Pmpp or %kWRated; zero without fuel, and at an open terminal.
    # Storage only; zero energy and unit efficiency for the other kinds.
    capacity_kwh: FloatArray
    stored_kwh: FloatArray  # Also the fuel above the reserve of a generator with UseFuel.
    reserve_kwh: FloatArray
    charge_efficiency: FloatArray
    discharge_efficiency: FloatArray
    rules: DerRules
    is_balanced: BoolArray  # The currents of its three ports are of positive sequence only.


@dataclass(frozen=True, slots=True)
class VoltageLimits:
    """The ports whose voltage magnitude, divided by ``nominal_pu``, is limited."""

    port: IndexArray  # [limit, 2]
    nominal_pu: FloatArray  # 1 from phase to neutral, sqrt(3) line to line, 2 across a centre-tapped winding.


@dataclass(frozen=True, slots=True)
class Regulator:
    """A transformer under a RegControl. Its setting is the tap ratio of ``winding``."""

    element_index: int  # In AdmittanceElements.
    tap: float  # As imported.
    tap_min: float
    tap_max: float
    tap_step: float  # Whole positions are tap_min + k * tap_step.
    winding_port: IndexArray  # [phase, 2]: the terminals of winding 2.
    admittance_terms: ComplexArray  # [3, node, node]: the admittance is the sum of terms[k] / tap ** k.
    rated_terms: ComplexArray  # [3, rated current, node]: the same for the element's rows of RatedCurrents.admittance.
    is_locked: bool = False  # Never optimized: MaxTapChange is 0, or ``winding`` is not 2.
    # (winding, imported tap) of each other winding that a RegControl moves. None in a model before version 3.
    other_taps: tuple[tuple[int, float], ...] | None = None
    winding: int = 2  # Or, if no RegControl moves that, the first that one moves. Always 2 in a model before version 6.


@dataclass(frozen=True, slots=True)
class SwitchedCapacitor:
    """A capacitor under a CapControl. Its setting is the count of closed steps."""

    element_index: int  # In AdmittanceElements; present even when every step is open.
    closed_step_count: int  # As imported.
    admittance_by_setting: ComplexArray  # [step count + 1, node, node]. An isolated bank has only the setting 0.
    dead_time_seconds: float = 0.0  # It is held in any case with a shorter interval.


@dataclass(frozen=True, slots=True)
class SwitchState:
    """The imported state of a terminal that a fuse, recloser, relay or SwtControl operates."""

    element: str
    terminal: int  # From 1, as are the phases.
    open_phases: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class Circuit:
    """Arrays of device settings list the regulators first, then the capacitors."""

    nodes: Nodes
    source: Source
    lines: Lines
    elements: AdmittanceElements
    loads: Loads
    ders: Ders
    voltage_limits: VoltageLimits
    regulators: tuple[Regulator, ...]
    capacitors: tuple[SwitchedCapacitor, ...]
    ends_in_snapshot_mode: bool = True  # False if the model's files leave the engine in another solution mode.
    # For each port of the loads and then the DERs: its floating neutral, or -1. A neutral with only impedance loads
    # does not count. None if there is none, and in a model before version 4.
    floating_neutral_index: IndexArray | None = None
    # The remaining fields serve only the export of a result.
    # (element, winding, imported tap) of each AutoTrans under a RegControl, and of each transformer under a disabled
    # one. None in a model before version 4.
    autotrans_taps: tuple[tuple[str, int, float], ...] | None = None
    switch_states: tuple[SwitchState, ...] = ()  # Only if solving the model's files may not reproduce them.
    spellings: dict[str, bytes] = field(default_factory=dict)  # Of the names that the model does not spell in UTF-8.
    source_angle_deg: float = 0.0
    singular_capacitor_names: tuple[str, ...] = ()  # Ungrounded banks that the model solves without a closed step.
    held_capacitor_states: tuple[tuple[str, tuple[int, ...]], ...] = ()  # Of each under a disabled CapControl.
    # The model has a fuse, recloser or relay, and the import let none trip. False in a model before version 5.
    disables_protection: bool = False


def compute_base_ratios(circuit: Circuit) -> FloatArray:
    """Return each line's base voltage at its to end over that at its from end: 1 unless the model's bases differ."""
    base_kv, lines = circuit.nodes.base_kv, circuit.lines
    first_conductor = lines.offset[:-1]
    return base_kv.take(lines.to_node.take(first_conductor)) / base_kv.take(lines.from_node.take(first_conductor))
