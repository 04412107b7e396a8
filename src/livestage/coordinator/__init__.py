"""Sequencer, committer, reconciler, metadata stores, HTTP API and dashboard."""
