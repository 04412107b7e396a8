"""Runs model code so that it gives the same result on every holder, or refuses it."""
