"""Compares migration strategies, pacing, source counts and holder counts on real processes."""
