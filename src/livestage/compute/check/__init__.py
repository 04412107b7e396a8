"""Trials of a job's model on its example batch, before a fleet runs it."""
