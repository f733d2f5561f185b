"""Block types, factorizations and kernel compilation."""
