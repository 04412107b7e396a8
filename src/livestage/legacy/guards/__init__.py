"""The parts of the earlier guards that affected a step's payloads or state."""
