"""The source that reads a file, a directory or a pipe."""
