"""What the runbook's operator does between two steps of a renewal."""

import shutil


def copy_credentials(source_directory, target_directory):
    """Overwrite one file at a time and in place, as `scp` does."""
    for path in (*source_directory.glob("*.crt"), *source_directory.glob("*.key")):
        shutil.copyfile(path, target_directory / path.name)
