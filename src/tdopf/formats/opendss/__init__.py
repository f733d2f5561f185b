"""OpenDSS models: screening, compilation by the engine, conversion to arrays, and export."""
