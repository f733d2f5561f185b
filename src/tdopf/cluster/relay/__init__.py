"""The relay role: fans a round out to the workers of one machine."""
