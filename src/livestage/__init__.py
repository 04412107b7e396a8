"""Pipeline-parallel PyTorch training that continues while servers leave, return and fail."""

__version__ = "0.5.0"
