"""The C export's mask decoder must accept and refuse exactly what the Python one does."""

from functools import cache
from pathlib import Path

import numpy as np

from maskvote.model.mask import LEVEL_COUNT, TOP_LEVEL
from maskvote.model.settings import TINY_NETWORK
from maskvote.protocol import model_codec
from tests.export.runners import Firmware
from tests.export.test_c_decoder import decode_in_c
from tests.fuzz.file_targets import get_scratch_directory
from tests.fuzz.target import Target
from tests.recordings.clip_files import create_model

DECODERS = {"version": model_codec.decode_version_levels, "release": model_codec.decode_release_levels}


@cache
def create_firmware():
    """Return the compiled export and the base levels."""
    firmware = Firmware(create_model(**TINY_NETWORK), Path(get_scratch_directory().name, "export"))
    base = np.random.default_rng(0).integers(0, LEVEL_COUNT, firmware.model.settings.weight_count, np.uint8)
    return firmware, base.tobytes()


def check_c_decoder(data):
    firmware, base = create_firmware()
    for kind, decode_levels in DECODERS.items():
        try:
            expected = decode_levels(firmware.model.settings, data, base)
        except ValueError:
            expected = None
        assert decode_in_c(firmware, kind, data, base, len(base)) == expected


def build_code_seeds():
    firmware, base = create_firmware()
    return [
        encode_levels(firmware.model.settings, levels, held_levels)
        for encode_levels in (model_codec.encode_version_levels, model_codec.encode_release_levels)
        for levels in (base, base[::-1], bytes(len(base)), bytes(TOP_LEVEL * (level > 3) for level in base))
        for held_levels in (base, None)
    ]


TARGETS = {"c_decoder": Target(check_c_decoder, build_code_seeds, 512)}
