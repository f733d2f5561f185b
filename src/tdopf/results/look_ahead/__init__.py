"""Advisory intervals: from a forecast to a plan, and from the plan to the binding case."""
