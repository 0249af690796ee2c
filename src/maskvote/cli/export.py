"""`maskvote export`: write a model as ONNX and as C, with test vectors."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer


class ExportFormat(StrEnum):
    ONNX = "onnx"
    C = "c"
    VECTORS = "vectors"


def run_export_command(
    model: Annotated[Path, typer.Argument(help="A model.maskvote file.")],
    output_directory: Annotated[
        Path, typer.Option("--output-directory", "-o", help="Created if absent.")
    ] = Path("maskvote-export"),
    formats: Annotated[
        list[ExportFormat] | None, typer.Option("--format", help="May be repeated. Default: all formats.")
    ] = None,
) -> None:
    """Export a model to ONNX and to C99, with test vectors for firmware."""
    from maskvote.export.files import export_model
    from maskvote.model.model_file import load_model

    for path in export_model(load_model(model), output_directory, formats or list(ExportFormat)):
        print(path)
