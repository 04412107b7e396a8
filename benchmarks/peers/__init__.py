"""Comparisons with other training systems. docs/performance.md has the commands and the figures."""
