"""What only the leader runs. `term.Leader` connects these parts for one term."""
