"""What users and scripts do to a recordings directory. None of it adds or removes a recording."""

import os
import shutil
from pathlib import Path

import pytest

from maskvote.protocol.reports import BatchSource
from maskvote.sensor.clip_import import import_clips
from maskvote.sensor.stamp_files import ImportStamp, is_capture_stamp, read_stamp

FILE_OPERATIONS = ("copy", "copy_with_stamp", "hard_link", "symbolic_link", "move", "import", "import_copy")


def import_with_alarms(paths, recordings_directory, corrects_dates=False):
    """Import `paths` with the stamps that `sensor import --alarms` of 0.5.0 has left on disks."""
    encode = ImportStamp.encode
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            ImportStamp, "encode", lambda stamp: encode(stamp._replace(source=BatchSource.IMPORT_WITH_ALARMS))
        )
        return import_clips(paths, recordings_directory, corrects_dates)


def apply_file_operation(operation, clip, name):
    """A new file is called `name`, beside `clip`."""
    target, stamp = clip.with_name(name), Path(f"{clip}.stamp")
    if operation == "copy_with_stamp" and is_capture_stamp(read_stamp(clip, b"")):  # It gets a new file time.
        shutil.copy(stamp, f"{target}.stamp")
        shutil.copy(clip, target)
    elif operation.startswith("copy"):
        shutil.copy2(clip, target)
    elif operation == "hard_link":
        os.link(clip, target)
    elif operation == "symbolic_link":
        (link := clip.with_name("latest.wav")).unlink(missing_ok=True)
        link.symlink_to(clip)
    elif operation == "move":
        clip.rename(target)
    elif operation == "import":
        import_clips([clip], clip.parent)
    else:
        import_clips([Path(shutil.copy2(clip, clip.parents[1] / name))], clip.parent)


def apply_random_operations(directory, rng, imports_clips):
    """Each is on a scanned file. Only a stamp keeps a clip's date through an import."""
    operations = [name for name in FILE_OPERATIONS if imports_clips or not name.startswith("import")]
    clips = [path for path in sorted(directory.glob("[!o]*.wav")) if not path.is_symlink()]
    for clip in rng.sample(clips, min(len(clips), rng.choice([0, 1, 3]))):
        apply_file_operation(rng.choice(operations), clip, f"copy{rng.getrandbits(32)}.wav")
