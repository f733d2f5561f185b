"""The security tables of a result and their summary, from the verifier's own values."""

from dataclasses import dataclass, fields
from typing import Any, Self

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray, NameArray, encode_names
from tdopf.model.contingency import OutageStatus
from tdopf.model.result import Columns, Tables, select_rows
from tdopf.model.result_tables import SECURITY_LIMITS, SECURITY_OUTAGES, SECURITY_VIOLATIONS
from tdopf.model.security import (
    OVERLOAD_THRESHOLD,
    SHORTAGE_THRESHOLD_MW,
    VOLTAGE_THRESHOLD_PU,
    SecurityPolicy,
    compute_margin_price,
)
from tdopf.model.security_status import SecurityStatus
from tdopf.model.transmission import Generators, TransmissionNetwork
from tdopf.verification.findings import TOLERANCE_PU
from tdopf.verification.outages.equations import FLOW, MARGIN, VOLTAGE_MAX, VOLTAGE_MIN
from tdopf.verification.outages.states import StateFindings

# By the kind of limit.
LIMIT_NAMES = encode_names(
    ["apparent_power_max", "voltage_min", "voltage_max", "p_min", "p_max", "stability_margin_min"]
)
UNIT_NAMES = encode_names(["MVA", "pu", "pu", "MW", "MW", "MVA"])
_SIGNS = np.array([1, -1, 1, -1, 1, -1])
_THRESHOLDS = np.array([OVERLOAD_THRESHOLD, *[VOLTAGE_THRESHOLD_PU] * 2, *[SHORTAGE_THRESHOLD_MW] * 2, 0.0])

# As fractions of the policy's price: a row with a lower multiplier does not bind, and a limit whose rows' multipliers
# have a higher sum is exceeded at that price.
_BINDING_FRACTION, _PRICED_FRACTION = 1e-4, 0.99
_INDEX_BITS, _KIND_BITS = 28, 3
_STATUS_NAMES = encode_names([OutageStatus.NOT_CONVERGED, OutageStatus.ISLANDING, OutageStatus.SOLVED])


def encode_keys(outage: IntegerArray, kind: IntegerArray | int, index: IntegerArray) -> IntegerArray:
    """Return one number for each limit after an outage. ``index`` is that of a branch, a bus or an island."""
    return (((outage.astype(np.int64) << _KIND_BITS) + kind) << _INDEX_BITS) + index


@dataclass(frozen=True, slots=True)
class LimitRows:
    key: IntegerArray
    value: FloatArray
    bound: FloatArray
    base_value: FloatArray

    @classmethod
    def from_states(cls, states: StateFindings) -> Self:
        kind, index = states.limits[:, :2].T.astype(np.int64)
        return cls(encode_keys(states.limit_outage, kind, index), *states.limits[:, 2:].T)

    @property
    def outage(self) -> IntegerArray:
        return self.key >> (_INDEX_BITS + _KIND_BITS)

    @property
    def limit(self) -> IntegerArray:
        """The key without its outage."""
        return self.key % (1 << (_INDEX_BITS + _KIND_BITS))

    @property
    def kind(self) -> IntegerArray:
        return self.limit >> _INDEX_BITS

    @property
    def index(self) -> IntegerArray:
        return self.key % (1 << _INDEX_BITS)

    @property
    def excess(self) -> FloatArray:
        return _SIGNS[self.kind] * (self.value - self.bound)

    @property
    def threshold(self) -> FloatArray:
        return _THRESHOLDS[self.kind] * np.where(self.kind == FLOW, self.bound, 1.0)

    def select_rows(self, rows: IntegerArray | BoolArray) -> Self:
        return type(self)(*(getattr(self, field.name)[rows] for field in fields(self)))

    def find_rows(self, keys: IntegerArray) -> Self:
        """Return the rows of ``keys``, with NaN where there is none."""
        rows = _find_indices(self.key, keys)
        return type(self)(keys, *(np.append(each, np.nan)[rows] for each in (self.value, self.bound, self.base_value)))


