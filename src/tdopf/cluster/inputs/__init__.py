"""The decoded model and forecast of a case, which gateways and coordinators both need."""
