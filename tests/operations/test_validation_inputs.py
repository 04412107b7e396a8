"""A validation uses the job's current batches."""

import contextlib
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from livestage.cli import validate
from livestage.client import validation
from livestage.client.inference import runner
from livestage.client.inference.sessions import BusyError
from livestage.compute.manifest import build_manifest
from livestage.protocol.batches import decode_batch
from livestage.protocol.errors import InvalidInputError
from tests.operations.helpers import create_job
from tests.operations.validated_model import NormalizedRegressor


class ScaledRegressor(NormalizedRegressor):
    def __init__(self, scale):
        super().__init__()
        self.scale = scale

    def build_batch(self, rows):
        return super().build_batch(rows * self.scale)


def get_empty_log_info():
    return SimpleNamespace(first_step=1, head=0)


def test_periodic_validation_follows_the_options_and_stops_at_other_code(tmp_path, monkeypatch):
    (path := tmp_path / "rows.csv").write_text("a,b,c,d,e,f,g,h\n" + "1,1,1,1,1,1,1,1\n" * 16)
    job = replace(create_job(), model=f"{__name__}:ScaledRegressor", stage_count=2, options={"scale": 1})
    first = build_manifest(job)
    second = replace(first, config=replace(first.config, options={"scale": 3}), revision=1)
    third = replace(second, fingerprint=first.fingerprint | {"model_code": "other"}, revision=2)
    manifests, scales = iter([first, first, second, third]), []

    def validate_model(batches, name, **options):
        scales.append(decode_batch(batches(client.get_current_manifest())[0])["inputs"].max())

    client = SimpleNamespace(
        get_current_manifest=lambda: next(manifests),
        get_predecessor_job_ids=tuple,
        get_log_info=get_empty_log_info,
        validate_model=validate_model,
    )
    monkeypatch.setattr(validate, "create_client", lambda _: contextlib.nullcontext(client))
    monkeypatch.setattr(validate, "run_periodically", lambda run_once, _: [run_once() for _ in range(3)])
    with pytest.raises(InvalidInputError, match="revision 2 has other model code"):
        validate.app([str(path), "--json"], standalone_mode=False)
    assert scales == [1, 3]


def test_each_attempt_has_the_batches_of_its_revision(tmp_path, monkeypatch):
    (path := tmp_path / "rows.csv").write_text("a,b,c,d,e,f,g,h\n" + "1,1,1,1,1,1,1,1\n" * 16)
    job = replace(create_job(), model=f"{__name__}:ScaledRegressor", stage_count=2, options={"scale": 1})
    manifests, attempts = [build_manifest(job)], []

    def run_attempt(client, manifest, batches, *arguments):
        attempts.append((manifest.config.options["scale"], decode_batch(batches[0])["inputs"].max()))
        if len(attempts) == 1:
            manifests.append(replace(manifest, config=replace(job, options={"scale": 3}), revision=1))
            raise BusyError("it runs another validation")
        return runner.InferenceResults(0, 16, [[msgspec.msgpack.encode({"loss": (1.0, 1.0)})]])

    client = SimpleNamespace(
        get_current_manifest=lambda: manifests[-1],
        get_predecessor_job_ids=tuple,
        get_log_info=get_empty_log_info,
        validate_model=lambda *arguments, **options: validation.validate_model(client, *arguments, **options),
        store_validation=lambda result: result,
    )
    monkeypatch.setattr(validate, "create_client", lambda _: contextlib.nullcontext(client))
    monkeypatch.setattr(runner, "_run_attempt", run_attempt)
    validate.app([str(path), "--json"], standalone_mode=False)
    assert attempts == [(1, 1), (3, 3)]


def test_validation_after_an_update_accepts_files_with_other_columns(tmp_path, monkeypatch):
    (tmp_path / "1.csv").write_text("a,b,c,d,e,f,g,h\n" + "1,1,1,1,1,1,1,1\n" * 8)
    (tmp_path / "2.csv").write_text("a,b,c,d,e,f,g,h,added\n" + "1,1,1,1,1,1,1,1,1\n" * 8)
    job = replace(create_job(), model=f"{__name__}:ScaledRegressor", stage_count=2, options={"scale": 1})
    manifest, row_counts = replace(build_manifest(job), revision=1), []

    def validate_model(batches, name, **options):
        row_counts.extend(len(decode_batch(batch)["inputs"]) for batch in batches(manifest))

    client = SimpleNamespace(
        get_current_manifest=lambda: manifest, get_log_info=get_empty_log_info, validate_model=validate_model
    )
    monkeypatch.setattr(validate, "create_client", lambda _: contextlib.nullcontext(client))
    validate.app([str(tmp_path), "--json", "--rows-per-batch", "16"], standalone_mode=False)
    assert row_counts == [16]
