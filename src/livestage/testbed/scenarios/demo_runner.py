"""Runs the demo, measures what its slow server cost, and forecasts on its fleet before the servers stop."""

import statistics
from collections.abc import Iterator

from livestage.forecasting.fleet_forecast import FleetForecaster
from livestage.forecasting.jobs import iterate_series_batches, load_job_series
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobConfig
from livestage.testbed.checking.history import History
from livestage.testbed.checking.recorder import Recorder
from livestage.testbed.checking.timeline import Timeline
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.scenarios.runner import ScenarioRunner, create_scenario_job

SHOWN_VALUE_COUNT = 4


def describe_slow_servers(history: History) -> Iterator[str]:
    """Compare the steps that started during each slowdown with those of the warm-up."""
    steps = Timeline(history).steps[: len(history.commits)]
    for fault in (fault for fault in history.faults if fault.kind == "slow"):
        slow_steps = [timing for timing in steps if fault.start_s <= timing.start_s < fault.get_end_s()]
        for label, timings in (("Before", steps[: history.warmup_step_count]), ("While", slow_steps)):
            if timings:
                median_s = statistics.median(timing.service_s for timing in timings)
                commits = (history.commits[timing.step - 1].summary for timing in timings)
                vote_count = sum(fault.node in voters for commit in commits for voters in commit.voters)
                yield (
                    f"{label} {fault.node} was slow, the median step took {median_s:.3f} s, "
                    f"and {vote_count} of {len(timings)} commits used its result"
                )


class DemoRunner(ScenarioRunner):
    def _create_workload(self) -> tuple[JobConfig, Iterator[bytes]]:
        job, seed = create_scenario_job(self._scenario), self._scenario.seed
        self._series = load_job_series(job, self._options.data_path, seed)
        return job, iterate_series_batches(job, self._series, seed)

    def _collect_results(self, cluster: LocalCluster, recorder: Recorder) -> None:
        for line in describe_slow_servers(recorder.history):
            self._on_message(line)
        try:
            refresh = FleetForecaster(cluster.client).forecast_series(lambda _: self._series)
        except LivestageError as error:
            self._errors.append(f"the forecast failed: {error}")
        else:
            name, _, _, values = refresh.forecasts[0]
            last, following = (
                ", ".join(f"{value:.4g}" for value in part)
                for part in (self._series[0].values[-SHOWN_VALUE_COUNT:], values[:SHOWN_VALUE_COUNT, 0])
            )
            self._on_message(f"The fleet has forecast {len(refresh.forecasts)} series at step {refresh.step}")
            self._on_message(f"  {name} ends with {last}, and its forecast is {following}")
        super()._collect_results(cluster, recorder)
