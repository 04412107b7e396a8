"""Holder and learner logic, and the process around them."""