def _find_indices(keys: IntegerArray, expected_keys: IntegerArray) -> IntegerArray:
    """Return the index in ``keys`` of each of ``expected_keys``, or -1."""
    order = np.append(np.argsort(keys), -1)
    rows = order[np.searchsorted(keys, expected_keys, sorter=order[:-1])]
    return np.where(np.append(keys, -1)[rows] == expected_keys, rows, -1)


@dataclass(frozen=True, slots=True)
class SecurityReport:
    outage: IntegerArray  # Ascending.
    is_solved: BoolArray
    losses: FloatArray  # As in StateFindings.
    violations: LimitRows
    binding: (
        LimitRows  # Their values are NaN if the outage has no power flow, or de-energises the element, and in a margin.
    )
    binding_price: FloatArray
    has_reactive_reserve: bool


def get_excess_prices(policy: SecurityPolicy, kind: IntegerArray) -> FloatArray:
    """Return the $/h per unit of an excess of each ``kind``. A lack of generation has no price."""
    voltage_prices = [policy.voltage_price_per_pu_h] * 2
    return np.array([policy.overload_price_per_mvah, *voltage_prices, 0.0, 0.0, compute_margin_price(policy)])[kind]


def select_binding_rows(
    policy: SecurityPolicy, keys: IntegerArray, price: FloatArray
) -> tuple[IntegerArray, FloatArray]:
    """Sum the prices of equal ``keys``, which are the two ends of a branch, and omit the rows that do not bind."""
    keys, rows = np.unique(keys, return_inverse=True)
    price, kind = np.bincount(rows, price, len(keys)).astype(float), (keys >> _INDEX_BITS) % (1 << _KIND_BITS)
    is_binding = price >= _BINDING_FRACTION * get_excess_prices(policy, kind)
    return keys[is_binding], price[is_binding]


def find_priced_excesses(policy: SecurityPolicy, binding: LimitRows, price: FloatArray, rows: LimitRows) -> BoolArray:
    """Return whether the master has paid the policy's price for each excess of ``rows``, within its threshold.

    It pays for the largest excess among a limit's binding rows, if their multipliers add up to that price.
    """
    limits, group = np.unique(binding.limit, return_inverse=True)
    total_price, paid_excess = np.bincount(group, price, len(limits) + 1), np.full(len(limits) + 1, -np.inf)
    np.fmax.at(paid_excess, group, binding.excess)
    group = _find_indices(limits, rows.limit)
    is_at_price = total_price[group] >= _PRICED_FRACTION * get_excess_prices(policy, rows.kind)
    return is_at_price & (rows.excess <= paid_excess[group] + rows.threshold)


def select_violations(
    policy: SecurityPolicy, base_mva: float, binding: LimitRows, price: FloatArray, rows: LimitRows
) -> LimitRows:
    """Return those of ``rows`` that are beyond their threshold, and the smaller excesses that bind at their price."""
    is_exceeded = rows.excess > TOLERANCE_PU * np.where(rows.kind == FLOW, base_mva, 1.0)
    is_paid = is_exceeded & np.isin(rows.key, binding.key) & find_priced_excesses(policy, binding, price, rows)
    return rows.select_rows(is_paid | (rows.excess > rows.threshold))


def name_outages(network: TransmissionNetwork, outage: IntegerArray) -> NameArray:
    branch_count = len(network.branches.in_service)
    is_branch = outage < branch_count
    return np.char.add(np.where(is_branch, b"branch.", b"gen."), (outage + 1 - branch_count * ~is_branch).astype("S9"))


def name_elements(network: TransmissionNetwork, rows: LimitRows) -> NameArray:
    is_bus = np.isin(rows.kind, (VOLTAGE_MIN, VOLTAGE_MAX, MARGIN))
    number = np.where(is_bus, network.buses.number[rows.index * is_bus], rows.index + 1).astype("S20")
    return np.where(is_bus | (rows.kind == FLOW), np.char.add(np.where(is_bus, b"bus.", b"branch."), number), b"gen.*")


