"""The files of an export."""

import json
from collections.abc import Collection
from contextlib import ExitStack
from pathlib import Path

from maskvote.atomic_files import create_file
from maskvote.errors import InputError
from maskvote.model.model_file import Model

FORMATS = ("onnx", "c", "vectors")


def export_model(model: Model, output_directory: Path, formats: Collection[str] = FORMATS) -> list[Path]:
    """Write model.onnx, c/ and vectors/, replacing files of the same names; return the written paths."""
    for name in formats:
        if name not in FORMATS:
            raise InputError(f"format is {name!r}, expected one of {', '.join(FORMATS)}")
    contents: dict[Path, bytes] = {}
    # Each import is deferred: onnx alone takes a second, which every user of maskvote.api would wait for.
    if "onnx" in formats:
        from maskvote.export.onnx_model import build_onnx_model

        contents[output_directory / "model.onnx"] = build_onnx_model(model).SerializeToString()
    if "c" in formats:
        from maskvote.export.c_source import generate_c_sources

        for name, source in generate_c_sources(model).items():
            contents[output_directory / "c" / name] = source.encode()
    if "vectors" in formats:
        from maskvote.export.vectors import build_test_vectors

        for name, vectors in build_test_vectors(model).items():
            contents[output_directory / "vectors" / f"{name}.json"] = json.dumps(vectors, indent=1).encode()
    for path in contents:
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise InputError(
                f"output_directory {output_directory}: cannot write {path}: {error.strerror}"
            ) from error
    # Every file is written before the first one is replaced, so a full disk cannot mix two models' files.
    with ExitStack() as stack:
        for path, content in contents.items():
            file = stack.enter_context(create_file(path))
            file.write(content)
            file.flush()
    return list(contents)
