"""Blocks and crashes running holders in each phase of a commit."""

import contextlib

from tests.faults.harness import prepare_empty_spare

STAGE = 1


@contextlib.contextmanager
def hold_votes(run):
    """Let every stage but stage 0 vote for the next step, and yield that step."""
    with run.hold_at_gate(run.get_holders(0)[:1], "update") as arrivals:
        step = run.wait_for_blocked_head(arrivals)
        for name in run.get_holders(STAGE):
            run.wait_until(lambda name=name: run.get_recorded_step(name) == step, f"the record of {name}")
        yield step


@contextlib.contextmanager
def hold_holder(run, name, phase):
    with run.hold_at_gate([name], phase) as arrivals:
        yield run.wait_for_blocked_head(arrivals)


def crash_holder_in_each_commit_phase(run):
    for phase in ("forward", "backward", "update", "voted"):
        learner = prepare_empty_spare(run)
        target = run.get_holders(STAGE)[0]
        with run.hold_at_gate([learner], run.setup.get_replay_phase("forward"), False) as (arrival,):
            with hold_votes(run) if phase == "voted" else hold_holder(run, target, phase) as step:
                crash_s = run.kill_nodes([target])
                run.wait_until(lambda name=target: name not in run.get_holders(STAGE), "the detection")
            run.wait_until(arrival.exists, "the replacement's first step")
            assert run.recorder.head <= step
            run.kill_nodes([learner])
        run.start_nodes([target, learner])
        run.wait_for_commits(crash_s)
