"""`livestage init`."""

from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.output import show_progress
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.text import format_names

app = typer.Typer()


@app.command()
def initialize_fleet(
    fleet_file: Annotated[Path, typer.Option("--fleet", metavar="FLEET.toml", help="The machines.")],
    job_file: Annotated[
        Path | None, typer.Argument(metavar="[JOB.toml]", help="The job. Omit it with --update.")
    ] = None,
    output_directory: Annotated[Path, typer.Option("--output", "-o", help="The fleet's directory.")] = Path(
        "fleet"
    ),
    is_update: Annotated[
        bool, typer.Option("--update", help="Add or reconfigure nodes and operators of an existing fleet.")
    ] = False,
    reissued_names: Annotated[
        list[str] | None,
        typer.Option("--reissue", metavar="NAME", help="Update, and replace this node's or operator's keys."),
    ] = None,
    is_for_restore: Annotated[
        bool, typer.Option("--for-restore", help="Update, with any coordinators, after their disks are lost.")
    ] = False,
) -> None:
    """Write certificates and configuration: one directory for each node and one for each operator."""
    from livestage.protocol.config_files import load_config
    from livestage.protocol.job import JobConfig
    from livestage.provisioning.credentials import (
        list_removed_credentials,
    )
    from livestage.provisioning.etcd_revocations import describe_etcd_revocation
    from livestage.provisioning.fleet import (
        APPLIED_FLEET_PATH,
        FLEET_NAME,
        FleetConfig,
        check_new_fleet,
        create_fleet,
        load_applied_fleet,
        update_fleet,
    )
    from livestage.provisioning.obsolete_keys import send_obsolete_keys
    from livestage.provisioning.restore_preparation import prepare_restore

    fleet = load_config(fleet_file, FleetConfig)
    hosts = sorted({coordinator.host for coordinator in fleet.coordinators})
    if (fleet.external_store.kind if fleet.external_store else fleet.store) == "sqlite" and len(hosts) > 1:
        raise InvalidInputError(f"store = 'sqlite': it needs all coordinators on one host, not on {hosts}")
    if is_update or reissued_names or is_for_restore:
        if job_file is not None:
            raise InvalidInputError(f"JOB.toml = {str(job_file)!r}: omit it, since an update keeps the job")
        previous = load_applied_fleet(output_directory)
        if not (output_directory / APPLIED_FLEET_PATH).exists() and fleet_file.samefile(
            output_directory / FLEET_NAME
        ):
            raise InvalidInputError(
                f"--fleet = {str(fleet_file)!r}: it is the only record of the previous fleet. Copy it out of "
                f"{output_directory}, undo your changes in the original, and pass the copy"
            )
        if is_for_restore:
            prepare_restore(output_directory, fleet, reissued_names or ())
            print("Copy every node's and client's directory to its machine, and see docs/backups.md#restore.")
            return
        if names := update_fleet(output_directory, fleet, reissued_names or ()):
            print(f"Wrote {format_names(names)}. Copy each directory to its machine.")
        removed = list_removed_credentials(output_directory, previous, fleet)
        obsolete_names = sorted({item.name for item in removed}.union(reissued_names or ()))
        if messages := send_obsolete_keys(output_directory, fleet):
            print("\n".join(messages))
        elif obsolete_names:
            print(f"Revoked the old keys of {format_names(obsolete_names)}.")
        if operators := sorted(set(obsolete_names).intersection(previous.operators)):
            print(f"Tokens of {format_names(operators)} end with the old keys. `livestage token` issues one.")
        for message in describe_etcd_revocation(output_directory, reissued_names or ()):
            print(message)
        if set(fleet.coordinators) != set(previous.coordinators):
            print(f"To change the job's coordinators, run: livestage change-coordinators {output_directory}")
        elif not (names or obsolete_names or messages):
            print("No change.")
        return
    if job_file is None:
        raise InvalidInputError("JOB.toml is missing: a new fleet needs a job file")
    job = load_config(job_file, JobConfig)
    check_new_fleet(output_directory, fleet)
    with show_progress("Trying each stage") as update_progress:
        from livestage.compute.manifest import build_manifest

        manifest = build_manifest(job, lambda stage: update_progress(stage + 1, job.stage_count))
    files = create_fleet(output_directory, manifest, fleet)
    print(f"Wrote job {job.name!r} ({manifest.job_id}) to {output_directory}.\n")
    print(f"Copy {output_directory / 'nodes'}/NAME to each machine, and run in that directory:")
    if files.etcd_config_paths:
        print("  on each coordinator   timeout 5 etcd --config-file etcd-new.yaml    (only this once)")
        print("  on each coordinator   etcd --config-file etcd.yaml")
    print("  on each coordinator   livestage coordinator")
    print("  on each worker        livestage worker\n")
    print(f"Then:\n  export LIVESTAGE_CONFIG={files.client_config_path}")
    if not fleet.workers:
        print("  livestage start       (only this once)")
    print("  livestage status")
    if (missing_count := QUORUM_SIZE * job.stage_count - len(fleet.workers)) > 0:
        print(f"  livestage token       (the job needs at least {missing_count} more workers to join)")
    if job.initial_snapshot is not None:
        print("  livestage recover     (sends initial_snapshot to the workers)")
    print(f"\nKeep {output_directory} private: its authority keys can issue certificates for the fleet.")
