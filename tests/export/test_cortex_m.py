"""The exported C on an emulated Cortex-M; run with -s to print its flash and RAM."""

import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

from maskvote.export.files import export_model
from maskvote.model.features import extract_features
from maskvote.model.model_file import predict_clips
from maskvote.model.public_random import generate_words
from tests.recordings.clip_files import create_model

FLASH_LIMIT_BYTES, RAM_LIMIT_BYTES = 256_000, 64_000
INSTRUCTIONS_PER_TICK = 40  # with -icount shift=0 an instruction takes 1 ns, and the timer runs at 25 MHz
PROCESSORS = {
    "cortex-m4": ["-mfloat-abi=hard", "-mfpu=fpv4-sp-d16"],
    "cortex-m0plus": ["-mfloat-abi=soft"],
}
LINKER_FLAGS = "-Wl,--gc-sections,-e,handle_reset,-u,vectors,--section-start=.vectors=0,-Tdata=0x20000000"

pytestmark = pytest.mark.skipif(
    not (shutil.which("arm-none-eabi-gcc") and shutil.which("qemu-system-arm")),
    reason="needs gcc-arm-none-eabi, libnewlib-arm-none-eabi and qemu-system-arm",
)


@pytest.mark.parametrize("processor", PROCESSORS)
@pytest.mark.parametrize("sample_rate_hz", [8000, 48000])
def test_firmware_fits_and_agrees(tmp_path, processor, sample_rate_hz):
    model, program = create_model((sample_rate_hz,), feature_version=1), tmp_path / "probe.elf"
    export_model(model, tmp_path, ["c"])
    command = [
        "arm-none-eabi-gcc",
        "-std=c99",
        "-Os",
        "-mthumb",
        f"-mcpu={processor}",
        *PROCESSORS[processor],
    ]
    command += ["-ffunction-sections", "-fdata-sections", "--specs=nano.specs", "-nostartfiles", LINKER_FLAGS]
    command += [f"-DMASKVOTE_MAX_SAMPLE_RATE_HZ={sample_rate_hz}", f"-I{tmp_path / 'c'}", "-o", program]
    sources = [*tmp_path.glob("c/maskvote_*.c"), Path(__file__).with_name("cortex_m_probe.c")]
    subprocess.run([*command, *sources, "-lm"], check=True)
    sizes = subprocess.check_output(["arm-none-eabi-size", program], text=True).splitlines()[1]
    text_bytes, data_bytes, bss_bytes = map(int, sizes.split()[:3])

    emulator = "qemu-system-arm -machine mps2-an386 -display none -semihosting -icount shift=0 -kernel"
    result = subprocess.run(
        [*emulator.split(), program], capture_output=True, text=True, timeout=120, check=True
    )
    score_bits, stack_bytes, tick_count = (int(line, 16) for line in result.stderr.splitlines()[-3:])

    flash_bytes, ram_bytes = text_bytes + data_bytes, data_bytes + bss_bytes + stack_bytes
    print(
        f"\n{processor} at {sample_rate_hz} Hz: flash {flash_bytes} B, RAM {ram_bytes} B "
        f"(stack {stack_bytes} B), {tick_count * INSTRUCTIONS_PER_TICK / 1e6:.1f} million instructions"
    )
    samples = ((generate_words(1, np.arange(sample_rate_hz)) >> np.uint64(54)).astype(np.int64) - 512) / 32768
    expected, _ = predict_clips(model, extract_features(samples[None], sample_rate_hz, 1))
    assert np.uint32(score_bits).view(np.float32) == pytest.approx(expected[0], abs=1e-3)
    assert flash_bytes <= FLASH_LIMIT_BYTES and ram_bytes <= RAM_LIMIT_BYTES
