"""The facts of a healthy cluster, and a change of them for every condition."""

from msgspec.structs import replace

from livestage.protocol.messages import Role, WorkerCounters
from livestage.protocol.status import (
    ClusterFacts,
    CoordinatorStatus,
    DrainStatus,
    Halt,
    HaltReason,
    JobState,
    SlowHolder,
    StageStatus,
    StorageStatus,
    StoreMemberState,
    StoreMemberStatus,
    WorkerStatus,
)

UNIX_TIME = 1_800_000_000.0
HOSTS = ("c0", "c1", "c2")
OFFLINE = {"is_live": False}
DOWN = {"state": StoreMemberState.DOWN, "problem": "timeout"}
LAGGING = {"state": StoreMemberState.LAGGING, "problem": "it has no leader"}
DIVERGED = {"state": StoreMemberState.DIVERGED, "problem": "its contents differ"}


def create_worker(index):
    return WorkerStatus(
        name=f"w{index}",
        address=f"w{index}:1",
        zone="",
        role=Role.HOLDER if index < 6 else Role.SPARE,
        stage=index // 3 if index < 6 else None,
        is_live=True,
        is_draining=False,
        is_quarantined=False,
        is_permanent=False,
        durable_version=100,
        problem=None,
        counters=WorkerCounters(),
    )


def change_items(items, changes):
    return tuple(replace(item, **(changes or {}).get(item.name, {})) for item in items)


def create_facts(workers=None, coordinators=None, members=None, **fields):
    """Stage 0 has w0 to w2, stage 1 has w3 to w5, and w6 is a spare. Arguments map names to changes."""
    workers = change_items(map(create_worker, range(7)), workers)
    stages = tuple(
        StageStatus(
            stage=stage,
            holders=tuple(
                w.name for w in workers if w.stage == stage and w.is_live and w.role is Role.HOLDER
            ),
            learners=tuple(
                w.name for w in workers if w.stage == stage and w.is_live and w.role is Role.LEARNER
            ),
            offline=tuple(w.name for w in workers if w.stage == stage and not w.is_live),
        )
        for stage in range(2)
    )
    facts = ClusterFacts(
        unix_time=UNIX_TIME,
        coordinators=change_items(
            (CoordinatorStatus(name=name, is_live=True) for name in HOSTS), coordinators
        ),
        store_members=change_items(
            (StoreMemberStatus(name, StoreMemberState.HEALTHY) for name in HOSTS), members
        ),
        store_problem=None,
        unavailable_step=None,
        certificate_expiry_time=UNIX_TIME + 91 * 86400,
        job_name="job",
        job_id="job-1",
        has_initial_snapshot=False,
        state=JobState.RUNNING,
        halt=None,
        leader="c0",
        live_coordinators=HOSTS,
        term=1,
        membership_version=1,
        generation=0,
        head=100,
        tail=100,
        loss=0.5,
        step_time_s=2.0,
        step_wait_s=0.0,
        last_commit_time=UNIX_TIME - 1,
        longest_commit_interval_s=2.0,
        backlog_limit=1024,
        is_waiting_for_logs=False,
        throttle_s=0.0,
        learning_rate_scale=1.0,
        non_finite_step_count=0,
        last_non_finite_step=None,
        configured_holders=3,
        holders_per_stage=3,
        stages=stages,
        workers=workers,
        migrations=(),
        drains_at_risk=(),
        incidents=(),
    )
    return replace(facts, **fields)


LOST_STAGE = create_facts(
    workers=dict.fromkeys(("w0", "w1", "w2"), OFFLINE),
    state=JobState.HALTED,
    halt=Halt(reason=HaltReason.STAGE_LOST, stages=(0,), last_committed_step=100, last_holders=(), detail=""),
)
FILLING = StorageStatus(free_bytes=3 << 30, daily_log_bytes=1 << 30, time_to_full_s=3 * 86400.0)
AT_RISK = DrainStatus(worker="w0", is_released=False, expected_release_s=9.0, risk="no server can take over")

