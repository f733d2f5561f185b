"""Arrays and names of grids, feeders and solutions. No input or output."""
