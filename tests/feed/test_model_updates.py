"""`livestage feed` builds each batch with the job's current model, or stops."""

import contextlib
import shutil
from types import SimpleNamespace

import msgspec
import pytest
from typer.testing import CliRunner

from livestage.cli import feed
from livestage.client.errors import UnavailableError
from livestage.compute.sources import MODEL_CODE_PROBE, compute_code_digest, describe_library
from livestage.protocol.batches import decode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import LegacyRevision
from livestage.protocol.records import Revision
from tests.feed.receivers import HEADER, JOB, FakeCluster, ValueModel, format_rows


class OffsetModel(ValueModel):
    source_modules = (__name__,)

    def __init__(self, offset=0):
        self._offset = offset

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
                initial_snapshot_digests=(),
                initial_snapshot_step=msgspec.UNSET,
            )
        )

    def get_current_manifest(self, timeout_s=None):
        return self._manifests[-1]

    def get_status(self, timeout_s=None):
        return None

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

    monkeypatch.setattr(feed.gc, "set_threshold", lambda _: None)
    return run_command


@pytest.mark.parametrize("options", [["--rows-per-batch", "30"], ["--steps", "4"]])
def test_running_feed_applies_an_update_of_log_scale(spool, run_feed, options):
    (spool / "a.csv").write_text(HEADER + "".join(f"{i},{10 ** (i * i % 5)}\n" for i in range(120)))
    log_job = msgspec.structs.replace(JOB, options=JOB.options | {"log_scale": True})
    updated, linear, logarithmic = clients = FakeClient(JOB), FakeClient(JOB), FakeClient(log_job)
    updated.actions[2] = lambda: updated.update_job(log_job)
    for client in clients:
        run_feed(client, *options)
    assert updated.batches == linear.batches[:2] + logarithmic.batches[2:] != linear.batches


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


def test_steps_continue_in_a_successor_with_other_batches(run_feed, tmp_path):
    client = FakeClient(create_offset_job(1000))
    run_feed(client, "--steps", "2")
    (directory := tmp_path / str(id(client)) / "job").rename(directory.with_name("predecessor"))
    client.batches, client.predecessor_sequences = [b"built by the predecessor"] * 2, (2,)
    run_feed(client, "--steps", "4")
    del client.batches[:2]
    assert client.list_values() == list(range(2008, 2016))


def test_steps_continue_at_the_next_row_after_updates_of_the_batch_size(run_feed):
    client = FakeClient(job := create_offset_job(0))
    run_feed(client, "--steps", "2", "--rows-per-batch", "2")
    with pytest.raises(InvalidInputError, match="batch 2 is not the one"):
        run_feed(client, "--steps", "3", "--rows-per-batch", "7")
    for row_count, step_counts in (("5", "234"), ("2", "56")):
        client.update_job(job)
        for step_count in step_counts:
            run_feed(client, "--steps", step_count, "--rows-per-batch", row_count)
    assert client.list_values() == [*range(1000, 1016), 1000, 1001]


class LoggingClient(FakeClient):
    """Commits each batch at once. Its feed loses the state directory after each run."""

    def __init__(self, run_feed, directory):
        super().__init__(create_offset_job(0))
        self.first_step = 1
        self._revisions = {}
        self._run_feed, self._state_directory = run_feed, directory / str(id(self))

    def feed_steps(self, step_count, row_count, *options):
        shutil.rmtree(self._state_directory, ignore_errors=True)
        self._run_feed(self, "--steps", str(step_count), "--rows-per-batch", str(row_count), *options)

    def submit_batch(self, batch, producer, sequence, timeout_s):
        self._revisions.setdefault(sequence, self.get_current_manifest().revision)
        return super().submit_batch(batch, producer, sequence, timeout_s)

    def get_status(self, timeout_s=None):
        revision = self.get_current_manifest().revision
        earlier_count = sum(other < revision for other in self._revisions.values())
        return SimpleNamespace(revision=revision, revision_step=earlier_count + 1)

    def get_log_info(self):
        return SimpleNamespace(first_step=self.first_step)

    def get_commits(self, first_step):
        steps = range(first_step, len(self.batches) + 1)[:2]
        return [SimpleNamespace(step=step, sequence=step, producer="steps-spool") for step in steps]

    def get_commit_record(self, step):
        plan = SimpleNamespace(revision=Revision(self._revisions[step], ""))
        batch = SimpleNamespace(row_count=len(decode_batch(self.batches[step - 1])["value"]))
        return SimpleNamespace(spec=SimpleNamespace(full_plan=plan), batch=batch)


