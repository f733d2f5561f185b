"""The one definition of a case: its forecast with every limit. Solves, checks, screenings and exports all use it."""

from dataclasses import replace
from functools import partial

from tdopf.formats.forecast.initial_state import InitialState, resolve_initial_state
from tdopf.model.element_index import GridIndex
from tdopf.model.forecast import Forecast, apply_energy_limits
from tdopf.model.grid import GridHeader
from tdopf.model.ramps import remove_ramp_limits
from tdopf.model.unbalanced_islands import apply_shutdowns, select_shutdowns
from tdopf.results.island_solve import is_island_infeasible


def resolve_case_forecast(header: GridHeader, forecast: Forecast, state: InitialState | None) -> Forecast:
    """Apply ``state`` and the batteries' energy to ``forecast``, and de-energise the islands that cannot balance."""

    def apply_limits(state: InitialState | None) -> Forecast:
        return apply_energy_limits(state.apply_to_forecast(forecast, header) if state else forecast)

    limited = own = apply_limits(state)
    if state and state.plan and forecast.transmission.buses.is_reference.sum() > 1:
        own = apply_limits(replace(state, plan=None))  # A plan's ranges are no reason to de-energise an island.
    policy = header.settings.shortage
    bus_numbers = state.infeasible_bus_numbers if state else ()
    shutdowns = select_shutdowns(own, header, partial(is_island_infeasible, policy), bus_numbers) if policy else None
    return apply_shutdowns(limited, header, shutdowns)


def resolve_result_forecast(index: GridIndex, forecast: Forecast, initial_state: bytes | None) -> Forecast:
    """Return the conditions under which a result applies: its case without its plan and its limits on changes."""
    state = None
    if initial_state is not None:
        state = resolve_initial_state(index, initial_state)
        origins = state.battery_origins  # An earlier release has published results with uncertain ones.
        state = replace(state, plan=None, battery_origins=origins._replace(is_uncertain=origins.is_uncertain & False))
    forecast = resolve_case_forecast(index.header, forecast, state)
    return replace(forecast, transmission=remove_ramp_limits(forecast), generators_without_ramps=None)
