"""How coordinators agree on one history: the election, the copies of the store, and the witnesses."""
