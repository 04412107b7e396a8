"""Runs the demo, and forecasts on its fleet before the servers stop."""

from collections.abc import Iterator

from livestage.forecasting.fleet_forecast import FleetForecaster
from livestage.forecasting.jobs import iterate_series_batches, load_job_series
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobConfig
from livestage.testbed.checking.recorder import Recorder
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.scenarios.runner import ScenarioRunner, create_scenario_job

SHOWN_VALUE_COUNT = 4


class DemoRunner(ScenarioRunner):
    def _create_workload(self) -> tuple[JobConfig, Iterator[bytes]]:
        job, seed = create_scenario_job(self._scenario), self._scenario.seed
        self._series = load_job_series(job, self._options.data_path, seed)
        return job, iterate_series_batches(job, self._series, seed)

    def _collect_results(self, cluster: LocalCluster, recorder: Recorder) -> None:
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
