"""New splits, token joins and backups keep every promise with a crash at each of their phases."""

from collections import Counter

import pytest

from livestage.coordinator import node
from livestage.protocol.messages import SplitOffer
from livestage.protocol.records import ControlKind
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage import worker_disk
from livestage.worker.machine import WorkerMachine
from tests.simulation import backups, joins, splits
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.network import LinkFault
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


def split_during_a_delayed_claim(monkeypatch: pytest.MonkeyPatch) -> None:
    """The claim of a restarted worker, as behind a slow disk, follows its offer and precedes the commit."""
    with create_simulation(0, SIX_SERVERS) as simulation:
        simulation.warm_up()
        cluster, scheduler, claim_files = simulation.cluster, simulation.scheduler, WorkerMachine._claim_files
        cluster.kill_node(worker := cluster.get_node("w0"))
        cluster.start_node(worker)
        machine, claim_s = worker.process.machine.machine, scheduler.now + 2

        def claim_late(self: WorkerMachine) -> None:
            if self is not machine or scheduler.now > claim_s:
                claim_files(self)

        monkeypatch.setattr(WorkerMachine, "_claim_files", claim_late)
        fault = LinkFault(None, frozenset(["w1"]), lambda item: isinstance(item, SplitOffer), is_holding=True)
        scheduler.call_later(2.5, cluster.network.remove_fault, cluster.network.add_fault(fault))
        scheduler.run_for(0.5)
        assert splits.run_split(simulation, 3, PhaseCrash(simulation, "split", None, "")).step


def test_claim_deletes_no_image_that_the_worker_has_reported(monkeypatch: pytest.MonkeyPatch) -> None:
    removal = Substitution(WorkerMachine.handle_event, " and self.phase is not WorkerPhase.CLAIMING", "")
    with monkeypatch.context() as patch:
        split_during_a_delayed_claim(patch)
    with mutate(removal), pytest.raises(Violation, match="P1"):
        split_during_a_delayed_claim(monkeypatch)


@pytest.mark.parametrize("name", ["w0", "w1", "w2", "w3"])
def test_split_replaces_a_worker_that_the_command_cannot_reach(name: str) -> None:
    with create_simulation(0, SIX_SERVERS) as simulation:
        simulation.warm_up()
        fault = LinkFault(
            None, frozenset([name]), lambda message: isinstance(message, SplitOffer), loss_probability=1.0
        )
        simulation.cluster.network.add_fault(fault)
        start_s = simulation.scheduler.now
        command = splits.run_split(simulation, 2, PhaseCrash(simulation, "split", None, ""))
        assert command.step and TIMEOUTS.demotion_s < simulation.scheduler.now - start_s < 10
        heal_and_require_progress(simulation, "split")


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
