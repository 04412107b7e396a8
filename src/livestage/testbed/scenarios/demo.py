"""The scenario of `livestage demo`: small enough for two cores, with migrations slow enough to watch."""

from livestage.testbed.scenarios.schema import Scenario, ScenarioEvent, ScenarioFleet, ScenarioJob

DEMO_SCENARIO = Scenario(
    name="demo",
    seed=7,
    duration_s=33,
    job=ScenarioJob(
        stage_count=3, stage_state_mb=300, activation_mb=4, step_period_s=0.75, holders_per_stage=3
    ),
    fleet=ScenarioFleet(server_count=12, zone_count=6, coordinator_count=1, link_mbps=(1000,), scale=100),
    events=(
        ScenarioEvent(at_s=0.4, action="throttle_cpu", select="owner:1", cpu_share=0.05, duration_s=7.5),
        ScenarioEvent(at_s=9.1, action="leave", select="holders:1", count=2, notice_s=20, label="reclaimed"),
        ScenarioEvent(at_s=18.8, action="kill", select="owner:2", label="crashed"),
        ScenarioEvent(at_s=28, action="start", select=("label:reclaimed", "label:crashed")),
    ),
)

INTRODUCTION = """\
A traffic forecaster trains in 3 pipeline stages on 12 server processes, with 3 holders per stage.
For the first 8 s, the first holder of stage 1 gets only 5% of its CPU time.
At 9 s, two holders of stage 1 are reclaimed, and their state migrates while training runs.
At 19 s, a holder of stage 2 crashes. At 28 s, all three servers return.
"""