# The facts, their first condition's kind and severity, and a text that it must have.
CASES = [
    (create_facts(members={"c1": {"alarms": ("NOSPACE",)}}), "store_alarm", "critical", "NOSPACE on c1"),
    (
        create_facts(members={"c0": LAGGING, "c1": DOWN, "c2": DOWN}),
        "store_majority_lost",
        "critical",
        "c1, c2",
    ),
    (create_facts(members={"c1": DOWN}), "store_member_down", "warning", "etcd member c1"),
    (
        create_facts(members={"c2": {"unreachable_members": ("c1",)}}),
        "store_link_down",
        "warning",
        "c1 and c2",
    ),
    (create_facts(members={"c1": LAGGING}), "store_member_lagging", "warning", "etcd member c1"),
    (create_facts(members={"c1": DIVERGED}), "store_member_diverged", "warning", "c1 has diverged"),
    (create_facts(members=dict.fromkeys(HOSTS, DIVERGED)), "store_majority_lost", "critical", "differ"),
    (create_facts(store_problem="the store is behind"), "store_behind", "critical", "is behind"),
    (
        create_facts(coordinators={"c1": OFFLINE, "c2": OFFLINE}),
        "coordinator_majority_lost",
        "critical",
        "1 of 3",
    ),
    (create_facts(coordinators={"c2": OFFLINE}), "coordinator_down", "warning", "c2"),
    (create_facts(coordinators={"c2": {"is_refilling": True}}), "coordinator_refilling", "warning", "c2"),
    (create_facts(coordinators={"c2": {"is_voter": False}}), "coordinator_changing", "warning", "c2"),
    (
        create_facts(coordinators={"c2": {"disk_problem": "full"}}),
        "coordinator_disk_problem",
        "warning",
        "full",
    ),
    (create_facts(coordinators={"c2": {"damaged_step_count": 2}}), "log_damaged", "warning", "c2"),
    (
        create_facts(coordinators={"c2": {"storage": FILLING}}),
        "coordinator_disk_filling",
        "warning",
        "c2 in 3 days",
    ),
    (
        create_facts(coordinators={"c2": {"storage": StorageStatus(snapshot_problem="no space")}}),
        "snapshot_failed",
        "warning",
        "no space",
    ),
    (
        create_facts(backup_step=5, backup_time=UNIX_TIME - 3 * 86400, backup_due_time=UNIX_TIME - 1),
        "backup_overdue",
        "warning",
        "3 days old",
    ),
    (create_facts(unavailable_step=7), "log_unavailable", "critical", "step 7"),
    (
        create_facts(certificate_expiry_time=UNIX_TIME + 89 * 86400),
        "certificates_expiring",
        "warning",
        "89 days",
    ),
    (LOST_STAGE, "halted", "critical", "copy of stage 0"),
    (
        replace(LOST_STAGE, state=JobState.UNRESPONSIVE, halt=None),
        "stage_unresponsive",
        "critical",
        "stage 0",
    ),
    *(
        (
            create_facts(
                last_commit_time=UNIX_TIME - 960, longest_commit_interval_s=gap_s, feed_period_s=2.0
            ),
            "feed_idle",
            severity,
            "16 min",
        )
        for gap_s, severity in ((600.0, "critical"), (3000.0, "notice"))
    ),
    (
        create_facts({"w0": OFFLINE, "w1": OFFLINE}, state=JobState.DEGRADED),
        "degraded",
        "critical",
        "stage 0",
    ),
    (create_facts(tail=101, step_wait_s=8.0), "step_stuck", "critical", "Step 101"),
    (create_facts(tail=101, step_wait_s=16.0, step_time_s=None), "step_stuck", "critical", "16 s"),
    (create_facts({"w0": OFFLINE, "w1": OFFLINE}, state=JobState.STARTING), "starting", "warning", "stage 0"),
    (
        create_facts(
            coordinators={name: {"disk_problem": "full", "is_writable": False} for name in ("c1", "c2")}
        ),
        "coordinator_majority_lost",
        "critical",
        "full",
    ),
    *(
        (create_facts(coordinators={"c2": fields}), "coordinator_link_down", "warning", text)
        for fields, text in (
            ({"unreachable_coordinators": ("c1",)}, "c2 has no link to c1"),
            ({"unreachable_holders": ("w0", "w1")}, "holders of stage 0"),
            ({"unreachable_store_members": HOSTS}, "no link to etcd"),
        )
    ),
    (create_facts(state=JobState.PAUSED, last_commit_time=0.0), "paused", "notice", "step 100"),
    (create_facts(last_commit_time=UNIX_TIME - 40), "feed_idle", "notice", "40 s"),
    (create_facts(last_commit_time=UNIX_TIME - 1200), "feed_idle", "critical", "20 min"),
    (create_facts(tail=1000), "backlog_high", "warning", "900 batches"),
    (create_facts(tail=550, backlog_byte_share=0.99), "backlog_high", "warning", "99% of the queue's bytes"),
    (create_facts({"w1": {"is_starved": True}}), "worker_starved", "notice", "no CPU time on w1"),
    (
        create_facts(slow_holder=SlowHolder(stage=0, worker="w1", delay_s=1.5)),
        "slow_holder",
        "notice",
        "w1 slows the job: commits wait 1.50 s",
    ),
    (
        create_facts(members=dict.fromkeys(HOSTS, DOWN | {"problem": "404"})),
        "store_majority_lost",
        "critical",
        "(404)",
    ),
    (create_facts(last_non_finite_step=100), "non_finite_step", "warning", "Step 100"),
    (
        create_facts({"w0": {"drain_deadline": UNIX_TIME + 45}}, drains_at_risk=(AT_RISK,)),
        "drain_at_risk",
        "warning",
        "take over. Its deadline is in 45 s",
    ),
    (
        create_facts({"w3": OFFLINE, "w6": OFFLINE}, holders_per_stage=2),
        "low_redundancy",
        "warning",
        "stage 1",
    ),
    (create_facts(configured_holders=5), "fleet_too_small", "notice", "need 10"),
    (create_facts({"w6": {"problem": "disk full"}}), "worker_problem", "warning", "disk full"),
    (create_facts({"w6": {"is_quarantined": True}}), "worker_quarantined", "warning", "w6"),
]
