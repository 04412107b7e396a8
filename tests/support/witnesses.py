"""Waits for the witnesses and problem reports of a running cluster."""

from livestage.client.histories import collect_summaries
from livestage.storage.files import LocalFileSystem
from livestage.storage.witness_file import read_witness


def wait_for_witnesses(cluster, names, head):
    disks = [LocalFileSystem(cluster.get_data_directory(name)) for name in names]
    cluster.wait_until(lambda: all(read_witness(disk).head == head for disk in disks))


def wait_for_problem(cluster, text, expected_count):
    def count_reports():
        return sum(text in (summary.problem or "") for summary in collect_summaries(cluster.client))

    cluster.wait_until(lambda: count_reports() == expected_count, description=text)
