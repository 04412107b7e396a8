"""The built-in traffic forecaster and its CSV feed."""
