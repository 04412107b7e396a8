"""CSV input and exactly-once submission, for any model."""
