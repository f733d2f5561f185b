"""What the solver returns, before it is encoded, verified and published."""

from dataclasses import dataclass

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.model.prices import FeederPrices, TransmissionPrices
from tdopf.model.security import SecurityRows


@dataclass(frozen=True, slots=True)
class FeederSolution:
    voltage_pu: ComplexArray  # Per node, relative to phase 1 of the ideal source.
    der_p_kw: FloatArray
    der_q_kvar: FloatArray
    device_setting: FloatArray
    device_is_held: BoolArray | None = None  # By the solver, although the case asks to optimize it. None: no device is.
    prices: FeederPrices | None = None
    shed_fraction: float = 0.0  # From 0 to 1. Of the nominal P and Q of every load that consumes P.


@dataclass(frozen=True, slots=True)
class TransmissionSolution:
    """One entry per row of the network, zero where out of service, and one boundary entry per feeder."""

    voltage_pu: FloatArray
    angle_deg: FloatArray
    price_per_mwh: FloatArray  # NaN where the optimum does not determine it.
    generator_p_mw: FloatArray
    generator_q_mvar: FloatArray
    boundary_p_mw: FloatArray  # The master's value of each feeder's draw.
    boundary_q_mvar: FloatArray
    # [line, (MW taken at the from bus, MW delivered to the to bus, Mvar injected at each)], if there are DC lines.
    dc_line_power: FloatArray | None = None
    prices: TransmissionPrices | None = None
    # Per bus, the MW + j Mvar of its own load that are shed: a fraction of ``compute_sheddable_load``, and exactly 0
    # where the slack is inactive. None if no bus sheds load.
    shed_mva: ComplexArray | None = None
    security_rows: SecurityRows | None = None
    reserve_mw: FloatArray | None = None  # Each generator's award, if the network has reserve zones.


@dataclass(frozen=True, slots=True)
class SolveStatistics:
    objective: float  # $/h, of generators and DERs, with their secondary costs but without any penalty.
    master_iterations: int
    gather_rounds: int
    final_barrier: float
    kkt_residual: float  # The mean scaled stationarity or complementarity residual; at most 1e-6 when converged.
    warm_started: bool
    max_kkt_residual: float = 0.0  # The largest such residual of any feeder or master variable; at most 1e-4.
    solve_path: tuple[str, ...] = ()  # "stage:outcome:iterations" of each stage of the solve.
    is_cut_short: bool = False  # The search budget has omitted or interrupted a search for a cheaper solution.
