"""On-disk formats: checkpoints, step records, snapshots and the coordinators' log."""
