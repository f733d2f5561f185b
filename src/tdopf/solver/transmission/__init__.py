"""The master problem: interior-point AC optimal power flow on the compact KKT system."""
