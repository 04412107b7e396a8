"""Offline replay of a log, and recovery of lost stages."""
