"""The release check. It shares no equation code with the solver."""
