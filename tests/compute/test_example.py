"""The example package, and the code that docs/models.md shows."""

import re
from pathlib import Path

import numpy as np
import pandas as pd
import torch

from livestage.compute.check.job_check import profile_job
from livestage.compute.model import load_model
from livestage.protocol.batches import encode_batch, validate_batch
from livestage.protocol.config_files import load_config
from livestage.protocol.job import JobConfig
from tests.compute.pipeline import LocalPipeline

ROOT = Path(__file__).parents[2]
PACKAGE = ROOT / "examples" / "alarm_model"
PATCHTST = ROOT / "examples" / "patchtst"


def find_code_blocks(language, page="models"):
    return re.findall(rf"(?s)```{language}\n(.*?)```", (ROOT / "docs" / f"{page}.md").read_text())


def create_rows(seed, row_count):
    values = np.random.default_rng(seed).standard_normal((row_count, 3))
    rows = pd.DataFrame(values, columns=["load", "drop_rate", "temperature"])
    return rows.assign(alarm=rows["load"] * rows["drop_rate"] > 0)


def test_documentation_shows_the_example_package():
    assert (PACKAGE / "alarm_model" / "__init__.py").read_text().endswith(find_code_blocks("python")[0])
    assert (PATCHTST / "patchtst_model.py").read_text().endswith(find_code_blocks("python", "splitting")[0])
    assert find_code_blocks("toml") == [(PACKAGE / "job.toml").read_text()]
    assert find_code_blocks("toml", "splitting") == [(PATCHTST / "job.toml").read_text()]


def test_example_learns_and_its_export_loads_with_plain_pytorch(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(PACKAGE)
    monkeypatch.chdir(tmp_path)
    job = load_config(PACKAGE / "job.toml", JobConfig)
    manifest = profile_job(job).manifest
    assert manifest.microbatch_count == job.microbatch_count
    schema, model, pipeline = manifest.batch_schema, load_model(job), LocalPipeline(manifest.config)
    for seed in range(60):
        batch = model.build_batch(create_rows(seed, 50))
        assert validate_batch(encode_batch(batch), schema) == 50
        pipeline.run_step(batch)
    pipeline.export(tmp_path / "export.safetensors")

    namespace = {}
    exec("\n".join(find_code_blocks("python")), namespace)
    unseen = model.build_batch(create_rows(1000, 1000))
    predictions = namespace["model"].eval()(torch.tensor(unseen["counters"])).argmax(1)
    assert (predictions.numpy() == unseen["alarm"]).mean() > 0.9
