"""The mask decoder of the C export accepts and refuses exactly what the Python one does."""

import ctypes

import numpy as np
import pytest

from maskvote.export.vectors import build_test_vectors
from maskvote.model.mask import TOP_LEVEL
from maskvote.protocol import model_codec
from tests.export.runners import Firmware
from tests.export.test_c_vote import NETWORKS
from tests.recordings.clip_files import create_model


@pytest.fixture(scope="module", params=NETWORKS)
def firmware(request, tmp_path_factory):
    return Firmware(create_model(**NETWORKS[request.param]), tmp_path_factory.mktemp("c"))


def decode_in_c(firmware, kind, code, base, weight_count):
    levels, decode = ctypes.create_string_buffer(weight_count), firmware.library[f"maskvote_decode_{kind}"]
    decode.restype = ctypes.c_bool
    arguments = (weight_count, None) if kind == "levels" else ()
    return levels.raw if decode(code, ctypes.c_size_t(len(code)), base, levels, *arguments) else None


def test_it_reproduces_the_vectors(firmware):
    vectors = build_test_vectors(firmware.model)["mask_codec"]
    for key, kind in {
        "cases": "levels",
        "malformed": "levels",
        "versions": "version",
        "releases": "release",
    }.items():
        for case in vectors[key]:
            code, base, expected = (
                None if case.get(name) is None else bytes.fromhex(case[name])
                for name in ("encoded", "base", "levels")
            )
            weight_count = case.get("weight_count") or len(expected)
            assert decode_in_c(firmware, kind, code, base, weight_count) == expected, case["name"]


@pytest.mark.parametrize("kind", ["version", "release"])
def test_it_agrees_with_python_on_intact_and_damaged_codes(firmware, kind):
    settings, rng, refusals = firmware.model.settings, np.random.default_rng(1), []
    encode, decode = (getattr(model_codec, f"{verb}_{kind}_levels") for verb in ("encode", "decode"))
    for case_index in range(24):
        base = rng.integers(0, rng.choice([2, 4, 8, 8]), settings.weight_count, np.uint8)
        levels = np.clip(np.rint(rng.normal(base, rng.choice([0.15, 0.5, 4]))), 0, TOP_LEVEL)
        if case_index % 2:
            levels = TOP_LEVEL * (levels > base.max() / 2)
        code = encode(settings, levels.astype(np.uint8).tobytes(), base.tobytes() if case_index % 3 else None)
        flipped = bytearray(code)
        flipped[rng.choice([0, -1, rng.integers(len(code))])] ^= 1 << rng.integers(8)
        for data in (code, bytes(flipped), code[:-1], code + b"\1", code[:1] + b"\xff" * 4, code[:1]):
            try:
                expected = decode(settings, data, base.tobytes())
            except ValueError:
                expected = None
            assert decode_in_c(firmware, kind, data, base.tobytes(), len(base)) == expected
            refusals.append(expected is None)
    assert any(refusals) and not any(refusals[::6])