def build_security_tables(network: TransmissionNetwork, policy: SecurityPolicy, report: SecurityReport) -> Tables:
    violations, (bus_count, load_mw, generation_mw) = report.violations, report.losses.T
    status = report.is_solved * np.where(bus_count > 0, 1, 2)
    outages = {
        "outage": name_outages(network, report.outage),
        "status": _STATUS_NAMES[status],
        "lost_bus_count": bus_count.astype(np.int64),
        "lost_load_mw": load_mw,
        "lost_generation_mw": generation_mw,
        "violation_count": np.bincount(np.searchsorted(report.outage, violations.outage), minlength=len(status)),
    }
    is_priced = find_priced_excesses(policy, report.binding, report.binding_price, violations)
    relative_price = report.binding_price / get_excess_prices(policy, report.binding.kind)
    return {
        SECURITY_OUTAGES.name: select_rows(outages, np.lexsort((-load_mw, status))),
        SECURITY_VIOLATIONS.name: select_rows(
            _build_limit_columns(network, violations) | {"is_priced": is_priced},
            np.lexsort((violations.key, -violations.excess / violations.threshold, is_priced)),
        ),
        SECURITY_LIMITS.name: select_rows(
            _build_limit_columns(network, report.binding) | {"shadow_price": report.binding_price},
            np.lexsort((report.binding.key, -relative_price)),
        ),
    }


def _build_limit_columns(network: TransmissionNetwork, rows: LimitRows) -> Columns:
    return {
        "outage": name_outages(network, rows.outage),
        "element": name_elements(network, rows),
        "limit": LIMIT_NAMES[rows.kind],
        "value": rows.value,
        "bound": rows.bound,
        "unit": UNIT_NAMES[rows.kind],
        "base_value": rows.base_value,
    }


@dataclass(frozen=True, slots=True)
class SecuritySummary:
    status: SecurityStatus
    details: dict[str, Any]  # ``security_details`` of summary.json.


def summarize_security(
    network: TransmissionNetwork, policy: SecurityPolicy, report: SecurityReport, generator_q_mvar: FloatArray
) -> SecuritySummary:
    violations, binding = report.violations, report.binding
    unpriced_count = int(np.count_nonzero(~find_priced_excesses(policy, binding, report.binding_price, violations)))
    limits, group = np.unique(violations.limit, return_inverse=True)
    penalties = np.zeros(len(limits))
    np.maximum.at(penalties, group, get_excess_prices(policy, violations.kind) * violations.excess)
    is_blackout = report.is_solved & (2 * report.losses[:, 0] > network.buses.in_service.sum())
    reserve_cost = _compute_reactive_reserve_cost(network.generators, policy, generator_q_mvar)
    details = {
        "outage_count": len(report.outage),
        "unsolved_count": int(np.count_nonzero(~report.is_solved)),
        "islanding_count": int(np.count_nonzero(report.losses[report.is_solved, 0])),
        "blackout_count": int(is_blackout.sum()),
        "violating_count": len(np.unique(violations.outage)),
        "violation_count": len(violations.key),
        "unpriced_count": unpriced_count,
        "binding_outage_count": len(np.unique(binding.outage)),
        "penalty_cost": float(penalties.sum()),
        "has_reactive_reserve": report.has_reactive_reserve,
        "reactive_reserve_cost": reserve_cost if report.has_reactive_reserve else 0.0,
    }
    if unpriced_count or details["unsolved_count"] or details["blackout_count"]:
        return SecuritySummary(SecurityStatus.UNRESOLVED, details)
    return SecuritySummary(SecurityStatus.OVERLOADED if len(violations.key) else SecurityStatus.SECURE, details)


def _compute_reactive_reserve_cost(generators: Generators, policy: SecurityPolicy, q_mvar: FloatArray) -> float:
    rows = generators.in_service & np.isfinite(generators.q_min_mvar) & np.isfinite(generators.q_max_mvar)
    if generators.q_per_p is not None:
        rows &= np.isnan(generators.q_per_p)
    lowest, highest = generators.q_min_mvar[rows], generators.q_max_mvar[rows]
    distance_mvar = np.minimum(highest - q_mvar[rows], q_mvar[rows] - lowest).clip(min=0)
    used_mvar = (policy.reactive_reserve_fraction * (highest - lowest) - distance_mvar).clip(min=0)
    return policy.reactive_reserve_price_per_mvarh * float(used_mvar.sum())
