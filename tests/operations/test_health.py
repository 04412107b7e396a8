"""The definition of health, the answer to "is it safe to stop?", and the alert rules."""

import itertools
import json
import re
import shutil

import pytest

from livestage.cli.status import format_details
from livestage.coordinator.health import assess_cluster, find_feed_period, find_longest_recurring_interval
from livestage.coordinator.stop_safety import assess_stop
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.health import ConditionKind, Severity
from livestage.protocol.status import Bottleneck, SlowHolder
from livestage.protocol.validation import ValidationResult
from tests.commands import ROOT
from tests.operations.facts import (
    CASES,
    DIVERGED,
    DOWN,
    FILLING,
    LAGGING,
    LOST_STAGE,
    OFFLINE,
    UNIX_TIME,
    create_facts,
)
from tests.support.alerts import create_alert_test, list_series, run_promtool


@pytest.mark.parametrize(("facts", "kind", "severity", "text"), CASES, ids=[case[1] for case in CASES])
def test_fault_gives_its_condition(facts, kind, severity, text):
    status = assess_cluster(facts)
    assert (status.conditions[0].kind.value, status.severity.value) == (kind, severity)
    assert text in status.conditions[0].message
    assert status.severity.is_healthy or "Healthy" not in status.summary


def test_every_kind_has_a_case():
    assert {case[1] for case in CASES} == {kind.value for kind in ConditionKind}


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"workers": {"w6": OFFLINE}},
        {"tail": 101, "step_time_s": 60.0, "step_wait_s": 100.0},
        {"tail": 101, "throttle_s": 4.0, "step_wait_s": 8.0},
        {"last_commit_time": UNIX_TIME - 3000, "longest_commit_interval_s": 3600.0},
        {"last_non_finite_step": 99},
    ],
)
def test_normal_operation_gives_no_condition(fields):
    status = assess_cluster(create_facts(**fields))
    assert (status.conditions, status.severity, status.advice) == ((), Severity.OK, None)


def test_operator_is_asked_for_servers_only_if_no_spare_is_live():
    assert "Start" not in assess_cluster(create_facts({"w0": OFFLINE})).advice
    assert "Start" in assess_cluster(create_facts({"w0": OFFLINE, "w6": OFFLINE})).advice


def test_alarm_is_not_reported_as_a_lost_majority():
    facts = create_facts(
        coordinators={"c1": OFFLINE, "c2": OFFLINE}, members={"c1": {"alarms": ("NOSPACE",)}}
    )
    assert [condition.kind for condition in assess_cluster(facts).conditions] == [ConditionKind.STORE_ALARM]


@pytest.mark.parametrize(
    ("intervals_s", "expected_s"),
    [
        ([], 0),
        ([3600], 3600),
        ([1, 1, 300, 1], 1),
        ([1, 120, 1, 300, 1, 45], 1),
        ([*[1] * 20, 290, *[1] * 20, 300, 1, 4000], 300),
    ],
)
def test_feed_period_includes_gaps_between_bursts_and_excludes_outages(intervals_s, expected_s):
    assert find_longest_recurring_interval(list(itertools.accumulate(intervals_s, initial=0))) == expected_s


@pytest.mark.parametrize(
    ("intervals_s", "expected_s"),
    [
        ([], 0),
        ([3600], 3600),
        ([*[2] * 150, 600] * 3, 2),
        ([*[60] * 50, 900] * 2, 60),
        ([*[2] * 15, 30] * 20, 30),
        ([*[1] * 20, 290, *[1] * 20, 300, 1, 4000], 300),
    ],
)
def test_feed_period_excludes_a_few_similar_outages(intervals_s, expected_s):
    assert find_feed_period(list(itertools.accumulate(intervals_s, initial=0))) == expected_s


def create_follower_facts(**fields):
    return create_facts(coordinators={"c1": fields, "c2": fields})


