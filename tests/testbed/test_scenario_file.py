import random
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from livestage.cli.main import main
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.status import StageStatus
from livestage.testbed.scenarios.demo import DEMO_SCENARIO
from livestage.testbed.scenarios.schema import ScenarioEvent, load_scenario, validate_scenario
from livestage.testbed.scenarios.selectors import select_targets

EXAMPLES = Path(__file__).parents[2] / "examples" / "scenarios"
QUICK = EXAMPLES / "quick.toml"


@pytest.mark.parametrize("path", sorted(EXAMPLES.glob("*.toml")), ids=lambda path: path.stem)
def test_examples_are_valid(path):
    assert load_scenario(path).name == path.stem


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("seed = 11", "sead = 11", "sead = 11: unknown field"),
        ("stage_count = 2", "stage_count = 0", "job.stage_count = 0"),
        ("duration_s = 20", "duration_s = nan", "duration_s = nan"),
        ("scale = 100", 'scale = "large"', "fleet.scale = 'large'"),
        ("server_count = 8", "server_count = 3", "fleet.server_count = 3"),
        ("link_weights = [0.5, 0.5]", "link_weights = [1.0]", "fleet.link_weights = [1.0]"),
        ('action = "leave"', 'action = "explode"', "events[0].action = 'explode'"),
        ("notice_s = 15", "", "events[0].action = 'leave': the field `notice_s` is required"),
        ("notice_s = 15", 'notice_s = 15\ndisk = "empty"', "events[0].disk = 'empty'"),
        ('action = "export"', 'action = "export"\nselect = "all"', "events[1].select = 'all'"),
        ('select = "owner:1"', 'select = "owner:2"', "events[3].select = 'owner:2'"),
        ('select = "owner:1"', 'select = ["zone:4"]', "events[3].select = 'zone:4'"),
        ('select = "leader"', 'select = "boss"', "events[4].select = 'boss'"),
        ('label = "crashed"', "", "events[5].select = 'label:crashed'"),
        ("at_s = 16", "at_s = 21", "events[5].at_s = 21"),
        ('outcome = "completes"', 'outcome = "works"', "expect.outcome = 'works'"),
        ("[job]", "[job", "invalid TOML"),
    ],
)
def test_malformed_scenario_names_field_and_value(tmp_path, capsys, old, new, expected):
    path = tmp_path / "scenario.toml"
    path.write_text(QUICK.read_text().replace(old, new))
    with pytest.raises(SystemExit) as exit_info:
        main(["scenario", "run", str(path), "--output", str(tmp_path / "output")])
    assert exit_info.value.code == 1
    assert expected in capsys.readouterr().err
    assert not (tmp_path / "output").exists()


def test_output_directory_with_other_files_is_left_alone(tmp_path):
    from livestage.testbed.scenarios.runner import RunOptions, ScenarioRunner

    validate_scenario(DEMO_SCENARIO)
    (tmp_path / "final.safetensors").write_text("a user's weights")
    with pytest.raises(InvalidInputError, match="which no scenario wrote"):
        ScenarioRunner(DEMO_SCENARIO, RunOptions(output_directory=tmp_path, is_loopback=True)).run()
    (tmp_path / "scenario.json").write_text('{"written_by": "another program"}')
    with pytest.raises(InvalidInputError, match="which no scenario wrote"):
        ScenarioRunner(DEMO_SCENARIO, RunOptions(output_directory=tmp_path, is_loopback=True)).run()
    assert (tmp_path / "final.safetensors").read_text() == "a user's weights"


def test_the_seed_draws_the_links():
    scenario = load_scenario(EXAMPLES / "evening_reclaim.toml")
    rates = scenario.draw_link_rates()
    assert rates == scenario.draw_link_rates() != replace(scenario, seed=99).draw_link_rates()
    assert set(rates) == {10, 25, 100} and 100 < rates.count(10) < 140


STATUS = SimpleNamespace(
    leader="leader",
    workers=[SimpleNamespace(name=name, zone=str(index % 2)) for index, name in enumerate("abcdefg")],
    stages=[
        StageStatus(stage=0, holders=("a", "b"), learners=("c",), offline=()),
        StageStatus(stage=1, holders=("d", "e", "f"), learners=(), offline=()),
    ],
    migrations=[
        SimpleNamespace(learner="c", sources=("b",), ended_unix_s=None),
        SimpleNamespace(learner="f", sources=("e",), ended_unix_s=1.0),
    ],
)


def select(action, selector, **fields):
    """`d` is stopped and `b` is under notice."""
    event = ScenarioEvent(at_s=0, action=action, select=selector, **fields)
    return sorted(
        select_targets(event, STATUS, {*"abcefg", "leader"}, {"b"}, {"hit": "ad"}, random.Random(0))
    )


@pytest.mark.parametrize(
    ("action", "selector", "expected"),
    [
        ("kill", "all", "abcefg"),
        ("kill", "zone:1", "bf"),
        ("kill", "holders", "abcef"),
        ("kill", "holders:0", "abc"),
        ("leave", "holders:0", "ac"),
        ("kill", "owners", "ae"),
        ("kill", ("owner:1", "leader"), ["e", "leader"]),
        ("kill", "migration_source", "b"),
        ("kill", "migration_target", "c"),
        ("kill", "label:hit", "a"),
        ("start", "label:hit", "d"),
        ("start", "all", ""),
    ],
)
def test_selectors(action, selector, expected):
    assert select(action, selector) == list(expected)


def test_count_is_an_upper_bound():
    assert [len(select("kill", "random", count=count)) for count in (None, 4, 100)] == [1, 4, 6]


def test_job_table_sets_the_shards_and_precisions(tmp_path):
    from livestage.testbed.scenarios.runner import create_scenario_job

    keys = {
        "data_parallel_size": 3,
        "computations_per_shard": 1,
        "gradient_bits": 4,
        "matmul_precision": "int8",
        "boundary_bits": 16,
    }
    lines = "".join(f"\n{key} = {value!r}" for key, value in keys.items())
    (path := tmp_path / "scenario.toml").write_text(QUICK.read_text().replace("[job]", f"[job]{lines}"))
    assert create_scenario_job(load_scenario(path)) == replace(
        create_scenario_job(load_scenario(QUICK)), **keys
    )
