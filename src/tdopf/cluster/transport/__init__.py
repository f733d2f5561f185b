"""Remote procedure calls over multiplexed mutual-TLS connections."""
