"""Every coordinator's copy of the commit log and of the pending batches, with replication and repair."""
