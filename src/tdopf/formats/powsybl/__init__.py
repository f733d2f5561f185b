"""PSS/E RAW and CGMES transmission models, read by the optional library pypowsybl."""
