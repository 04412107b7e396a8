import pytest

from livestage.protocol.config_files import load_config, load_manifest, save_config, save_manifest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig, JobManifest, StageManifest, TensorSchema
from livestage.protocol.nodes import CoordinatorConfig, StoreConfig, TlsConfig

JOB = 'name = "a"\nmodel = "m:M"\n'


def test_round_trip_resolves_relative_paths_against_the_file(tmp_path):
    tls = TlsConfig(authority="/keys/a.crt", certificate="n.crt", key="n.key")
    store = StoreConfig(kind="sqlite", path="store.db")
    config = CoordinatorConfig(
        tls=tls, coordinators=(), name="c", manifest="m", data_directory="d", store=store
    )
    save_config(tmp_path / "c.toml", config)
    loaded = load_config(tmp_path / "c.toml", CoordinatorConfig)
    assert (loaded.name, loaded.tls.authority, loaded.store.tls) == ("c", "/keys/a.crt", None)
    paths = (loaded.tls.key, loaded.manifest, loaded.data_directory, loaded.store.path)
    assert paths == tuple(str(tmp_path / name) for name in ("n.key", "m", "d", "store.db"))


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (JOB + "stage_count = 0", "stage_count = 0: Expected `int` >= 1"),
        (JOB + 'stage_count = "two"', "stage_count = 'two'"),
        (JOB + "stage_count = 2\nholders = 3", "holders = 3: unknown field"),
        (
            JOB + "stage_count = 2\nsnapshot_interval_steps = 0\nlog_retention_steps = 9",
            "log_retention_steps needs automatic snapshots",
        ),
        (JOB, "missing required field `stage_count`"),
        (JOB + "stage_count = ", "invalid TOML"),
        ("name = '\udcff'", "invalid TOML"),
    ],
)
def test_errors_name_the_file_the_field_and_the_value(tmp_path, content, message):
    (tmp_path / "job.toml").write_bytes(content.encode(errors="surrogateescape"))
    with pytest.raises(InvalidInputError, match=f"job.toml: .*{message}"):
        load_config(tmp_path / "job.toml", JobConfig)


def test_nested_field_and_absent_file(tmp_path):
    with pytest.raises(InvalidInputError, match=r"s\.toml: cannot read"):
        load_config(tmp_path / "s.toml", StoreConfig)
    (tmp_path / "s.toml").write_text('kind = "etcd"\nendpoints = ["a", 2379]')
    with pytest.raises(InvalidInputError, match=r"endpoints\[1\] = 2379"):
        load_config(tmp_path / "s.toml", StoreConfig)


def test_manifest_round_trip_and_version_check(tmp_path):
    manifest = JobManifest(
        job_id="j",
        config=JobConfig(name="a", model="m:M", stage_count=1, options={"sizes": [1, 2.5]}),
        numerics_profile="p",
        fingerprint={"mm": "1"},
        batch_schema={"x": TensorSchema("F32", (None, 3))},
        stages=(StageManifest(b"\xff" * 16, 1, 2),),
    )
    path = tmp_path / "manifest.json"
    save_manifest(path, manifest)
    assert load_manifest(path) == manifest
    path.write_text(path.read_text().replace('"format_version": 1', '"format_version": 2'))
    with pytest.raises(InvalidInputError, match="format_version = 2"):
        load_manifest(path)
