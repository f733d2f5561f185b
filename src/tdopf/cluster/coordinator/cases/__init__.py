"""The lifecycle of one case on its grid's leader."""
