"""New splits, token joins and backups keep every promise with a crash at each of their phases."""

from collections import Counter

import pytest

from livestage.coordinator import node
from livestage.protocol.records import ControlKind
from livestage.storage import worker_disk
from tests.simulation import backups, joins, splits
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.phase_crashes import PhaseCrash
from tests.simulation.profiles import PHASE_CRASH_SEEDS, SEEDS_PER_GROUP, heal_and_require_progress, run_seed
from tests.simulation.scheduler import Violation
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation

SIX_SERVERS = Settings(server_count=6)
IGNORED_SPLIT_IMAGE = (
    Substitution(node._resolve_disk_stage, "if not split_step:", "if True:"),
    Substitution(worker_disk.delete_incomplete_files, " and not is_committed", ""),
)
"""Release 39ddf362 neither reported nor kept the image of a committed split."""


def split_with_crash(phase: str, victim: str, stage_count: int = 3) -> Counter[str]:
    with create_simulation(0, SIX_SERVERS) as simulation:
        simulation.warm_up()
        command = splits.run_split(simulation, stage_count, PhaseCrash(simulation, "split", phase, victim))
        simulation.scheduler.run_for(3)
        heal_and_require_progress(simulation, "split")
        assert command.step or splits.PHASES.index(phase) < splits.PHASES.index("committed")
    return simulation.scheduler.coverage


@pytest.mark.parametrize("victim", ["command", "leader", "workers", "fleet"])
@pytest.mark.parametrize("phase", splits.PHASES)
def test_split_survives_a_crash_at_each_phase(phase: str, victim: str) -> None:
    assert split_with_crash(phase, victim)[f"simulator.split_crash_{phase}"] == 1


def test_restart_after_a_split_loses_a_stage_if_its_image_is_ignored() -> None:
    with mutate(*IGNORED_SPLIT_IMAGE), pytest.raises(Violation, match=r"P1: stage \d of the split"):
        split_with_crash("committed", "workers")


@pytest.mark.parametrize("victim", ["command", "leader", "fleet"])
@pytest.mark.parametrize("phase", joins.PHASES)
def test_join_survives_a_crash_at_each_phase(phase: str, victim: str) -> None:
    with create_simulation(0, SIX_SERVERS) as simulation:
        simulation.warm_up()
        worker = joins.JoiningWorker(simulation)
        worker.join_fleet(PhaseCrash(simulation, "join", phase, victim))
        simulation.heal()
        worker.join_fleet(PhaseCrash(simulation, "join", None, ""))
        assert worker.is_registered() and simulation.scheduler.coverage[f"simulator.join_crash_{phase}"]
        worker.check_keys()


def back_up_with_crash(phase: str, victim: str) -> Counter[str]:
    """The paused job has a queue, and only the second backup deletes files."""
    with create_simulation(0, SIX_SERVERS) as simulation:
        simulation.warm_up()
        operator, no_crash = backups.BackupOperator(simulation), PhaseCrash(simulation, "backup", None, "")
        assert operator.create_backup(no_crash, keep_count=1)
        assert splits.run_split(simulation, 3, no_crash).step  # A snapshot is then due.
        simulation.require_full_stages()
        simulation.apply_control(ControlKind.PAUSE)
        simulation.scheduler.run_for(2)
        operator.create_backup(PhaseCrash(simulation, "backup", phase, victim), keep_count=1)
        heal_and_require_progress(simulation, "backup")
        assert operator.create_backup(no_crash, keep_count=1)
    return simulation.scheduler.coverage


@pytest.mark.parametrize("victim", ["command", "fleet"])
@pytest.mark.parametrize("phase", backups.PHASES)
def test_backups_survive_a_crash_at_each_phase(phase: str, victim: str) -> None:
    assert back_up_with_crash(phase, victim)[f"simulator.backup_crash_{phase}"] == 1


@pytest.mark.parametrize("first_seed", [PHASE_CRASH_SEEDS.start, PHASE_CRASH_SEEDS.start + SEEDS_PER_GROUP])
@pytest.mark.parametrize("offset", range(6))
def test_random_crashes_keep_every_promise(first_seed: int, offset: int) -> None:
    assert run_seed(first_seed + offset).violation is None
