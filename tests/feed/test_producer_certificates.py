"""A producer's certificate is enough to resume a feed, unless that needs the job's log."""

import pytest
from msgspec.structs import replace

from livestage.client.updates import apply_manifest
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.operations.helpers import create_job
from tests.operations.model import Regressor
from tests.provisioning.helpers import add_operator

pytestmark = pytest.mark.cluster


class RowRegressor(Regressor):
    source_modules = (__name__,)

    def build_batch(self, rows):
        values = rows[["value"]].to_numpy("float32")
        return {"inputs": values.repeat(8, axis=1), "targets": values}


def test_producer_resumes_steps_after_an_update_without_its_state_directory(tmp_path):
    (source := tmp_path / "rows.csv").write_text("value\n" + "".join(f"{n / 100}\n" for n in range(40)))
    job = replace(create_job(), model=f"{__name__}:RowRegressor")
    with LocalCluster(tmp_path / "cluster", job, 2) as cluster:
        config_path = add_operator(cluster, "feed", "producers")

        def feed_steps(step_count, row_count, state_name):
            options = ["--steps", step_count, "--rows-per-batch", row_count, "--config", config_path]
            run_command("feed", source, "--wait", "--state-directory", tmp_path / state_name, *options)

        feed_steps(2, 4, "lost")
        manifest = cluster.client.get_manifest()
        apply_manifest(
            cluster.client, replace(manifest, config=replace(manifest.config, name="b"), revision=1)
        )
        feed_steps(4, 2, "new")
        assert cluster.client.get_status().head == 4


def test_feed_resumes_without_a_home_directory(tmp_path, monkeypatch):
    monkeypatch.delenv("XDG_STATE_HOME", raising=False)
    monkeypatch.setenv("HOME", str(source := tmp_path / "rows.csv"))  # Not even root can write below a file.
    with LocalCluster(
        tmp_path / "cluster", replace(create_job(), model=f"{__name__}:RowRegressor"), 2
    ) as cluster:
        for row_count in (4, 8):
            source.write_text("value\n" + "".join(f"{n / 100}\n" for n in range(row_count)))
            result = run_command("feed", source, "--wait", "--rows-per-batch", 4, cluster=cluster)
            assert "the state is temporary" in result.stderr
            assert cluster.client.get_status().head == row_count // 4


def test_stream_without_its_state_file_asks_for_an_operator_certificate_once(tmp_path):
    (source := tmp_path / "spool").mkdir()
    job = replace(create_job(), model=f"{__name__}:RowRegressor")
    with LocalCluster(tmp_path / "cluster", job, 2) as cluster:
        config_path = add_operator(cluster, "feed", "producers")
        for index in range(20):
            (source / f"{index}.csv").write_text(f"value\n{index}\n{index}.5\n")
        command = ["feed", source, "--wait", "--rows-per-batch", 2, "--state-directory"]
        run_command(*command, tmp_path / "lost", "--config", config_path)
        result = run_command(*command, tmp_path / "new", "--config", config_path, exit_code=1)
        assert "Run the feed once with an operator's" in result.stderr
        run_command(*command, tmp_path / "new", cluster=cluster)
        (source / "0.csv").write_text("value\n0\n0.5\n20\n21\n")
        run_command(*command, tmp_path / "new", "--config", config_path)
        assert cluster.client.get_status().head == 21
