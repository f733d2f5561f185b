"""The elements that the RAW and CGMES readers produce, and their conversion to a transmission network."""
