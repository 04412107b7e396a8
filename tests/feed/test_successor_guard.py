"""A job from a weights file without an export's metadata may be a successor, or a second fine-tuning run."""

import contextlib
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from livestage.cli.feed import PRODUCER_SUFFIXES, check_resubmission
from livestage.protocol.errors import InvalidInputError


def is_feed_accepted(
    state_directory,
    predecessor_ids,
    last_sequence,
    name="feed-a.sqlite",
    export_step=msgspec.UNSET,
    is_producer_stated=False,
):
    (state_directory / "old").mkdir()
    (state_directory / "old" / name).touch()
    client = mock.Mock()
    client.get_last_sequence.return_value = last_sequence
    client.get_predecessor_job_ids.return_value = predecessor_ids
    client.get_predecessor_sequences.return_value = [10] * len(predecessor_ids)
    manifest = SimpleNamespace(
        job_id="new",
        config=SimpleNamespace(initial_snapshot="resized.safetensors"),
        initial_snapshot_digests=msgspec.UNSET,
        initial_snapshot_step=export_step,
    )
    with contextlib.suppress(InvalidInputError):
        check_resubmission(client, manifest, state_directory, "feed-a", is_producer_stated)
        return True
    return False


@pytest.mark.parametrize("last_sequence", [8, 10])
def test_feed_waits_for_the_end_of_log_resubmit(tmp_path, last_sequence):
    assert is_feed_accepted(tmp_path, ["old"], last_sequence) == (last_sequence == 10)


@pytest.mark.parametrize("suffix", PRODUCER_SUFFIXES)
def test_successor_from_weights_without_metadata_refuses_the_old_producer(tmp_path, suffix):
    assert not is_feed_accepted(tmp_path, [], 0, f"feed-a{suffix}")


def test_job_from_weights_without_metadata_accepts_a_producer_that_no_other_job_had(tmp_path):
    assert is_feed_accepted(tmp_path, [], 0, "feed-b.sqlite")


@pytest.mark.parametrize("is_stated", [False, True])
def test_successor_from_a_weights_only_export_needs_a_stated_producer_without_its_state(tmp_path, is_stated):
    assert is_feed_accepted(tmp_path, [], 0, "feed-b.sqlite", 42, is_stated) == is_stated
