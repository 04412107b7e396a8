"""Jobs start from what `save_pretrained` writes, and export what `from_pretrained` loads."""

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.cli.main import main
from livestage.compute.manifest import build_manifest, build_revised_manifest, create_initial_image
from livestage.compute.pretrained import export_pretrained
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import COMPUTE_VERSION, JobConfig
from livestage.replay import replay_log
from livestage.storage.snapshots import SnapshotReader
from livestage.testbed.cluster import LocalCluster
from tests.compute.composed import create_job
from tests.compute.pipeline import LocalPipeline
from tests.compute.sharded import TiedSequential

OPTIONS = {
    "vit": {"image_size": 8, "patch_size": 4},
    "mixtral": {"num_key_value_heads": 2, "num_local_experts": 3},
}


def save_checkpoint(directory, architecture, task="CausalLM", dtype=torch.float32, **save_options):
    """Return the saved module in float32, and a job that starts from it."""
    from tests.compute.pretrained import SIZES, transformers  # The import takes seconds.

    config = transformers.AutoConfig.for_model(architecture, **SIZES, **OPTIONS.get(architecture, {}))
    module = getattr(transformers, f"AutoModelFor{task}").from_config(config, dtype=dtype)
    module.save_pretrained(directory, **save_options)
    return module.float(), JobConfig(
        compute_version=COMPUTE_VERSION,
        name="test",
        model="tests.compute.checkpoint_models:CheckpointModel",
        stage_count=2,
        holders_per_stage=2,
        initial_snapshot=str(directory),
        options={"directory": str(directory), "task": task},
    )


def create_batch(job):
    from tests.compute.checkpoint_models import CheckpointModel

    return CheckpointModel(**job.options).create_example_batch()


def assert_same_weights(weights, module):
    torch.testing.assert_close(weights, dict(module.state_dict()), rtol=0, atol=0)


@pytest.mark.parametrize(
    ("architecture", "options"),
    [
        ("vit", {"task": "ImageClassification"}),
        ("gpt2", {}),
        ("gpt_neox", {}),
        ("mixtral", {"max_shard_size": "10KB", "dtype": torch.bfloat16}),
    ],
)
def test_directory_loads_trains_and_exports(tmp_path, architecture, options):
    original, job = save_checkpoint(tmp_path / "original", architecture, **options)
    manifest = build_manifest(job)
    pipeline = LocalPipeline(replace(manifest.config, microbatch_count=manifest.microbatch_count))
    assert_same_weights(pipeline.load_weights(tmp_path), original)
    with SnapshotReader(tmp_path / "original") as reader:
        reader.copy_to_file(tmp_path / "copy")
    assert create_initial_image(manifest, 1, tmp_path / "copy").data == pipeline.executors[1].capture().data

    pipeline.run_step(create_batch(job))
    export_pretrained(manifest, tmp_path / "trained", pipeline.export)
    loaded, report = type(original).from_pretrained(tmp_path / "trained", output_loading_info=True)
    assert not any(report.values())
    assert_same_weights(pipeline.load_weights(tmp_path), loaded)
    with SnapshotReader(tmp_path / "trained") as exported:
        assert sorted(exported.tensor_names) == sorted(reader.tensor_names)
    with pytest.raises(InvalidInputError, match="exists; name a new directory"):
        export_pretrained(manifest, tmp_path / "original", pipeline.export)


def test_own_head_of_a_tied_configuration_loads_trains_and_exports(tmp_path):
    """Flan-T5's checkpoints have this form."""
    original, job = save_checkpoint(tmp_path / "original", "gpt2")
    original.lm_head.weight = torch.nn.Parameter(torch.randn_like(original.lm_head.weight))
    original.save_pretrained(tmp_path / "original")
    manifest = build_manifest(job)
    pipeline = LocalPipeline(replace(manifest.config, microbatch_count=manifest.microbatch_count))
    assert_same_weights(pipeline.load_weights(tmp_path), original)
    pipeline.run_step(create_batch(job))
    export_pretrained(manifest, tmp_path / "trained", pipeline.export)
    assert_same_weights(pipeline.load_weights(tmp_path), type(original).from_pretrained(tmp_path / "trained"))
    assert build_revised_manifest(manifest, job).config == manifest.config


