"""Runs a scenario's job on separate machines, and checks it with the history checker."""
