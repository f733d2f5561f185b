"""A combined grid: the transmission network, its feeders and the operator's settings."""

from dataclasses import dataclass, replace

from tdopf.model.arrays import BoolArray, FloatArray, NameArray
from tdopf.model.circuit import AdmittanceElements, Circuit, Connections, Lines, Nodes, VoltageLimits
from tdopf.model.control_costs import ControlCosts
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.security import SecurityPolicy
from tdopf.model.shortage import ShortagePolicy
from tdopf.model.transmission import TransmissionNetwork

MIN_VOLTAGE_CHANGE_PU = 1e-4  # A hundred times the tolerance of the release check.
DER_BOUND_FIELDS = ("der_p_min_kw", "der_p_max_kw", "der_q_min_kvar", "der_q_max_kvar")


@dataclass(frozen=True, slots=True)
class FeederConditions:
    """Everything about a feeder that can differ from one interval to the next."""

    load_kw: FloatArray  # Nominal power of each load's energised phases, loadmult included.
    load_kvar: FloatArray
    der_nominal_kw: FloatArray  # This interval's Ders.nominal_kw and Ders.stored_kwh, from which the bounds follow.
    der_stored_kwh: FloatArray
    der_p_min_kw: FloatArray  # Delivered power; negative when charging.
    der_p_max_kw: FloatArray
    der_q_min_kvar: FloatArray
    der_q_max_kvar: FloatArray
    der_cost_per_mwh: FloatArray
    der_cost_per_mw2h: FloatArray
    voltage_min_pu: float
    voltage_max_pu: float
    ampacity_scale: float
    device_setting: FloatArray  # The present settings.
    # The whole settings that bound this interval's move. Both equal device_setting for a device that is not optimized.
    device_setting_min: FloatArray
    device_setting_max: FloatArray
    # [(minimum, maximum), port of Circuit.voltage_limits]. NaN stands for voltage_min_pu or voltage_max_pu.
    port_voltage_limits_pu: FloatArray | None = None
    voltage_margin_pu: float = 0.0  # By how much every voltage must stay inside its limits.
    rating_scale: FloatArray | None = None  # Per rating index of model.ratings; it multiplies ampacity_scale.
    in_service: bool = True
    is_islanded: bool = (
        False  # It is out of service because it has no supply or no operating point, so all its load is shed.
    )
    # The secondary costs, which only a case's conditions have.
    der_secondary_costs: ControlCosts | None = None
    device_operation_cost: float = 0.0  # $/h per tap or capacitor step.
    der_discharge_premium_per_mwh: FloatArray | None = None  # It adds to der_cost_per_mwh above 0 MW.
    der_min_stored_kwh: FloatArray | None = None  # It replaces Ders.reserve_kwh, and is at least that.
    # Per device, the setting to which a fixed capacitor returns after its in_service row; NaN for the others.
    device_resume_setting: FloatArray | None = None

    def shed_load(self, fraction: float) -> "FeederConditions":
        """Return the conditions with the loads that are served at ``FeederSolution.shed_fraction``."""
        if not fraction:
            return self
        served = 1 - fraction * (self.load_kw > 0)
        return replace(self, load_kw=served * self.load_kw, load_kvar=served * self.load_kvar)


@dataclass(frozen=True, slots=True)
class DormantPart:
    """What closing all open lines and capacitors adds to a circuit, whose numbering it continues. See switching.py."""

    nodes: Nodes
    lines: Lines
    elements: AdmittanceElements
    voltage_limits: VoltageLimits  # From version 6, they only mark the phases, and give each bus its voltage levels.
    first_element: int  # The circuit's elements from this index on stand for parked devices.
    conditions: FeederConditions  # Of the whole feeder.
    unparked_circuit: Circuit | None  # The whole feeder's loads, DERs and devices, if the circuit has parked ones.
    stub_count: int = 0  # The first of ``elements`` are lines that are open at their other end.


