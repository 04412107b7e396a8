"""`livestage feed` builds each batch with the job's current model, or stops."""

import contextlib
import itertools
import shutil
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from typer.testing import CliRunner

from livestage.cli import feed, feed_restart
from livestage.client.errors import UnavailableError
from livestage.compute.sources import MODEL_CODE_PROBE, compute_code_digest, describe_library
from livestage.protocol.batches import decode_batch, encode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import LegacyRevision
from tests.feed.receivers import HEADER, JOB, FakeCluster, ValueModel, format_rows


class OffsetModel(ValueModel):
    source_modules = (__name__,)

    def __init__(self, offset=0, batch_rows=4):
        self._offset, self._batch_rows = offset, batch_rows

    def create_example_batch(self):
        return {"value": np.zeros(self._batch_rows, np.int64)}

    def build_batch(self, rows):
        return {"value": rows["value"].to_numpy("int64") + self._offset}


def create_offset_job(offset):
    return msgspec.structs.replace(JOB, model=f"{__name__}:OffsetModel", options={"offset": offset})


class FakeClient(FakeCluster):
    def __init__(self, job):
        super().__init__()
        self.predecessor_sequences = ()
        self.actions = {}
        """Each is called once, after the batch with its sequence number is stored."""
        self._manifests = []
        self.update_job(job)

    def update_job(self, job, code_digest=None):
        self._manifests.append(
            SimpleNamespace(
                job_id="job",
                config=job,
                revision=len(self._manifests),
                fingerprint={MODEL_CODE_PROBE: code_digest or compute_code_digest(OffsetModel)},
                legacy_revision=msgspec.UNSET,
                batch_revision=msgspec.UNSET,
                initial_snapshot_digests=(),
                initial_snapshot_step=msgspec.UNSET,
            )
        )

    def get_current_manifest(self, timeout_s=None):
        return self._manifests[-1]

    def get_status(self, timeout_s=None):
        return None

    def get_log_info(self):
        return SimpleNamespace(first_step=1, head=0)

    def get_predecessor_job_ids(self):
        return ("predecessor",) * len(self.predecessor_sequences)

    def get_predecessor_sequences(self, producer):
        return self.predecessor_sequences

    def submit_batch(self, batch, producer, sequence, timeout_s):
        step = super().submit_batch(batch, producer, sequence, timeout_s)
        self.actions.pop(sequence, lambda: None)()
        return step


@pytest.fixture
def spool(tmp_path):
    (directory := tmp_path / "spool").mkdir()
    (directory / "a.csv").write_text(HEADER + format_rows(0, 16))
    return directory


@pytest.fixture
def run_feed(tmp_path, spool, monkeypatch):
    def run_command(client, *options):
        monkeypatch.setattr(feed, "create_client", lambda *_: contextlib.nullcontext(client))
        arguments = [str(spool), "--state-directory", str(tmp_path / str(id(client))), *options]
        assert CliRunner().invoke(feed.app, arguments, catch_exceptions=False).exit_code == 0

    return run_command


@pytest.mark.parametrize("options", [["--rows-per-batch", "30"], ["--steps", "4"]])
def test_running_feed_applies_an_update_of_log_scale(spool, run_feed, options):
    (spool / "a.csv").write_text(HEADER + "".join(f"{i},{10 ** (i * i % 5)}\n" for i in range(120)))
    log_job = msgspec.structs.replace(JOB, options=JOB.options | {"log_scale": True})
    updated, linear, logarithmic = clients = FakeClient(JOB), FakeClient(JOB), FakeClient(log_job)
    updated.actions[2] = lambda: updated.update_job(log_job)
    for client in clients:
        run_feed(client, *options)
    assert (
        updated.list_tensors()
        == linear.list_tensors()[:2] + logarithmic.list_tensors()[2:]
        != linear.list_tensors()
    )


@pytest.mark.parametrize(
    ("options", "sizes"),
    [([], [4, 4, 2, 2, 2, 2]), (["--steps", "4"], [4, 4, 2, 2]), (["--rows-per-batch", "4"], [4] * 4)],
)
def test_running_feed_applies_an_update_of_the_batch_size(run_feed, options, sizes):
    """The batch that finds the update has its rows already."""
    client = FakeClient(job := create_offset_job(0))
    client.actions[1] = lambda: client.update_job(msgspec.structs.replace(job, options={"batch_rows": 2}))
    run_feed(client, *options)
    assert [len(decode_batch(batch)["value"]) for batch in client.batches] == sizes
    assert client.list_values() == list(range(1000, 1000 + sum(sizes)))


def test_fixed_batches_continue_in_the_next_cycle(run_feed):
    client = FakeClient(create_offset_job(0))
    for step_count in (2, 5):
        run_feed(client, "--steps", str(step_count), "--rows-per-batch", "10")
    assert client.list_values() == [1000 + index % 16 for index in range(50)]


