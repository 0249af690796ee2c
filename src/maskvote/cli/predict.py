"""`maskvote predict`: score the clips of a manifest."""

import sys
from pathlib import Path
from typing import Annotated

import typer


def run_predict_command(
    model: Annotated[Path, typer.Argument(help="A model.maskvote file.")],
    manifest: Annotated[Path, typer.Argument(help="A CSV file whose `path` column lists WAV or FLAC clips.")],
) -> None:
    """Print CSV `path,score,label`, one row per clip. A higher score means a more likely leak."""
    from maskvote.model.model_file import load_model, predict_clips
    from maskvote.recordings.bandwidth import describe_missing_bands
    from maskvote.recordings.manifests import LABEL_NAMES, load_manifest_features, read_manifest
    from maskvote.recordings.tables import write_table

    loaded_model, clips = load_model(model), read_manifest(manifest, allow_empty=True)
    features = load_manifest_features(clips)
    if warning := describe_missing_bands(loaded_model, features, clips.paths):
        print(f"maskvote: warning: {warning}", file=sys.stderr)
    scores, is_leak = predict_clips(loaded_model, features)
    labels = [LABEL_NAMES[value] for value in is_leak.tolist()]
    rows = zip(clips.table.columns["path"], scores, labels, strict=True)
    write_table(sys.stdout, ["path", "score", "label"], rows)
