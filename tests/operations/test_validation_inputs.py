"""A validation uses the job's current batches and a verified state."""

import contextlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from livestage.cli import validate
from livestage.client import validation
from livestage.compute.manifest import build_manifest
from livestage.protocol.batches import decode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.state import StateImage, describe_state
from livestage.protocol.validation import ValidationCall, ValidationOutcome, ValidationRequest
from livestage.worker.validation_server import ValidationServer
from tests.operations.helpers import create_job
from tests.operations.validated_model import NormalizedRegressor


class ScaledRegressor(NormalizedRegressor):
    def __init__(self, scale):
        super().__init__()
        self.scale = scale

    def build_batch(self, rows):
        return super().build_batch(rows * self.scale)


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
            raise validation._BusyError("it runs another validation")

    client = SimpleNamespace(
        get_current_manifest=lambda: manifests[-1],
        get_predecessor_job_ids=tuple,
        validate_model=lambda *arguments, **options: validation.validate_model(client, *arguments, **options),
        store_validation=lambda result: result,
    )
    monkeypatch.setattr(validate, "create_client", lambda _: contextlib.nullcontext(client))
    monkeypatch.setattr(validation, "_run_attempt", run_attempt)
    validate.app([str(path), "--json"], standalone_mode=False)
    assert attempts == [(1, 1), (3, 3)]


def test_validation_after_an_update_accepts_files_with_other_columns(tmp_path, monkeypatch):
    (tmp_path / "1.csv").write_text("a,b,c,d,e,f,g,h\n" + "1,1,1,1,1,1,1,1\n" * 8)
    (tmp_path / "2.csv").write_text("a,b,c,d,e,f,g,h,added\n" + "1,1,1,1,1,1,1,1,1\n" * 8)
    job = replace(create_job(), model=f"{__name__}:ScaledRegressor", stage_count=2, options={"scale": 1})
    manifest, row_counts = replace(build_manifest(job), revision=1), []

    def validate_model(batches, name, **options):
        row_counts.extend(len(decode_batch(batch)["inputs"]) for batch in batches(manifest))

    client = SimpleNamespace(get_current_manifest=lambda: manifest, validate_model=validate_model)
    monkeypatch.setattr(validate, "create_client", lambda _: contextlib.nullcontext(client))
    validate.app([str(tmp_path), "--json", "--rows-per-batch", "16"], standalone_mode=False)
    assert row_counts == [16]


@pytest.mark.parametrize(
    ("flipped_bits", "outcome"), [(0, ValidationOutcome.SUCCESS), (1, ValidationOutcome.INTERRUPTED)]
)
def test_holder_loads_only_an_intact_image(flipped_bits, outcome):
    def run_task(lane, function, handle_result, handle_error):
        try:
            handle_result(function())
        except Exception as error:
            handle_error(error)

    image, responses = StateImage(describe_state(b"\0"), memoryview(bytes([flipped_bits]))), []
    corruptions = []
    executor = SimpleNamespace(prepare=lambda: None, load=lambda image: None)
    server = ValidationServer(
        SimpleNamespace(
            submit=run_task,
            send=lambda peer, response: responses.append(response.outcome),
            get_time=float,
            log_event=lambda *arguments, **fields: None,
        ),
        SimpleNamespace(
            view=SimpleNamespace(stage=0, revision=None),
            session=SimpleNamespace(find_pinned_image=lambda _: image),
        ),
        SimpleNamespace(create_validation_executor=lambda *arguments: executor),
        corruptions.append,
    )
    for call in (ValidationCall.OPEN, ValidationCall.LOAD):
        server.handle_request(
            "operator",
            ValidationRequest(request_id=0, call=call, stage=0, revision_number=0, payload=memoryview(b"")),
        )
    assert responses == [ValidationOutcome.SUCCESS, outcome]
    assert len(corruptions) == flipped_bits
