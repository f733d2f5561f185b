"""The scales that the solver's constants refer to."""

# Stationarity residuals are measured relative to this scaled price. It is a few times the reference price.
PRICE_SCALE = 100.0
# A classical interior-point step lowers a slack or a dual by at most this fraction of its value.
FRACTION_TO_BOUNDARY = 0.99
