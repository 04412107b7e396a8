"""A deterministic simulator for the production protocol code. See docs/testing.md."""
