"""The smallest job for a local cluster."""

from livestage.forecasting.jobs import create_forecaster_job

JOB = create_forecaster_job(stage_count=1, holders_per_stage=2)
