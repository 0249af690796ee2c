"""`maskvote predict`: score the clips of a manifest."""

import io
import sys
from pathlib import Path
from typing import Annotated

import typer

from maskvote.errors import InputError


def run_predict_command(
    model: Annotated[Path, typer.Argument(help="A model.maskvote file.")],
    manifest: Annotated[Path, typer.Argument(help="A CSV file whose `path` column lists WAV or FLAC clips.")],
) -> None:
    """Print CSV `path,score,label,uncertain`, one row per clip. A higher score means a more likely leak."""
    from maskvote.model.model_file import load_model
    from maskvote.recordings import prediction
    from maskvote.recordings.manifests import read_manifest
    from maskvote.recordings.tables import write_table
    from maskvote.sensor.clip_files import CLIP_SUFFIXES

    if manifest.name.lower().endswith(CLIP_SUFFIXES):
        raise InputError(f"{manifest}: this is a clip; expected a CSV file that lists it in a `path` column")
    loaded_model, clips = load_model(model), read_manifest(manifest, allow_empty=True)
    result = prediction.assess_manifest(loaded_model, clips)
    for warning in prediction.describe_uncertain_clips(loaded_model, result, clips.paths):
        print(f"maskvote: warning: {warning}", file=sys.stderr)
    if isinstance(sys.stdout, io.TextIOWrapper):  # The output is a manifest, so it is UTF-8 in every locale.
        sys.stdout.reconfigure(encoding="utf-8", line_buffering=False, write_through=False)
    columns = {"path": clips.table.columns["path"], **prediction.format_columns(result)}
    write_table(sys.stdout, list(columns), zip(*columns.values(), strict=True))
    sys.stdout.flush()
