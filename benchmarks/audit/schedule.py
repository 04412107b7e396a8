"""A seeded schedule of episodes on a local cluster. After each, the fleet is healthy and has all holders.

The seed fixes the order of episodes and every draw. The targets also depend on the placement at that time.
"""

import random
import time
from collections.abc import Sequence

from benchmarks.audit.faults import FaultEpisodes
from benchmarks.audit.history_episodes import HistoryEpisodes
from benchmarks.audit.injector import MAX_CRASH_STALL_S, RECOVERY_TIMEOUT_S, FaultInjector
from benchmarks.audit.operator_episodes import OperatorEpisodes
from benchmarks.audit.recorder import Recorder
from benchmarks.audit.revision_episodes import RevisionEpisodes
from livestage.testbed.cluster import LocalCluster

EPISODE_GROUPS = {"faults": FaultEpisodes, "operator": OperatorEpisodes, "histories": HistoryEpisodes}
REVISION_GROUP = "revisions"
"""It runs once and alone, because the other groups rebuild workers' states with the initial job."""


def run_episodes(cluster: LocalCluster, recorder: Recorder, names: Sequence[str], duration_s: float) -> None:
    """Run the episodes and groups `names` in a shuffled order, and repeat until `duration_s` has passed."""
    seed, generator = recorder.history.seed, random.Random()
    groups = {REVISION_GROUP: RevisionEpisodes} if REVISION_GROUP in names else EPISODE_GROUPS
    episodes = [
        (name, episode)
        for group_name, group in groups.items()
        for name, episode in group(cluster, recorder, generator).list_episodes()
        if not names or name in names or group_name in names
    ]
    if unknown := set(names) - groups.keys() - dict(episodes).keys():
        raise ValueError(f"--episode {sorted(unknown)}: expected one of {list(groups)}, or their episodes")
    duration_s = 0 if REVISION_GROUP in groups else duration_s
    injector = FaultInjector(cluster, recorder, generator)
    injector.wait_for_recovery("start", RECOVERY_TIMEOUT_S)
    for node in cluster.node_names:
        cluster.save_disk_image(node)
    start_time, index = time.monotonic(), 0
    order = random.Random(f"{seed}/order")
    while True:
        for name, run_episode in order.sample(episodes, len(episodes)):
            generator.seed(f"{seed}/episode/{(index := index + 1)}")
            print(f"{time.monotonic() - start_time:6.1f} s  step {recorder.head}  {name}", flush=True)
            run_episode()
            injector.wait_for_recovery(f"after {name}", MAX_CRASH_STALL_S)
            for node in generator.sample(cluster.node_names, 3):
                cluster.save_disk_image(node)
            if time.monotonic() - start_time > duration_s and index >= len(episodes):
                return
