"""The tdopf command."""
