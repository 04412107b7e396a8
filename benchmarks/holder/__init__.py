"""Times one holder's step, for the built-in block and for users' blocks."""
