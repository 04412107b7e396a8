"""Names the holder for which most recent commits have waited. Only the status reads it."""

from collections import defaultdict
from collections.abc import Mapping

from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.protocol.messages import Role
from livestage.protocol.status import SlowHolder
from livestage.protocol.timeouts import TIMEOUTS

MIN_COMMIT_COUNT = 4


class CommitDelays:
    """Judges consecutive windows, each of at least `TIMEOUTS.trend_s` and `MIN_COMMIT_COUNT` commits."""

    def __init__(self, fleet: Fleet, now: float) -> None:
        self._fleet = fleet
        self._slow_holder: SlowHolder | None = None
        self._start_window(now)

    def get_slow_holder(self) -> SlowHolder | None:
        worker = self._slow_holder and self._fleet.workers.get(self._slow_holder.worker)
        return self._slow_holder if worker and worker.is_live and worker.member.role is Role.HOLDER else None

    def handle_commit(self, delays_s: Mapping[str, float], now: float) -> None:
        """`delays_s` has the late voters, each with the time for which its stage waited."""
        self._commit_count += 1
        for name, delay_s in delays_s.items():
            self._delays_s[name].append(delay_s)
        if self._commit_count >= MIN_COMMIT_COUNT and now - self._start_time >= TIMEOUTS.trend_s:
            self._slow_holder = self._find_slow_holder()
            self._start_window(now)

    def _start_window(self, now: float) -> None:
        self._start_time, self._commit_count = now, 0
        self._delays_s: defaultdict[str, list[float]] = defaultdict(list)
        self._start_gaps_s = {name: worker.total_gap_s for name, worker in self._fleet.workers.items()}

    def _find_slow_holder(self) -> SlowHolder | None:
        """A slow holder also delays its replica in other stages, so its own lost time counts too."""
        scores: dict[SlowHolder, float] = {}
        for index, stage in enumerate(self._fleet.stages):
            for worker in stage.holders:
                delays_s = self._delays_s.get(name := worker.member.name, [])
                if 2 * len(delays_s) >= self._commit_count:
                    holder = SlowHolder(stage=index, worker=name, delay_s=sum(delays_s) / self._commit_count)
                    excess_s = worker.step_busy_s - min(other.step_busy_s for other in stage.holders)
                    scores[holder] = holder.delay_s + excess_s + self._compute_mean_gap(worker)
        return max(scores, key=scores.__getitem__, default=None)

    def _compute_mean_gap(self, worker: WorkerState) -> float:
        return (worker.total_gap_s - self._start_gaps_s.get(worker.member.name, 0.0)) / self._commit_count
