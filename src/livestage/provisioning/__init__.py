"""The certificates and configuration files that `livestage init` writes."""
