"""The runs' processes cannot import functions from this module, so `comparison` defines them."""

from benchmarks.learning.comparison import compare_variants, parse_arguments

if __name__ == "__main__":
    compare_variants(parse_arguments())
