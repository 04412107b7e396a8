"""Pipeline-parallel PyTorch training that continues while servers leave, return and fail."""
