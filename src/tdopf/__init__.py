"""Optimal power flow for a transmission network with unbalanced distribution feeders."""
