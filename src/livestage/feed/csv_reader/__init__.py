"""Reads CSV input: sources of bytes, then records, then typed tables."""
