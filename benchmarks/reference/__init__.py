"""Runs the reference job on separate machines, through a reclaim and a return."""
