"""Repeats the committed steps of revisions before `compute_version` 3, and converts their oldest images.

This package is frozen: a change must keep every bit of the logs in tests/fixtures. It checks no model code,
since the digests in the log check each step. See journal/contract-upgrade.md.
"""