def test_steps_without_a_state_directory_take_the_earlier_sizes_from_the_log(run_feed, tmp_path):
    client = LoggingClient(run_feed, tmp_path)
    client.feed_steps(2, 2)
    with pytest.raises(InvalidInputError, match="batch 2 is not the one"):
        client.feed_steps(3, 7)
    for row_count, step_counts in ((5, (2, 3, 4)), (2, (5, 6))):
        client.update_job(create_offset_job(0))
        for step_count in step_counts:
            client.feed_steps(step_count, row_count)
    assert client.list_values() == [*range(1000, 1016), 1000, 1001]


@pytest.mark.parametrize("first_step", [1, 2])
def test_steps_of_an_unchanged_size_need_no_state_directory(run_feed, tmp_path, first_step):
    client = LoggingClient(run_feed, tmp_path)
    client.feed_steps(2, 4)
    client.update_job(create_offset_job(1000))
    client.first_step = first_step
    client.feed_steps(4, 4)
    assert client.list_values() == [*range(1000, 1008), *range(2008, 2016)]


@pytest.mark.parametrize(("first_step", "hint"), [(1, "suggests --earlier-batches 2x2"), (3, "in order")])
def test_steps_of_an_unconfirmed_size_stop_until_it_is_stated(run_feed, tmp_path, first_step, hint):
    client = LoggingClient(run_feed, tmp_path)
    client.feed_steps(2, 2)
    client.update_job(create_offset_job(1000))
    client.first_step = first_step
    with pytest.raises(InvalidInputError, match=f"pass --earlier-batches 2xROWS.*{hint}$"):
        client.feed_steps(3, 5)
    for text, message in (("2", "expected COUNTxROWS"), ("3x2", "has submitted 2")):
        with pytest.raises(InvalidInputError, match=message):
            client.feed_steps(3, 5, "--earlier-batches", text)
    for step_count in (3, 4):
        client.feed_steps(step_count, 5, "--earlier-batches", "2x2")
    assert client.list_values() == [*range(1000, 1004), *range(2004, 2014)]


def test_steps_change_their_size_after_a_settings_update_of_an_upgraded_job(run_feed):
    def update_settings():
        client.update_job(job)
        client.get_current_manifest().legacy_revision = LegacyRevision(0, {})

    client = FakeClient(job := create_offset_job(0))
    run_feed(client, "--steps", "2", "--rows-per-batch", "2")
    update_settings()  # The automatic revision.
    with pytest.raises(InvalidInputError, match="batch 2 is not the one"):
        run_feed(client, "--steps", "3", "--rows-per-batch", "5")
    update_settings()
    run_feed(client, "--steps", "3", "--rows-per-batch", "5")
    assert client.list_values() == list(range(1000, 1009))


def test_steps_refuse_changed_data_in_the_second_run_in_an_upgraded_job(spool, run_feed):
    client = FakeClient(job := create_offset_job(0))
    for _ in range(2):  # The automatic revision and a settings update.
        client.update_job(job)
    client.get_current_manifest().legacy_revision = LegacyRevision(0, {})
    run_feed(client, "--steps", "2")
    (spool / "a.csv").write_text(HEADER + format_rows(3, 30))
    with pytest.raises(InvalidInputError, match="batch 2 is not the one"):
        run_feed(client, "--steps", "3")
