"""From a solution to a verified result: the pipeline that local solves and the cluster share."""
