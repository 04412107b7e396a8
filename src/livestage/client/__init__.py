"""The client of a running cluster. Imports no PyTorch."""
