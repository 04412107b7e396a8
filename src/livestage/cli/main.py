"""The `livestage` command. It imports only the module of the command that runs.

Each module exposes a typer `app`. One with a single command runs it directly, and one with several is a
command group.
"""

import atexit
import difflib
import gc
import importlib
import os
import signal
import sys
from collections.abc import Sequence

from livestage import __version__
from livestage.executor.hash_seed import restart_with_fixed_hash_seed
from livestage.protocol.errors import LivestageError

EXIT_FAILURE = 1
EXIT_USAGE = 2

COMMAND_GROUPS: dict[str, dict[str, str]] = {
    "Try it on one host": {
        "demo": "Train through a reclaim, a crash and a return, then replay the log.",
        "cluster": "Start coordinators and workers on this host.",
        "scenario": "Run a fault scenario on real processes and check the promises.",
        "check": "Test a job's model for shapes, determinism, sizes and speed.",
    },
    "Set up a fleet": {
        "init": "Write certificates and configuration for every node.",
        "coordinator": "Run one coordinator.",
        "worker": "Run one worker.",
        "token": "Issue an expiring token with which workers join.",
        "start": "Start the job without the workers that the coordinators wait for.",
    },
    "Train": {
        "feed": "Submit batches from CSV files or standard input.",
        "schema": "Print how the feed reads a source's columns, as a file for --schema.",
        "status": "Show whether training is healthy and, if not, what to do.",
        "events": "List what happened: drains, crashes, halts, elections and stalls.",
        "trace": "Show where the time of a step goes, across all servers.",
        "dashboard": "Open the live dashboard on a loopback port.",
        "validate": "Measure the loss and metrics on held-out data, on the fleet.",
        "tensorboard": "Write the loss curves as TensorBoard event files.",
        "pause": "Stop training after the steps in progress.",
        "resume": "Continue after a pause.",
        "learning-rate": "Scale the learning rate from the next step on.",
        "update": "Change the code or the settings of the running job.",
        "export": "Write a snapshot of one committed step.",
        "evaluate": "Measure a forecaster snapshot's error on a data set.",
        "forecast": "Write or serve the next values of each series, from the fleet or a snapshot.",
    },
    "Operate": {
        "safe-to-stop": "Say whether workers, coordinators or etcd members may be stopped now.",
        "drain": "Move stages off servers, and wait until they are safe to take.",
        "uncordon": "Return drained or quarantined servers to service.",
        "change-coordinators": "Add, remove or move a coordinator, with its etcd member.",
        "revoke": "Refuse a certificate from now on.",
        "renew": "Replace every certificate and key of a running fleet.",
        "skip-step": "Commit the next step without an update.",
        "rollback": "Continue the job from the state of an earlier step.",
        "backup": "Make or extend a backup of the running job.",
        "restore": "Continue a backup's job on a fleet whose disks are empty.",
        "recover": "Rebuild lost stages from the log.",
        "history": "Choose between two histories of a job, and keep all batches.",
        "log": "Show, verify, copy or trim the step log, or resubmit its batches.",
        "replay": "Recompute the weights from a log, without a cluster.",
    },
}
COMMANDS = [name for group in COMMAND_GROUPS.values() for name in group]
_MODEL_COMMANDS = (
    "check",
    "cluster",
    "demo",
    "evaluate",
    "export",
    "feed",
    "forecast",
    "init",
    "log",
    "recover",
    "replay",
    "restore",
    "rollback",
    "scenario",
    "update",
    "validate",
)
"""These run model code, or fork the processes that do."""


def format_help() -> str:
    lines = [
        "Usage: livestage COMMAND [ARGS]...",
        "",
        "Pipeline-parallel PyTorch training that continues while servers leave, return and fail.",
    ]
    for title, commands in COMMAND_GROUPS.items():
        lines += ["", f"{title}:", *(f"  {name:<21}{summary}" for name, summary in commands.items())]
    return "\n".join([*lines, "", "`livestage COMMAND --help` lists a command's options."])


def run_command(name: str, arguments: Sequence[str]) -> None:
    app = importlib.import_module(f"livestage.cli.{name.replace('-', '_')}").app
    import typer.main

    from livestage.cli.local_paths import require_local_paths

    require_local_paths(app)
    # Formatting help with rich costs more than 0.1 s of imports.
    app.rich_markup_mode = None
    app._add_completion = False
    typer.main.get_command(app).main(list(arguments), prog_name=f"livestage {name}")


def main(arguments: Sequence[str] | None = None) -> None:
    name, *rest = (sys.argv[1:] if arguments is None else arguments) or ["--help"]
    if name in ("--help", "-h"):
        print(format_help())
        return
    if name == "--version":
        print(f"livestage {__version__}")
        return
    if name not in COMMANDS:
        matches = difflib.get_close_matches(name, COMMANDS, n=1)
        hint = f"Did you mean {matches[0]!r}?" if matches else "See `livestage --help`."
        print(f"error: no command {name!r}. {hint}", file=sys.stderr)
        sys.exit(EXIT_USAGE)
    if arguments is None and name in _MODEL_COMMANDS:
        restart_with_fixed_hash_seed()
    atexit.register(
        gc.freeze
    )  # The collections at interpreter exit take a quarter of a short command's time.
    try:
        run_command(name, rest)
    except BrokenPipeError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        sys.exit(128 + signal.SIGPIPE)
    except (LivestageError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(EXIT_FAILURE)
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
