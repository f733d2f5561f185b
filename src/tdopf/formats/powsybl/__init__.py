"""CGMES models, which pypowsybl reads."""
