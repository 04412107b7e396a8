"""Collects the traces of all workers, and explains the duration of a step."""
