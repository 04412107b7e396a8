"""Framed connections over mutual TLS, and the asyncio implementation of the environment."""
