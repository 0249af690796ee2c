"""Builds the C sensor with CMake. Builds are incremental, and stay in build/firmware between test runs."""

import hashlib
import subprocess
import sys
from functools import cache
from pathlib import Path

import msgspec
from filelock import FileLock

from maskvote.export.c_source import generate_c_sources
from tests.toolchains import require_programs

TEST_DIRECTORY = Path(__file__).parent
CACHE_DIRECTORY = TEST_DIRECTORY.parents[1] / "build" / "firmware"
SOURCES_DIRECTORY = CACHE_DIRECTORY / "sources"
SANITIZER_FLAGS = "-fsanitize=address,undefined,float-cast-overflow,bounds-strict -fno-sanitize-recover=all"
VARIANT_OPTIONS = {
    "host": ["-DCMAKE_C_FLAGS=-O2 -g -fPIC"],
    "sanitized": [f"-DCMAKE_C_FLAGS=-O1 -g {SANITIZER_FLAGS}"],
    "cortex_m4": [
        "-DCMAKE_TOOLCHAIN_FILE=../c/ports/cortex_m4/toolchain.cmake",
        "-DCMAKE_BUILD_TYPE=MinSizeRel",
    ],
}


def run_tool(*command):
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, result.stdout


def synchronize_sources(directory, sources):
    """An unchanged file keeps its modification time."""
    for path in directory.rglob("*"):
        if path.is_file() and str(path.relative_to(directory)) not in sources:
            path.unlink()
    for name, text in sources.items():
        path = directory / name
        if not path.exists() or path.read_text() != text:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)


@cache
def build_target(model, target, variant="host"):
    """Return the path of `target` of this directory's CMakeLists.txt, for the export of `model`."""
    require_programs("cmake", "cc")
    model_hash = hashlib.sha256(msgspec.msgpack.encode(model)).hexdigest()[:12]
    directory = CACHE_DIRECTORY / f"{variant}-{model_hash}"
    source_directory, build_directory = directory / "source", directory / "build"
    sources = {f"c/{name}": text for name, text in generate_c_sources(model).items()}
    for path in [*TEST_DIRECTORY.rglob("*.[ch]"), TEST_DIRECTORY / "CMakeLists.txt"]:
        sources[f"tests/{path.relative_to(TEST_DIRECTORY)}"] = path.read_text()
    directory.mkdir(parents=True, exist_ok=True)
    with FileLock(directory / "lock"):
        synchronize_sources(source_directory, sources)
        with FileLock(CACHE_DIRECTORY / "sources.lock"):
            run_tool(
                sys.executable, source_directory / "c/dependencies/download_sources.py", SOURCES_DIRECTORY
            )
        options = [*VARIANT_OPTIONS[variant], f"-DMASKVOTE_SOURCES_DIRECTORY={SOURCES_DIRECTORY}"]
        options.append(f"-DCMAKE_RUNTIME_OUTPUT_DIRECTORY={build_directory}")
        run_tool("cmake", "-S", source_directory / "tests", "-B", build_directory, *options)
        run_tool("cmake", "--build", build_directory, "--target", target, "--parallel", "4")
    return build_directory / target
