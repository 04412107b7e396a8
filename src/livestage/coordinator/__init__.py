"""Sequencer, committer, planner, metadata stores, HTTP API and dashboard."""
