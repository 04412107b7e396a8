"""Comparisons with other training systems. docs/performance-steps.md has the commands and the figures."""
