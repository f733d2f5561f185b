"""A forecast with an encoded initial state."""

from tdopf.formats.forecast.initial_state import resolve_initial_state


def apply_initial_state(forecast, index, initial_state):
    return resolve_initial_state(index, initial_state).apply_to_forecast(forecast, index.header)
