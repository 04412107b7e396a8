"""How earlier revisions created optimizers, wrote images and continued each other's state."""
