"""Completes a schema from a sample of the source."""