@pytest.mark.parametrize("offset", [0, 500])
def test_feed_drops_the_options_of_a_revision_that_a_restore_has_lost(run_feed, monkeypatch, offset):
    """With offset 500, the restored job has another revision with the lost one's number."""

    def restore_job():
        client._manifests.pop()
        if offset:
            client.update_job(create_offset_job(offset))

    client = FakeClient(create_offset_job(0))
    client.update_job(create_offset_job(1000))
    client.actions[2], client.get_status = restore_job, lambda *_: SimpleNamespace(tail=2)
    monkeypatch.setattr(feed_restart, "create_client", lambda *_: contextlib.nullcontext(client))
    run_feed(client)
    assert client.list_values() == [*range(2000, 2008), *range(offset + 1008, offset + 1016)]


def test_batch_whose_reply_is_lost_during_an_update_is_submitted_once(run_feed):
    def update_and_time_out():
        client.update_job(create_offset_job(1000))
        raise UnavailableError("no reply")

    client = FakeClient(create_offset_job(0))
    client.actions[2] = update_and_time_out
    for _ in range(2):
        run_feed(client)
        assert client.list_values() == [*range(1000, 1008), *range(2008, 2016)]


def assert_restored_job_gets_all_rows(client, job, spool, run_feed):
    (spool / "a.csv").unlink()
    client.update_job(job)
    run_feed(client)
    assert client.list_values() == list(range(1000, 1016))


def test_feed_with_other_model_code_stops_and_loses_no_row(spool, run_feed):
    client = FakeClient(job := create_offset_job(0))
    client.actions[2] = lambda: client.update_job(job, "other digest")
    for _ in range(2):
        with pytest.raises(InvalidInputError, match="revision 1 has other model code"):
            run_feed(client)
        assert len(client.batches) == 2
    assert_restored_job_gets_all_rows(client, job, spool, run_feed)


@pytest.mark.parametrize("change", ["class", "options", "package", "library"])
def test_update_that_the_process_cannot_follow_rejects_no_row(spool, run_feed, monkeypatch, change):
    def update_job():
        model = {"class": f"{__name__}:AbsentModel", "package": f"{__name__}:EditedModel"}.get(change)
        options = {"absent": 1} if change == "options" else job.options
        updated = msgspec.structs.replace(job, model=model or job.model, options=options)
        client.update_job(updated, compute_code_digest(EditedModel) if change == "package" else None)
        client.get_current_manifest().fingerprint["library numpy"] = "2" if change == "library" else "1"

    class EditedModel(OffsetModel):
        """Stands for a class whose digest is first computed after the files have changed."""

        source_modules = (__name__, "tests.feed.csv_files")

    monkeypatch.setitem(globals(), "EditedModel", EditedModel)
    client = FakeClient(job := create_offset_job(0))
    client.get_current_manifest().fingerprint["library numpy"] = "1"
    client.actions[2] = update_job
    with pytest.raises(InvalidInputError, match="revision 1"):
        run_feed(client)
    assert len(client.batches) == 2
    assert_restored_job_gets_all_rows(client, job, spool, run_feed)


def test_feed_refuses_to_start_with_another_helper_module(spool, run_feed, tmp_path, monkeypatch):
    (tmp_path / "feed_helper.py").write_text("SCALE = 1")
    monkeypatch.syspath_prepend(tmp_path)
    client = FakeClient(create_offset_job(0))
    fingerprint = client.get_current_manifest().fingerprint
    fingerprint["library feed_helper"] = "(files other)"
    with pytest.raises(InvalidInputError, match="library feed_helper"):
        run_feed(client)
    fingerprint["library feed_helper"] = describe_library("feed_helper")
    run_feed(client)
    assert client.list_values() == list(range(1000, 1016))


def test_file_with_an_added_column_is_fed_after_an_update(spool, run_feed):
    (spool / "a.csv").write_text(HEADER + format_rows(0, 18))
    run_feed(client := FakeClient(job := create_offset_job(0)))
    (spool / "b.csv").write_text("time,value,users\n" + format_rows(18, 28).replace("\n", ",7\n"))
    with pytest.raises(InvalidInputError, match="the first file's are"):
        run_feed(client)
    client.update_job(job)
    for _ in range(2):
        run_feed(client)
        assert client.list_values() == list(range(1000, 1028))


def test_steps_continue_in_a_successor_with_other_batches(run_feed):
    run_feed(client := FakeClient(create_offset_job(0)), "--steps", "2")
    successor = FakeClient(create_offset_job(1000))
    successor.get_current_manifest().job_id = "successor"
    successor.batches, successor.predecessor_sequences = client.batches, (2,)
    run_feed(successor, "--steps", "4")
    assert successor.list_values() == [*range(1000, 1008), *range(2008, 2016)]


