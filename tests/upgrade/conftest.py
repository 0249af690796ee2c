import tarfile
from pathlib import Path

import pytest

ARCHIVE_FILES = sorted(Path(__file__).parent.glob("release-*.tar.xz"))


@pytest.fixture(params=ARCHIVE_FILES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def fixture_directory(request, tmp_path):
    """What create_fixture.py wrote with an earlier release."""
    with tarfile.open(request.param) as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall(tmp_path)
    return tmp_path
