"""Runs scenario files on a local cluster: event injection, figures and reports."""
