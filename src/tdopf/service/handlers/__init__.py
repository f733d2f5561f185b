"""The operations of the HTTP API, one module for each OpenAPI tag."""
