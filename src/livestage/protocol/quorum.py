"""The number of servers on which every promise rests."""

QUORUM_SIZE = 2
"""A step commits once this many holders of each stage have stored the same result."""