@pytest.mark.parametrize(
    ("facts", "safe", "unsafe"),
    [
        (create_facts(), ["w0 w3 w6 c0", "etcd/c0 coordinator/c1"], ["w0 w1", "c0 c1", "etcd/c0 etcd/c1"]),
        (create_facts({"w0": OFFLINE}), ["w0", "w3"], ["w1"]),
        (create_facts({"w0": {"is_draining": True}}), ["w0"], ["w1"]),
        (LOST_STAGE, ["w6"], ["w0", "w3"]),
        (create_facts(members={"c1": DOWN}), ["c1", "coordinator/c0"], ["c0", "etcd/c2"]),
        (create_facts(members={"c1": LAGGING}), ["c1"], ["c0"]),
        (
            create_facts(members={"c1": {"unreachable_members": ("c2",)}}),
            ["c1", "c2", "coordinator/c0"],
            ["c0", "etcd/c0"],
        ),
        (create_facts(coordinators={"c1": OFFLINE}), ["c1", "etcd/c0"], ["c0"]),
        (create_facts(coordinators={"c1": {"is_refilling": True}}), ["c1"], ["coordinator/c2"]),
        (create_facts(coordinators={"c1": {"damaged_step_count": 1}}), ["c1"], ["c0"]),
        (create_facts(coordinators={"c1": {"unreachable_coordinators": ("c2",)}}), ["c1", "c2"], ["c0"]),
        (create_facts(coordinators={"c1": {"unreachable_coordinators": ("c0",)}}), ["c0", "c1"], ["c2"]),
        (create_facts(coordinators={"c1": {"unreachable_holders": ("w0", "w1")}}), ["c0", "c2"], []),
        (create_follower_facts(unreachable_holders=("w0", "w1")), ["c1", "etcd/c0"], ["c0"]),
        (create_follower_facts(unreachable_holders=("w0",)), ["c0", "c0 w0", "w1"], ["c0 w1"]),
        (create_follower_facts(unreachable_store_members=("c1", "c2")), ["coordinator/c0"], ["c0"]),
    ],
)
def test_nodes_are_safe_to_stop_only_if_the_others_suffice(facts, safe, unsafe):
    assert [nodes for nodes in safe + unsafe if assess_stop(facts, nodes.split()).is_safe] == safe


def test_operator_is_told_to_replace_a_diverged_member():
    facts = create_facts(members={"c1": DIVERGED})
    assert "Replace it" in assess_cluster(facts).advice
    assert "Replace the diverged etcd member of c1" in assess_stop(facts, ["c0"]).reasons[0]
    assert assess_stop(facts, ["c1"]).is_safe


@pytest.mark.parametrize("node", ["w9", "etcd/w0", "coordinator/", "etcd/coordinator/c0"])
def test_unknown_node_is_an_error_and_not_safe(node):
    with pytest.raises(InvalidInputError, match=node):
        assess_stop(create_facts(), ["w0", node])


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_each_lasting_condition_fires_an_alert_of_its_severity(tmp_path):
    tests = [create_alert_test(create_facts(), None)]
    tests += [create_alert_test(facts, severity) for facts, _, severity, _ in CASES]
    for series in ("livestage_is_leader", 'up{job="livestage"}'):
        without_leader = {"input_series": [{"series": series, "values": "0+0x25"}]}
        tests.append(create_alert_test(create_facts(), "critical") | without_leader)
    run_promtool(tmp_path, tests)


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_every_alert_fires_although_every_eighth_scrape_finds_no_leader(tmp_path):
    gauges = {f'livestage_condition{{kind="{case[1]}",severity="{case[2]}"}}': 1 for case in CASES}
    gauges |= {'livestage_halt{reason="stage_lost"}': 1, "livestage_healthy": 0, "livestage_is_leader": 1}
    gauges |= create_accuracy_gauges(mae=2, unix_time=0)
    series = {name: " ".join([f"{value}x6 stale"] * 20) for name, value in gauges.items()}
    series['up{job="livestage"}'] = "0x160"
    series["livestage_non_finite_steps_total"] = series["livestage_worker_corruptions_total"] = "0+1x160"
    names = re.findall(r"- alert: (\w+)", (ROOT / "deploy" / "alerts.yml").read_text())
    query = {
        "expr": 'max by (alertname) (max_over_time(ALERTS{alertstate="firing"}[40m]))',
        "eval_time": "39m",
        "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in names],
    }
    inputs = [{"series": name, "values": values} for name, values in series.items()]
    run_promtool(tmp_path, [{"interval": "15s", "input_series": inputs, "promql_expr_test": [query]}], "15s")


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_one_non_finite_step_between_scrapes_fires_an_alert_for_15_minutes(tmp_path):
    series = [{"series": "livestage_non_finite_steps_total", "values": "7x9 8x20"}]
    queries = [
        {
            "expr": 'max(ALERTS{alertname="LivestageNonFiniteSteps",alertstate="firing"})',
            "eval_time": f"{minute}m",
            "exp_samples": [{"labels": "{}", "value": 1}] * is_firing,
        }
        for minute, is_firing in [(9, False), (10, True), (23, True), (26, False)]
    ]
    run_promtool(tmp_path, [{"interval": "1m", "input_series": series, "promql_expr_test": queries}])


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_alert_fires_for_each_scrape_job_whose_coordinators_are_all_down(tmp_path):
    series = [
        {"series": f'up{{job="{job}"}}', "values": "1x5 0x60"} for job in ("alarms", "livestage-2", "router")
    ]
    series.append({"series": 'livestage_is_leader{job="alarms"}', "values": "1x5 stale"})
    query = {
        "expr": 'max by (job) (ALERTS{alertname="LivestageNoLeader",alertstate="firing"})',
        "eval_time": "60m",
        "exp_samples": [{"labels": f'{{job="{job}"}}', "value": 1} for job in ("alarms", "livestage-2")],
    }
    run_promtool(tmp_path, [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}])