def test_snapshot_with_two_values_for_one_tied_tensor_is_refused(tmp_path):
    job = create_job(TiedSequential, stage_count=1)
    weights = LocalPipeline(job).load_weights(tmp_path)
    weights["2.linear.weight"] += 1
    safetensors.torch.save_file(weights, tmp_path / "untied")
    with pytest.raises(InvalidInputError, match=r"different values for '0\.linear\.weight' and '2\.linear"):
        build_manifest(replace(job, initial_snapshot=str(tmp_path / "untied")))


def test_base_model_file_with_obsolete_masks_loads(tmp_path):
    """GPT-2's published file has this form."""
    original, job = save_checkpoint(tmp_path, "gpt2")
    masks = {f"h.{index}.attn.bias": torch.ones(1, 1, 16, 16) for index in range(4)}
    safetensors.torch.save_file(original.transformer.state_dict() | masks, tmp_path / "published")
    manifest = build_manifest(replace(job, initial_snapshot=str(tmp_path / "published")))
    assert_same_weights(LocalPipeline(manifest.config).load_weights(tmp_path), original)


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"num_hidden_layers": 3}, "tensors that the model lacks: .*layers.3"),
        ({"num_hidden_layers": 5}, "has no tensor .*layers.4.*snapshot_names"),
        ({"intermediate_size": 8}, r"has shape \[16, 32\], expected \[16, 8\]"),
    ],
)
def test_checkpoint_of_another_configuration_is_refused(tmp_path, overrides, message):
    _, job = save_checkpoint(tmp_path, "gpt_neox")
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(replace(job, options=job.options | {"overrides": overrides}))


def test_new_head_keeps_its_initial_values(tmp_path):
    original, job = save_checkpoint(tmp_path, "bert", "MaskedLM")
    model = job.model.replace("CheckpointModel", "NewHeadModel")
    config = build_manifest(
        replace(job, model=model, options=job.options | {"task": "TokenClassification"})
    ).config
    expected = LocalPipeline(replace(config, initial_snapshot=None)).load_weights(tmp_path)
    expected |= original.bert.state_dict(prefix="bert.")
    torch.testing.assert_close(LocalPipeline(config).load_weights(tmp_path), expected, rtol=0, atol=0)


def test_directory_without_weights_and_export_of_another_model_are_refused(tmp_path):
    with pytest.raises(InvalidInputError, match=r"lacks model\.safetensors"):
        build_manifest(replace(create_job(), initial_snapshot=str(tmp_path)))
    with pytest.raises(InvalidInputError, match="omit --pretrained"):
        export_pretrained(
            build_manifest(create_job()), tmp_path / "output", LocalPipeline(create_job()).export
        )


@pytest.mark.cluster
def test_cluster_starts_from_shards_exports_and_replays(tmp_path):
    original, job = save_checkpoint(tmp_path / "original", "gpt_neox", max_shard_size="10KB")
    with LocalCluster(tmp_path / "cluster", replace(job, stage_count=1), 2) as cluster:
        config_option = ["--config", str(cluster.client_config_path)]
        with pytest.raises(SystemExit, match="0"):
            main(["recover", *config_option])
        cluster.client.submit_batch(create_batch(job), "feed", 1)
        cluster.wait_for_step(1)
        with pytest.raises(SystemExit, match="0"):
            main(["export", str(tmp_path / "trained"), "--pretrained", *config_option])
        cluster.client.copy_log(tmp_path / "log")
    replay_log(tmp_path / "log", tmp_path / "replayed")
    loaded = type(original).from_pretrained(tmp_path / "trained")
    assert_same_weights(safetensors.torch.load_file(tmp_path / "replayed"), loaded)
