"""Runs the `livestage` command as `python -m livestage`."""

from livestage.cli.main import main

main()
