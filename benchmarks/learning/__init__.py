"""What each approximation costs in validation loss."""
