"""A stage's state as immutable images, and the update from one image to the next."""
