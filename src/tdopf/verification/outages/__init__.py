"""The release check of ``[security]``: the states after outages, and the report that follows from them."""
