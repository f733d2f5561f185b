"""N-1 screening of a grid's latest result, on the workers."""
