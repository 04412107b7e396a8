"""The model interface, stage execution, state capture and the numerics profile."""
