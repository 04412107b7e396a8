"""The livestage command."""
