"""Runs a scenario's job on separate machines, and judges it with the history checker."""
