"""The part of a coordinator's or worker's machine: it runs the node, and stops it for its planned outage."""

import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor, wait

from benchmarks.machines import observation
from benchmarks.machines.node import Node
from benchmarks.reference import plan
from benchmarks.time_table import machine_load
from livestage.protocol.config_files import replace_file
from livestage.testbed.linux import ResourceUsage


def run_server(options: Namespace) -> None:
    """Return at the end of the run. After a power loss, a new call continues with the same data."""
    name, observer = plan.get_node_name(options.index), (options.hosts[0], options.port)
    job_id, files = observation.wait_for_value(observer, name, tuple[str, dict[str, bytes]])
    directory = options.work_directory / job_id / name
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    for file_name, content in files.items():
        replace_file(directory / file_name, content, 0o600)

    with (options.output / f"{name}.log").open("ab") as log_file, ThreadPoolExecutor(1) as pool:
        interval_s = observation.compute_heartbeat_interval(len(options.hosts))
        node = Node(name, directory, directory / "data", observer, log_file, interval_s)
        node.start_processes()
        machine_load.start_sampling(options.output / f"{name}.load.jsonl", node.read_cpu_times)
        start = observation.wait_for_value(observer, plan.START_KEY, plan.RunStart)
        end = pool.submit(observation.wait_for_value, observer, plan.END_KEY, bool)
        outage = plan.plan_outages(options, start).get(name)

        def wait_for_end(time_s: float | None) -> bool:
            return bool(wait([end], None if time_s is None else start.unix_s + time_s - time.time()).done)

        def run_node_until(time_s: float | None, initial_usage: ResourceUsage) -> None:
            start_s = time.monotonic()
            if outage is not None and outage.kind == "freeze":
                wait_for_end(outage.stop_s)
                with node.freeze_processes():
                    wait_for_end(outage.restart_s)
            wait_for_end(time_s)
            usage = node.read_usage()
            report = {
                "kind": "usage",
                "node": name,
                "duration_s": time.monotonic() - start_s,
                "cpu_s": usage.cpu_s - initial_usage.cpu_s,
                "disk_write_bytes": usage.disk_write_bytes - initial_usage.disk_write_bytes,
                "peak_memory_bytes": usage.peak_memory_bytes,
                "exit_codes": node.kill_processes(),
            }
            observation.send_report(observer, report)

        if outage is None or outage.kind == "freeze" or time.time() > start.unix_s + outage.restart_s:
            run_node_until(None, node.read_usage())
        else:
            run_node_until(outage.stop_s, node.read_usage())
            if not wait_for_end(outage.restart_s):
                node.start_processes()
                run_node_until(None, ResourceUsage())
        node.report_disk()
