"""Evaluates the alert rules with promtool."""

import json
import subprocess

from livestage.coordinator.api.metrics import format_metrics
from livestage.coordinator.health import assess_cluster
from livestage.protocol.nodes import CoordinatorConfig, StoreConfig, TlsConfig
from tests.commands import ROOT
from tests.operations.helpers import create_job


def list_series(facts, validations=()):
    """Return promtool's input for 25 scrapes of the metrics of `facts`."""
    status = assess_cluster(facts)
    config = CoordinatorConfig(
        tls=TlsConfig(authority="", certificate="", key=""),
        coordinators=(),
        name="c0",
        manifest="",
        data_directory="",
        store=StoreConfig(kind="etcd"),
    )
    series = []
    for line in (
        format_metrics(status, status.conditions, config, create_job(), validations).decode().splitlines()
    ):
        if not line.startswith("#"):
            name, value = line.rsplit(" ", 1)
            series.append({"series": name, "values": f"{value}+0x25"})
    return series


def create_alert_test(facts, expected_severity):
    selector = f', severity="{expected_severity}"' if expected_severity else ""
    query = {
        "expr": f'max(ALERTS{{alertstate="firing"{selector}}})',
        "eval_time": "25m",
        "exp_samples": [{"labels": "{}", "value": 1}] if expected_severity else [],
    }
    return {
        "name": repr(assess_cluster(facts).conditions),
        "interval": "1m",
        "input_series": list_series(facts),
        "promql_expr_test": [query],
    }


def run_promtool(directory, tests, evaluation_interval="1m"):
    path, rule_files = directory / "tests.yml", [str(ROOT / "deploy" / "alerts.yml")]
    path.write_text(
        json.dumps({"rule_files": rule_files, "evaluation_interval": evaluation_interval, "tests": tests})
    )
    for arguments in (
        ["test", "rules", path],
        ["check", "config", "--syntax-only", ROOT / "deploy" / "prometheus.yml"],
    ):
        result = subprocess.run(["promtool", *arguments], capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
