"""`maskvote pause`, `resume`, `rollback`, `retrain` and `download`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from maskvote.cli.operator_options import ChangeSession, Session
from maskvote.cli.output import print_json
from maskvote.errors import InputError


def run_pause_command(session: ChangeSession) -> None:
    """Stop closing rounds. The open round keeps its votes."""
    from maskvote.cloud.commands import Pause

    session.commit_command(Pause(), "Training is paused.")


def run_resume_command(session: ChangeSession) -> None:
    """Continue after `pause`."""
    from maskvote.cloud.commands import Resume

    session.commit_command(Resume(), "Training is no longer paused.")


def run_rollback_command(
    session: ChangeSession, version: Annotated[int, typer.Argument(min=0, help="See `maskvote rounds`.")]
) -> None:
    """Release an earlier version's mask again, as a new version."""
    from maskvote.cloud.commands import RollBack

    session.commit_command(RollBack(version), f"It carries the mask of version {version}.")


def run_approve_command(
    session: ChangeSession, version: Annotated[int, typer.Argument(min=0, help="See `maskvote status`.")]
) -> None:
    """Release a version that has passed the gate and waits for approval."""
    from maskvote.cloud.commands import ApproveRelease

    session.commit_command(ApproveRelease(version), f"Version {version} is released.")


def run_retrain_command(
    session: ChangeSession,
    trusted: Annotated[
        Path | None, typer.Option(help="CSV: path, label. Replaces the trusted clips.")
    ] = None,
) -> None:
    """Start a new training schedule from the latest released mask."""
    from maskvote.cloud.commands import Retrain
    from maskvote.model.clips import encode_clips
    from maskvote.protocol.sensor_messages import MAX_IDLE_SLEEP_PERIODS
    from maskvote.recordings.manifests import load_trusted_clips

    clips, notes = (None, []) if trusted is None else load_trusted_clips(trusted)
    for note in notes:
        print(note, file=sys.stderr)
    message = f"A new schedule has begun. Idle sensors join it within {MAX_IDLE_SLEEP_PERIODS} round periods."
    session.commit_command(Retrain(None if clips is None else encode_clips(clips)), message)


def run_download_command(
    session: Session,
    output: Annotated[Path, typer.Argument(help="The model file to write, for `predict` and `export`.")],
    version: Annotated[int | None, typer.Option(min=0, help="Default: the latest released version.")] = None,
) -> None:
    """Save a version as a model file."""
    from maskvote.model.model_file import Model, save_model

    model = session.client.get_view("model", Model, {"version": version})
    try:
        save_model(output, model)
    except OSError as error:
        raise InputError(f"{output}: cannot write the model file: {error.strerror}") from error
    if session.is_json:
        print_json({"version": model.version, "path": str(output)})
    else:
        print(f"Wrote version {model.version} to {output}.")
