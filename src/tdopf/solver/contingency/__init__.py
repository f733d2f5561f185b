"""N-1 screening: an AC power flow for the outage of each branch and generator."""