def create_accuracy_gauges(mae, unix_time):
    return {
        'livestage_validation_metric{name="live",metric="mae"}': mae,
        'livestage_validation_metric{name="live",metric="seasonal_mae"}': 1,
        'livestage_validation_timestamp_seconds{name="live"}': unix_time,
    }


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
@pytest.mark.parametrize(
    ("mae", "unix_time", "is_firing"), [(2, 0, True), (0.9, 0, False), (2, -86400, False)]
)
def test_alert_fires_while_recent_forecasts_are_worse_than_the_naive_ones(
    tmp_path, mae, unix_time, is_firing
):
    gauges = create_accuracy_gauges(mae, unix_time)
    series = [{"series": name, "values": f"{value}+0x60"} for name, value in gauges.items()]
    query = {
        "expr": 'max(ALERTS{alertname="LivestageForecastWorseThanNaive",alertstate="firing"})',
        "eval_time": "45m",
        "exp_samples": [{"labels": "{}", "value": 1}] * is_firing,
    }
    run_promtool(tmp_path, [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}])


@pytest.mark.parametrize("other_state", [{}, LAGGING])
def test_advice_to_start_an_etcd_member_excepts_one_that_missed_a_restore(other_state):
    members = {"c0": other_state, "c1": DOWN, "c2": other_state}
    advice = assess_cluster(create_facts(members=members)).advice
    assert "old images" in advice and "replace" in advice


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_each_query_of_the_grafana_dashboard_has_a_result_from_the_served_metrics(tmp_path):
    bottleneck = Bottleneck(stage=0, workers=("w0",), duration_s=1.0)
    facts = create_facts(
        coordinators={"c2": {"storage": FILLING}},
        slowest_stage=bottleneck,
        slowest_link=bottleneck,
        backup_time=UNIX_TIME,
    )
    result = ValidationResult(name="june", step=1, loss=1.0, metrics={}, row_count=1, unix_time=0)
    series = list_series(facts, [result])
    text = (ROOT / "deploy" / "grafana.json").read_text()
    assert set(re.findall(r"livestage_\w+", text)) <= {item["series"].partition("{")[0] for item in series}
    # The series have no scrape job, and an empty label matches a missing one.
    panels = json.loads(text.replace("$job", ""))["panels"]
    queries = [
        {
            "expr": f"group({target['expr']})",
            "eval_time": "10m",
            "exp_samples": [{"labels": "{}", "value": 1}],
        }
        for panel in panels
        for target in panel["targets"]
    ]
    assert len(queries) >= len(panels) > 0
    run_promtool(tmp_path, [{"interval": "1m", "input_series": series, "promql_expr_test": queries}])


def test_gap_within_the_period_of_the_feed_is_idle_and_no_condition():
    status = assess_cluster(create_facts(last_commit_time=UNIX_TIME - 40, feed_period_s=75.0))
    assert (status.is_idle, status.conditions) == (True, ())
    assert status.summary.startswith("Idle at step 100: no batch has arrived for 40 s.")
    assert not assess_cluster(create_facts(last_commit_time=UNIX_TIME - 20)).is_idle


@pytest.mark.parametrize("is_spare_live", [False, True])
def test_advice_for_a_slow_holder_says_whether_a_server_is_free(is_spare_live):
    slow_holder = SlowHolder(stage=0, worker="w1", delay_s=1.0)
    status = assess_cluster(create_facts({"w6": {"is_live": is_spare_live}}, slow_holder=slow_holder))
    assert ("No server is free" in status.advice) != is_spare_live


def test_status_names_the_nodes_with_another_software_version():
    versions = {f"w{index}": {"software_version": "0.6.0" if index == 4 else "0.5.0"} for index in range(7)}
    status = assess_cluster(create_facts(versions, {"c1": {"software_version": "0.6.0"}}))
    assert "Software      0.5.0 on 6 nodes; 0.6.0 on c1, w4" in format_details(status)
