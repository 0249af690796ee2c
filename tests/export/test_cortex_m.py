"""The exported C on an emulated Cortex-M; run with -s to print its flash and RAM."""

import subprocess
from pathlib import Path

import numpy as np
import pytest

from maskvote.export.files import export_model
from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.model.features import extract_features
from maskvote.model.model_file import predict_clips
from maskvote.model.public_random import generate_words
from maskvote.training.local_training import compute_expected_vote
from maskvote.training.vote import encode_vote
from tests.export.runners import fix_whitening
from tests.recordings.clip_files import create_model, generate_samples
from tests.toolchains import cortex_m_toolchain  # noqa: F401

FLASH_LIMIT_BYTES = 256_000
RAM_LIMITS_BYTES = {(2, 8000): 50_000, (2, 48000): 270_000, (1, 48000): 64_000}  # by specification and rate
VOTE_CLIP_COUNT, VOTE_RAM_LIMIT_BYTES, VOTE_INSTRUCTION_LIMIT = 32, 128_000, 187_000_000
INSTRUCTIONS_PER_TICK = 40  # with -icount shift=0 an instruction takes 1 ns, and the timer runs at 25 MHz
PROCESSORS = {
    "cortex-m4": ["-mfloat-abi=hard", "-mfpu=fpv4-sp-d16"],
    "cortex-m0plus": ["-mfloat-abi=soft"],
}
LINKER_FLAGS = "-Wl,--gc-sections,-e,handle_reset,-u,vectors,--section-start=.vectors=0,-Tdata=0x20000000"

pytestmark = pytest.mark.usefixtures("cortex_m_toolchain")


def run_probe(model, directory, processor, definition):
    """Return (the words that the probe prints as its result, RAM in bytes, instruction count)."""
    export_model(model, directory, ["c"])
    program = directory / "probe.elf"
    command = ["arm-none-eabi-gcc", "-std=c99", "-Os", "-mthumb", f"-mcpu={processor}"]
    command += ["-ffunction-sections", "-fdata-sections", "--specs=nano.specs", "-nostartfiles", LINKER_FLAGS]
    command += [*PROCESSORS[processor], f"-D{definition}", f"-I{directory}", f"-I{directory / 'c'}"]
    sources = [*directory.glob("c/maskvote_*.c"), Path(__file__).with_name("cortex_m_probe.c")]
    subprocess.run([*command, *sources, "-lm", "-o", program], check=True)
    sizes = subprocess.check_output(["arm-none-eabi-size", program], text=True).splitlines()[1]
    text_bytes, data_bytes, bss_bytes = map(int, sizes.split()[:3])

    emulator = "qemu-system-arm -machine mps2-an386 -display none -semihosting -icount shift=0 -kernel"
    result = subprocess.run(
        [*emulator.split(), program], capture_output=True, text=True, timeout=120, check=True
    )
    lines = [line for line in result.stderr.splitlines() if len(line) == 8]
    *words, stack_bytes, tick_count = (int(line, 16) for line in lines)

    flash_bytes, ram_bytes = text_bytes + data_bytes, data_bytes + bss_bytes + stack_bytes
    print(
        f"\n{processor}, {definition}: flash {flash_bytes} B, RAM {ram_bytes} B "
        f"(stack {stack_bytes} B), {tick_count * INSTRUCTIONS_PER_TICK / 1e6:.1f} million instructions"
    )
    assert flash_bytes <= FLASH_LIMIT_BYTES
    return words, ram_bytes, tick_count * INSTRUCTIONS_PER_TICK


@pytest.mark.parametrize(
    ("processor", "feature_version", "sample_rate_hz"),
    [
        *(("cortex-m4", *case) for case in RAM_LIMITS_BYTES),
        ("cortex-m0plus", 2, 8000),
        ("cortex-m0plus", 1, 48000),
    ],
)
def test_inference_fits_and_agrees(tmp_path, processor, feature_version, sample_rate_hz):
    model = create_model((sample_rate_hz,), feature_version=feature_version, width=None)
    words, ram_bytes, _ = run_probe(
        model, tmp_path, processor, f"MASKVOTE_MAX_SAMPLE_RATE_HZ={sample_rate_hz}"
    )
    samples = ((generate_words(1, np.arange(sample_rate_hz)) >> np.uint64(54)).astype(np.int64) - 512) / 32768
    expected, _ = predict_clips(model, extract_features([samples], sample_rate_hz, feature_version))
    assert np.array(words, np.uint32).view(np.float32) == pytest.approx(expected, abs=1e-3)
    assert ram_bytes <= RAM_LIMITS_BYTES[feature_version, sample_rate_hz]


@pytest.mark.parametrize("overrides", [{}, {"voted_layers": ()}, {"mask_bits_per_weight": 3}], ids=str)
def test_vote_fits_and_agrees(tmp_path, overrides):
    model = fix_whitening(create_model(width=None, **overrides))
    features = extract_features([generate_samples(seed, 8000, 0.6) for seed in range(VOTE_CLIP_COUNT)], 8000)
    clips = LabelledClips(features, np.zeros(VOTE_CLIP_COUNT, np.bool_))
    shared = LabelledClips(features[:1], np.array([True]))
    arrays = {
        "float clip_features": features.ravel().tolist(),
        "uint8_t shared_clips": encode_clips(shared),
        "uint8_t version_levels": model.publication.levels,
    }
    lines = [
        f"static const {name}[] = {{{','.join(map(str, values))}}};\n" for name, values in arrays.items()
    ]
    (tmp_path / "vote_inputs.h").write_text("".join(lines))
    words, ram_bytes, instruction_count = run_probe(model, tmp_path, "cortex-m4", f"{VOTE_CLIP_COUNT=}")
    expected = encode_vote(
        model.settings, 1, 0, compute_expected_vote(model.settings, model.publication, clips, shared)
    )
    assert sum(first != second for first, second in zip(words, expected, strict=True)) <= 1
    assert ram_bytes <= VOTE_RAM_LIMIT_BYTES and instruction_count <= VOTE_INSTRUCTION_LIMIT
