import json

import numpy as np
import pytest

from livestage.cli.main import main
from livestage.compute.check.job_check import profile_job
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError
from tests.compute import components, composed
from tests.compute.models import create_job


def test_command_reports_shapes_sizes_and_estimates(tmp_path, capsys):
    save_config(tmp_path / "job.toml", create_job("Routed", optimizer="sgd"))
    with pytest.raises(SystemExit, match="0"):
        main(["check", str(tmp_path / "job.toml"), "--json", "--step-period-s", "60"])
    report = json.loads(capsys.readouterr().out)
    assert report["stages"][0]["output_shapes"][1:4] == ["F32[3, 5, 12]", "I64[3, 5]", "BOOL[3, 5, 1]"]
    assert report["estimate"]["period_s"] == 60
    for stage in report["stages"]:
        assert stage["peak_memory_bytes"] > stage["peak_disk_bytes"] > 2 * stage["state_bytes"]
    with pytest.raises(SystemExit, match="0"):
        main(["check", str(tmp_path / "job.toml")])
    assert "features: F32[rows, any, 4]" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        (
            "system_entropy",
            r"the step's result depends on random\.Random\.uniform\(\) in Faulty\.Layer\.forward",
        ),
        ("hidden_state", "the model is not deterministic.*activations"),
    ],
)
def test_nondeterministic_model_is_refused(fault, message, monkeypatch):
    if fault == "hidden_state":  # The acceptance test also refuses it, and does so first.
        with pytest.raises(InvalidInputError, match="differs from the unsplit module's"):
            profile_job(create_job("Faulty", fault=fault))
        monkeypatch.setattr("livestage.compute.check.job_trial.check_training", lambda *arguments: None)
    with pytest.raises(InvalidInputError, match=f"stage 1: {message}"):
        profile_job(create_job("Faulty", fault=fault))


class DeclaringModel(composed.Composed):
    allows_microbatch_effects = True


@pytest.mark.parametrize(
    ("layer", "effect"),
    [
        ("BatchNorm", "buffer '1.layer.1.running_mean' of stage 1"),
        ("CheckpointedBatchNorm", "buffer '1.layer.layer.1.running_mean' of stage 1"),
        ("StatelessBatchNorm", "the gradient of"),
    ],
)
def test_command_warns_that_the_microbatch_count_changes_the_result(tmp_path, capsys, layer, effect):
    for microbatch_count in (4, 1):
        save_config(
            tmp_path / "job.toml", composed.create_job(DeclaringModel, 3, microbatch_count, layers=[layer])
        )
        with pytest.raises(SystemExit, match="0"):
            main(["check", str(tmp_path / "job.toml")])
        is_warned = f"changes the result: {effect}" in capsys.readouterr().out
        assert is_warned == (microbatch_count > 1)


@pytest.mark.parametrize("layer", [*components.RANDOM_LAYERS, "Transformer", "Caches", "Gru"])
def test_random_draws_and_rounding_are_no_microbatch_effect(layer):
    profile = profile_job(composed.create_job(layers=[layer], loss="contrastive"))
    assert profile.microbatch_effect is None


class SortingLayer(components.Dense):
    def forward(self, values, lengths):
        if not lengths.all():
            raise ValueError("lengths must be positive")
        order = lengths.argsort(descending=True, stable=True)
        return super().forward(values[order]), order


class SortingModel(composed.Composed):
    allows_microbatch_effects = True

    def build_stage(self, stage, stage_count):
        return SortingLayer()

    def create_example_batch(self):
        return super().create_example_batch() | {"lengths": np.full(12, components.LENGTH)}

    def get_inputs(self, batch):
        return batch["features"], batch["lengths"]

    def compute_loss(self, output, batch):
        return (output[0] - batch["target"][output[1]]).square().mean()


def test_microbatch_effect_is_found_in_a_model_that_rejects_a_length_of_zero():
    job = composed.create_job(SortingModel, 1)
    assert "the gradient of" in str(profile_job(job).microbatch_effect)
