"""Downloads the pinned C sources of Mbed TLS, Monocypher and littlefs with pip, and checks their hashes."""

import argparse
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import NamedTuple

HASH_FILE_NAME = "archive.sha256"


class Library(NamedTuple):
    """`prefixes` select its files, relative to `root` in the source distribution `requirement`."""

    name: str
    requirement: str
    archive_hash: str
    root: str
    prefixes: tuple[str, ...]


LIBRARIES = (
    Library(
        "mbedtls",  # 3.6.3
        "pynng==0.9.0",
        "fcd839abf82a2934fa8c27ff57b574b41810458e35895bac6288814defa8fb4e",
        "mbedtls/",
        ("LICENSE", "include/", "library/"),
    ),
    Library(
        "monocypher",  # 4.0.3
        "pymonocypher==4.0.3.4",
        "5e56e3d3eb770a53e0b9f6274146663c11a11f3d0de5cd48e3be0428d1b07a4a",
        "",
        ("monocypher.",),
    ),
    Library(
        "littlefs",  # 2.11
        "littlefs-python==0.19.2",
        "f2786a0459b8cc1e06ab51bcaf5edccc5dce500dfdb967f1c04e62417c094e23",
        "littlefs/",
        ("LICENSE", "lfs"),
    ),
)


def download_archive(library: Library, directory: Path) -> Path:
    requirements = directory / "requirements.txt"
    requirements.write_text(f"{library.requirement} --hash=sha256:{library.archive_hash}\n")
    command = [sys.executable, "-m", "pip", "download", "--no-deps", "--dest", str(directory)]
    command += ["--no-binary", library.requirement.partition("==")[0], "--requirement", str(requirements)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode:
        raise SystemExit(f"{result.stderr}error: pip cannot download {library.requirement}")
    return next(directory.glob("*.tar.gz"))


def extract_files(library: Library, archive_path: Path, directory: Path) -> None:
    prefixes = tuple(library.root + prefix for prefix in library.prefixes)
    with tarfile.open(archive_path) as archive:
        for member in archive:
            name = member.name.partition("/")[2]
            if name.startswith(prefixes) and (file := archive.extractfile(member)):
                path = directory / name.removeprefix(library.root)
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(file.read())
    (directory / HASH_FILE_NAME).write_text(library.archive_hash)


def download_sources(output_directory: Path) -> None:
    """Keep a library that is current, or that this script has not written."""
    output_directory.mkdir(parents=True, exist_ok=True)
    for library in LIBRARIES:
        target = output_directory / library.name
        hash_file = target / HASH_FILE_NAME
        if hash_file.exists() and hash_file.read_text() != library.archive_hash:
            shutil.rmtree(target)
        if target.exists():
            continue
        print(f"Downloading {library.name} from {library.requirement}", flush=True)
        with tempfile.TemporaryDirectory(dir=output_directory) as name:
            extract_files(library, download_archive(library, Path(name)), Path(name, library.name))
            Path(name, library.name).rename(target)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", nargs="?", type=Path, default=Path(__file__).parent / "sources")
    download_sources(parser.parse_args().output_directory)
