"""What every node process has: its context, logging and entry point."""
