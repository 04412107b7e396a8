"""Shows where the machines of a run of `benchmarks.reference` spent their time."""
