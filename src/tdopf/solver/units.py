"""The scale of the solver's objective."""

# The scaled value of the reference price. Stationarity residuals are measured relative to it.
PRICE_SCALE = 100.0
