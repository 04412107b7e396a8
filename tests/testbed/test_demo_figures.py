"""The demo's figures of its slow server follow the recorded history."""

from msgspec.structs import replace

from livestage.testbed.checking.history import Fault
from livestage.testbed.scenarios.demo_runner import describe_slow_servers
from tests.support.scenario_runs import create_run


def test_slow_server_that_delays_steps_is_reported_with_its_cost():
    history, _ = create_run()
    history.faults = [
        Fault(node="c", kind="slow", start_s=0.5, end_s=4.5),
        Fault(node="a", kind="crash", start_s=6.0),
    ]
    for commit in history.commits[11:15]:
        commit.observed_s += 0.25
    history.commits[12].summary = replace(history.commits[12].summary, voters=(("a", "b"), ("d", "e")))
    assert list(describe_slow_servers(history)) == [
        "Before c was slow, the median step took 0.500 s, and 10 of 10 commits used its result",
        "While c was slow, the median step took 0.750 s, and 3 of 4 commits used its result",
    ]
