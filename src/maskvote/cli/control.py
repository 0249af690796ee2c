"""`maskvote pause`, `resume`, `rollback`, `approve`, `retrain`, `trusted add` and `download`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from maskvote.cli.operator_options import ChangeSession, Session
from maskvote.cli.output import print_json, redirect_messages

ConfirmLabelsOption = Annotated[
    bool, typer.Option("--confirm-labels", help="Accept clips that the model classifies worse than chance.")
]


def run_pause_command(session: ChangeSession) -> None:
    """Stop closing rounds. The open round keeps its votes."""
    from maskvote.cloud.state.commands import Pause

    session.commit_command(Pause(), "Training is paused.")


def run_resume_command(session: ChangeSession) -> None:
    """Continue after `pause`."""
    from maskvote.cloud.state.commands import Resume

    session.commit_command(Resume(), "Training is no longer paused.")


def run_rollback_command(
    session: ChangeSession, version: Annotated[int, typer.Argument(min=0, help="See `maskvote rounds`.")]
) -> None:
    """Release an earlier version's mask again, as a new version."""
    from maskvote.cloud.state.commands import RollBack

    session.commit_command(RollBack(version), f"It carries the mask of version {version}.")


def run_approve_command(
    session: ChangeSession, version: Annotated[int, typer.Argument(min=0, help="See `maskvote status`.")]
) -> None:
    """Release a version that waits for approval, or deploy a staged one without its verdict."""
    from maskvote.cloud.state.commands import ApproveRelease

    message = f"Version {version} is approved. `maskvote status` says whether it is staged or deployed."
    session.commit_command(ApproveRelease(version), message)


def run_retrain_command(
    session: ChangeSession,
    trusted: Annotated[
        Path | None, typer.Option(help="CSV: path, label. Replaces the trusted clips.")
    ] = None,
    are_labels_confirmed: ConfirmLabelsOption = False,
) -> None:
    """Start a new training schedule from the latest release's version."""
    from maskvote.cloud.api.upgrade import UpgradeStatus
    from maskvote.cloud.state.commands import Retrain
    from maskvote.protocol.cluster_versions import FIRST_ROLLING_VERSION

    clips = None if trusted is None else _read_clips(session, trusted, is_addition=False)
    message = (
        "A new schedule has begun. Its first round waits for idle sensors, which sleep by the poll interval "
        "of their last wake, even if it has been shortened since. `maskvote status` shows the deadline."
    )
    if session.client.get_view("upgrade", UpgradeStatus).cluster_version < FIRST_ROLLING_VERSION:
        message = "A new schedule is planned, but no round closes until `maskvote upgrade finalize`."
    session.commit_command(Retrain(clips, are_labels_confirmed), message)


def run_trusted_add_command(
    session: ChangeSession,
    manifest: Annotated[Path, typer.Argument(help="CSV: path, label.")],
    are_labels_confirmed: ConfirmLabelsOption = False,
) -> None:
    """Add trusted clips, such as those of a new pipe material. Known clips are skipped."""
    from maskvote.cloud.state.commands import AddTrusted

    command = AddTrusted(_read_clips(session, manifest, is_addition=True), are_labels_confirmed)
    session.commit_command(command, "The next round and the next release use the added clips.")


def _read_clips(session: Session, manifest: Path, is_addition: bool) -> bytes:
    from maskvote.cloud.api.views import Configuration
    from maskvote.cloud.state.commands import MAX_TRUSTED_CLIP_COUNT
    from maskvote.model.clips import encode_clips
    from maskvote.recordings.manifests import load_all_trusted_clips

    feature_version = session.client.get_view("configuration", Configuration).feature_version
    clips, notes = load_all_trusted_clips(manifest, feature_version, MAX_TRUSTED_CLIP_COUNT, is_addition)
    for note in notes:
        print(note, file=sys.stderr)
    return encode_clips(clips)


def run_download_command(
    session: Session,
    output: Annotated[Path, typer.Argument(help="The model file to write, for `predict` and `export`.")],
    version: Annotated[int | None, typer.Option(min=0, help="Default: the latest released version.")] = None,
) -> None:
    """Save a version as a model file."""
    from maskvote.model.model_file import Model, save_model

    model = session.client.get_view("model", Model, {"version": version})
    with redirect_messages(output):
        save_model(output, model)
        if session.is_json:
            print_json({"version": model.version, "path": str(output)})
        else:
            print(f"Wrote version {model.version} to {output}.")
