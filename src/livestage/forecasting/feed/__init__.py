"""Turns CSV rows into batches, and submits each exactly once."""