@pytest.mark.parametrize("is_updated", [False, True])
def test_steps_continue_at_the_next_row_with_another_batch_size_and_no_state(run_feed, tmp_path, is_updated):
    client = FakeClient(job := create_offset_job(0))
    for row_count, step_counts in (("2", "2"), ("5", "234"), ("2", "56")):
        if is_updated:
            client.update_job(job)
        for step_count in step_counts:
            run_feed(client, "--steps", step_count, "--rows-per-batch", row_count)
            shutil.rmtree(tmp_path / str(id(client)))
    assert client.list_values() == [*range(1000, 1016), 1000, 1001]


def test_steps_refuse_changed_data_unless_an_update_followed_the_last_batch(spool, run_feed):
    client = FakeClient(job := create_offset_job(0))
    client.actions[1] = lambda: client.update_job(job)
    run_feed(client, "--steps", "2")
    (spool / "a.csv").write_text(HEADER + format_rows(3, 30))
    with pytest.raises(InvalidInputError, match="batch 2 is not the one"):
        run_feed(client, "--steps", "3")
    client.update_job(job)
    run_feed(client, "--steps", "3")
    assert client.list_values() == [*range(1000, 1008), *range(1011, 1015)]


def test_producer_of_a_stream_is_refused_with_steps(run_feed):
    run_feed(client := FakeClient(create_offset_job(0)), "--producer", "a")
    with pytest.raises(InvalidInputError, match="a run that differs in --steps"):
        run_feed(client, "--producer", "a", "--steps", "9")


def create_upgraded_client(sizes):
    """Its producer has batches of an earlier release, which have no cursor."""
    client, bounds = FakeClient(create_offset_job(0)), itertools.accumulate(sizes, initial=1000)
    client.batches = [encode_batch({"value": np.arange(*pair)}) for pair in itertools.pairwise(bounds)]
    client.update_job(create_offset_job(0))
    client.get_current_manifest().legacy_revision = LegacyRevision(0, {})
    return client


def test_steps_of_an_earlier_release_continue_if_the_job_confirms_the_last_batch(run_feed):
    client = create_upgraded_client([2, 2])
    with pytest.raises(InvalidInputError, match="batch 2 of these rows is not the one"):
        run_feed(client, "--steps", "3", "--rows-per-batch", "5")
    run_feed(client, "--steps", "4", "--rows-per-batch", "2")
    assert client.list_values() == list(range(1000, 1008))


@pytest.mark.parametrize("is_updated", [False, True])
def test_steps_of_an_earlier_release_take_the_sizes_from_its_state_directory(run_feed, tmp_path, is_updated):
    client = create_upgraded_client([2, 2, 5])
    if is_updated:
        client.update_job(create_offset_job(1000))
    (directory := tmp_path / str(id(client)) / "job").mkdir(parents=True)
    (directory / "steps-spool.sizes").write_text('{"0":2,"2":5}')
    run_feed(client, "--steps", "4", "--rows-per-batch", "3")
    assert client.list_values() == [*range(1000, 1009), *(1009 + 1000 * is_updated + i for i in range(3))]


def test_steps_of_an_unconfirmed_size_stop_until_it_is_stated(run_feed):
    client = create_upgraded_client([2, 2])
    client.update_job(create_offset_job(1000))
    options = ["--rows-per-batch", "5", "--earlier-batches"]
    with pytest.raises(InvalidInputError, match="pass --earlier-batches 2xROWS"):
        run_feed(client, "--steps", "3", *options[:2])
    for text, message in (("2", "expected COUNTxROWS"), ("3x2", "expected at most 2")):
        with pytest.raises(InvalidInputError, match=message):
            run_feed(client, "--steps", "3", *options, text)
    for step_count in "34":
        run_feed(client, "--steps", step_count, *options, "2x2")
    assert client.list_values() == [*range(1000, 1004), *range(2004, 2014)]


class IncompleteModel(OffsetModel):
    def create_example_batch(self):
        return {**super().create_example_batch(), "label": np.zeros(4, np.int64)}


@pytest.mark.parametrize("options", [[], ["--steps", "2"]])
def test_dry_run_refuses_a_batch_that_the_job_would(spool, tmp_path, options):
    def run_command(model):
        (path := tmp_path / "job.toml").write_text(
            f'name = "a"\nmodel = "{__name__}:{model}"\nstage_count = 1'
        )
        return CliRunner().invoke(
            feed.app, [str(spool), "--dry-run", str(path), *options], catch_exceptions=False
        )

    assert f"{2 if options else 4} batches" in run_command("OffsetModel").stdout
    with pytest.raises(
        InvalidInputError, match=r"tensor names are \['value'\], expected \['label', 'value'\]"
    ):
        run_command("IncompleteModel")
