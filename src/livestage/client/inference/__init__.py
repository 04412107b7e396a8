"""Forward passes of one committed step on the fleet. See journal/fleet-inference.md."""
