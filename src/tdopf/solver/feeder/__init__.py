"""The barrier subproblem of one feeder."""