@dataclass(frozen=True, slots=True)
class Switching:
    closing_commands: dict[str, tuple[str, ...]]  # For each line and uncontrolled capacitor that is open in the model.
    closing_problems: dict[str, str]  # For each that a forecast cannot close.
    dormant: DormantPart | None = None
    connections: Connections | None = None  # Of the whole feeder's elements. None in a model before version 6.
    stub_names: tuple[str, ...] = ()  # The open elements that keep an admittance, such as a cable with one closed end.
    # The lines that carry only a neutral in the model's own circuit. The dormant part has them with all conductors.
    bridge_names: tuple[str, ...] = ()


@dataclass(frozen=True, slots=True)
class Topology:
    """How a feeder's circuit differs from the whole one."""

    identifier: int  # A checksum of the switch states; 0 for the model's own.
    is_parked_load: BoolArray
    is_parked_der: BoolArray
    closed_names: tuple[str, ...]  # Those that are open in the model.
    absent_names: NameArray  # The branches that are open or de-energised.
    dead_node_names: tuple[str, ...] = ()  # The de-energised conductors of the lines that still carry a neutral.


@dataclass(frozen=True, slots=True)
class Feeder:
    name: str  # Lower case.
    bus_number: int
    source_ratio: float
    circuit: Circuit
    conditions: FeederConditions  # The grid's own values, which apply without a forecast.
    switching: Switching | None = None  # None in a model before version 5.
    topology: Topology | None = None  # Set if the circuit is switched, or has parked elements.


@dataclass(frozen=True, slots=True)
class GridSettings:
    optimize_discrete_controls: bool = False
    max_tap_moves: int = 4  # Positions per interval.
    max_capacitor_moves: int = 1  # Steps per interval.
    # Per generator row, in MW per interval, infinite if unlimited. None disables ramp limits.
    generator_ramp_mw: FloatArray | None = None
    secondary_cost_scale: float = 0.0  # A model of format version 1 has none. The default of grid.toml is 1.
    emergency_limits: EmergencyLimits | None = None  # If set, a case is degraded instead of infeasible.
    shortage: ShortagePolicy | None = None  # If set, load is shed instead.
    security: SecurityPolicy | None = None  # If set, the dispatch is constrained by its outages.
    max_voltage_change_pu: float | None = None  # Of each transmission bus, per interval.


@dataclass(frozen=True, slots=True)
class ModelNames:
    """Per row of one class, as the transmission model spells them. They may be empty or repeated."""

    names: tuple[str, ...]
    identifiers: tuple[str, ...] = ()  # Only in a RAW or CGMES model. One stands in for an empty name.


@dataclass(frozen=True, slots=True)
class GridHeader:
    """The part of a grid that the master needs: everything but the feeders' circuits."""

    name: str
    settings: GridSettings
    transmission: TransmissionNetwork
    feeder_names: tuple[str, ...]
    feeder_bus_numbers: tuple[int, ...]
    # Per row of the case, or none. An empty name identifies nothing.
    generator_names: tuple[str, ...] = ()
    branch_names: tuple[str, ...] = ()
    # Likewise, the free-text names of a RAW or CGMES model, whose identifiers are in the two fields above.
    generator_labels: tuple[str, ...] = ()
    branch_labels: tuple[str, ...] = ()
    # The ascending numbers in bus_numbers of each bus that has several. The network has only the first.
    joined_bus_numbers: tuple[tuple[int, ...], ...] = ()
    open_bay_elements: tuple[str, ...] = ()  # Each gen.ROW and branch.ROW that open switches separate from its bus.
    movable_position_elements: tuple[str, ...] = ()  # Those whose position at their bus depends on the switching state.
    # Both are None in a model before version 5.
    model_names: dict[str, ModelNames] | None = None  # For those of bus, gen, branch and dcline that have any.
    is_transformer: BoolArray | None = None  # Per branch of a RAW or CGMES model.


@dataclass(frozen=True, slots=True)
class Grid:
    header: GridHeader
    feeders: tuple[Feeder, ...]  # In the order of header.feeder_names.
