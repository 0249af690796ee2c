"""C99 export: the fixed sources in firmware/, plus constants and tables generated from the Python code."""

import textwrap
from dataclasses import dataclass
from importlib.resources import files
from importlib.resources.abc import Traversable

import numpy as np
from numpy.typing import NDArray

from maskvote.export import provisioning_image, whitening_code
from maskvote.export.frame_lengths import list_frame_lengths
from maskvote.field import nights
from maskvote.model import (
    assessment,
    features,
    network,
    novelty,
    public_random,
    scaling,
    sound_history,
    texture,
)
from maskvote.model import settings as settings_module
from maskvote.model.mask import get_level_scale
from maskvote.model.model_file import Model
from maskvote.model.settings import TrainingSettings
from maskvote.model.specification import compute_specification_hash, get_recorded_specification
from maskvote.model.views import FEATURE_VERSION, VIEW_COUNTS
from maskvote.protocol import broadcasts, signal_headers, signals
from maskvote.recordings import audio, decoding
from maskvote.release import threshold
from maskvote.sensor import signal_check, signal_listener, signal_scan, signal_track
from maskvote.training import augmentation, local_training, review_votes, shared_sounds, vote, whitening

Tables = dict[str, NDArray[np.generic]]

_C_TYPES = {"float32": "float", "uint8": "uint8_t", "uint32": "uint32_t"}
_MAX_SINGLE_PASS_VALUE_COUNT = 8192  # A second pass repeats the forward pass of each clip.
_SOURCE_SUFFIXES = (".c", ".h", ".cmake", ".ld", ".py", "CMakeLists.txt")
# These become macros of the same name, like the numbers of the specification.
_MODULE_CONSTANTS = {
    assessment: "MIN_USABLE_SHARE MAX_SATURATED_SHARE",
    audio: "MAX_AMPLITUDE",
    augmentation: "BACKGROUND_QUANTILE NOISE_LEVEL_MEAN",
    broadcasts: "TICKS_PER_SECOND",
    decoding: "MIN_SAMPLE_RATE_HZ",
    features: "MIN_DENSITY_RATIO",
    local_training: "FULL_VOTE_ERROR MAX_SHIFT",
    nights: "BINS_PER_SCORE_UNIT THRESHOLD_BIN",
    novelty: "NOVELTY_SIZE_BYTES DESCRIPTOR_COUNT ROLLOFF_INDEX LEVEL_INDEX SHAPE_START MIN_SCALE "
    "SCALE_STEPS CENTER_STEPS NOVELTY_FORMAT TEXTURE_LIMIT_START",
    provisioning_image: "CODES_PER_FEATURE_UNIT",
    public_random: "DITHER_STREAM SLOT_STREAM REVIEW_STREAM",
    settings_module: "SHARED_CLIPS_PER_CLASS",
    shared_sounds: "SOUNDS_PER_CLASS BASELINE_ITERATION_COUNT PEAK_WEIGHT MIN_RESIDUAL",
    sound_history: "MIN_HISTORY_CLIP_COUNT HISTORY_LENGTH RISE_DEVIATIONS MIN_RISE RECORDER_CAUSES "
    "BROAD_RISE_DEVIATIONS MIN_BROAD_RISE MIN_BROAD_CLIP_COUNT",
    texture: "TEXTURE_COUNT MAX_REMOVED_LEVEL ROUGHNESS_START",
    vote: "DITHER_ROW_COUNT VALUE_SCALE",
    whitening: "WHITENING_DAMPING",
    whitening_code: "RICE_PARAMETER_BIT_COUNT DIAGONAL_BIT_COUNT",
}
# Every public number of these modules becomes a macro with this prefix.
_MODULE_PREFIXES = {
    review_votes: "REVIEW",
    threshold: "STATISTIC",
    **dict.fromkeys(
        (signals, signal_headers, signal_check, signal_listener, signal_scan, signal_track), "SIGNAL"
    ),
}


@dataclass(frozen=True)
class _ActivationLayout:
    """Per layer, in floats: its first input, the step to the next position's, and its first output."""

    inputs: list[int]
    strides: list[int]
    outputs: list[int]
    positions: list[int]  # the number of output positions

    @property
    def size(self) -> int:
        return self.outputs[-1] + 1


def _plan_activations(settings: TrainingSettings) -> _ActivationLayout:
    """The scaled patches come first. A row of zeros precedes and follows the outputs of each layer."""
    layout, hidden_layer = _ActivationLayout([], [], [], []), len(settings.layer_shapes) - 2
    position_count, row_size = settings.scaling.position_count, scaling.INPUT_COUNT
    start, end = 0, position_count * row_size
    for layer, (_, column_count) in enumerate(settings.layer_shapes):
        position_count = (position_count + 1) // 2
        if layer == hidden_layer:  # it reads the pooled channels
            start, end, position_count = end, end + row_size, 1
        layout.inputs.append(start if layer <= hidden_layer else layout.outputs[-1])
        layout.strides.append(2 * row_size)
        layout.outputs.append(end + column_count)
        layout.positions.append(position_count)
        start, end, row_size = end, end + (position_count + 2) * column_count, column_count
    return layout


def _format_literal(value: object) -> str:
    """A float becomes the shortest C literal that equals it rounded to float32."""
    return (
        np.format_float_scientific(np.float32(value), trim="0") + "f"
        if isinstance(value, float)
        else str(value)
    )


def _format_frame_length_macro() -> str:
    """Return features.get_frame_length as a constant expression in `rate`."""
    rates, lengths = list_frame_lengths()
    branches = [f"(rate) < {rate} ? {length}u" for rate, length in zip(rates[1:], lengths, strict=False)]
    return "( \\\n    " + " : \\\n    ".join([*branches, f"{lengths[-1]}u"]) + ")"


def _list_constants(model: Model) -> dict[str, object]:
    settings, layout = model.settings, _plan_activations(model.settings)
    fitted, view_count = settings.scaling, VIEW_COUNTS[settings.scaling.feature_version]
    specified = get_recorded_specification(FEATURE_VERSION).constants
    scratch_size = max(features.FEATURE_COUNT, *(2 * rows for rows, _ in settings.layer_shapes))
    return {
        **{
            key.partition(".")[2]: value for key, value in specified.items() if isinstance(value, int | float)
        },
        **{
            name: getattr(module, name)
            for module, names in _MODULE_CONSTANTS.items()
            for name in names.split()
        },
        **{
            f"{prefix}_{name}": value
            for module, prefix in _MODULE_PREFIXES.items()
            for name, value in vars(module).items()
            if isinstance(value, int | float) and not name.startswith("_")
        },
        **{
            f"REVIEW_{name.upper()}": value
            for name, value in review_votes.get_review_parameters(settings)._asdict().items()
        },
        "MODEL_VERSION": model.version,
        "THRESHOLD": float(model.publication.threshold),
        "SEED": f"UINT64_C({settings.seed})",
        "FEATURE_VERSION": fitted.feature_version,
        "VIEW_COUNT": view_count,
        "VIEW_SIZE": features.FEATURE_COUNT,
        "FEATURE_COUNT": view_count * features.FEATURE_COUNT,
        "USED_BAND_COUNT": fitted.band_count,
        "PROFILE_BAND_COUNT": fitted.band_count // scaling.BANDS_PER_COARSE_BAND,
        "POSITION_COUNT": fitted.position_count,
        "PATCH_FEATURE_COUNT": scaling.get_patch_layout(fitted.band_count)[0].shape[1],
        "WEIGHT_COUNT": settings.weight_count,
        "MASK_BITS_PER_WEIGHT": settings.mask_bits_per_weight,
        "ZERO_LEVEL": get_level_scale(settings)[0],
        "LEVELS_PER_WEIGHT": get_level_scale(settings)[1],
        "LAYER_COUNT": len(settings.layer_shapes),
        "PAIR_OUTPUT_COUNT": layout.positions[0] * settings.channel_counts[0],
        "SCRATCH_START": layout.size,
        "ACTIVATION_COUNT": layout.size + scratch_size,
        "VOTE_BIT_COUNT": settings.vote_bit_count,
        "VOTE_SIZE_BYTES": settings.vote_size_bytes,
        "PASS_VALUE_COUNT": _count_pass_values(settings),
        "IS_SELF_TRAINED": int(settings.is_self_trained),
        **_list_whitening_constants(settings),
        "VOTE_RMS": float(settings.vote_rms),
        "MIN_VOTE_CLIP_COUNT": settings.min_vote_clip_count,
        "MIN_DURATION_MS": round(1000 * audio.MIN_DURATION_S),
        "FRAME_LENGTH(rate)": _format_frame_length_macro(),
    }


def _list_descriptor_tables(band_count: int) -> Tables:
    """Return novelty.build_descriptor_matrix as one period of its cosine, and each descriptor's indexes."""
    pairs = [(row, index) for row, count in enumerate(novelty.COSINE_COUNTS) for index in range(count)]
    pairs.insert(novelty.ROLLOFF_INDEX, (0, 0))
    rows, frequencies = np.array(pairs, np.uint8).T
    cosines = np.cos(np.arange(4 * band_count) * np.pi / (2 * band_count)) / band_count
    return {
        "descriptor_rows": rows,
        "descriptor_frequencies": frequencies,
        "descriptor_cosines": cosines.astype(np.float32),
    }


def _list_inference_tables(model: Model) -> Tables:
    settings, fitted = model.settings, model.settings.scaling
    rows, columns = np.array(settings.layer_shapes, np.uint32).T
    patch_features, position_codes = scaling.get_patch_layout(fitted.band_count)
    return {
        "levels": np.frombuffer(model.publication.levels, np.uint8),
        "novelty": np.frombuffer(assessment.get_novelty(model), np.uint8),
        "specification_hash": np.frombuffer(compute_specification_hash(settings), np.uint8),
        "settings_hash": np.frombuffer(provisioning_image.compute_settings_hash(settings), np.uint8),
        "initial_levels": np.frombuffer(
            provisioning_image.pack_levels(settings.initial_levels or b"\0"), np.uint8
        ),
        "positive_weights": np.packbits(network.generate_weights(settings) > 0, bitorder="little"),
        "layer_rows": rows,
        "layer_columns": columns,
        "layer_starts": np.cumsum(rows * columns, dtype=np.uint32) - rows * columns,
        "layer_magnitudes": np.array(network.get_weight_magnitudes(settings), np.float32),
        **{
            f"layer_{name}": np.array(row, np.uint32)
            for name, row in vars(_plan_activations(settings)).items()
        },
        "fine_edges_hz": features.get_band_edges(features.FINE_BAND_COUNT).astype(np.float32),
        "coarse_edges_hz": features.get_band_edges(features.COARSE_BAND_COUNT).astype(np.float32),
        "feature_offsets": np.frombuffer(fitted.offsets, "<f4"),
        "patch_features": patch_features.astype(np.uint8),
        "position_codes": position_codes,
        "patch_projection": np.frombuffer(fitted.projection, "<f4").reshape(scaling.PATCH_SIZE, -1).T,
        **_list_descriptor_tables(fitted.band_count // scaling.BANDS_PER_COARSE_BAND),
        "slope_widths": np.array(texture.SLOPE_WIDTHS, np.uint8),
    }


def _list_vote_starts(settings: TrainingSettings) -> NDArray[np.uint32]:
    """Return the index of each layer's first bit in a vote, and then the vote's bit count."""
    is_voted = np.isin(np.arange(len(settings.layer_shapes)), settings.voted_layer_indexes)
    return np.cumsum([0, *(is_voted * settings.layer_sizes)], dtype=np.uint32)


def _count_pass_values(settings: TrainingSettings) -> int:
    """Return the floats of the sensor's gradient buffer: a whole vote, or the least for two passes."""
    bit_count = settings.vote_bit_count
    if bit_count <= _MAX_SINGLE_PASS_VALUE_COUNT:
        return bit_count
    starts = _list_vote_starts(settings)
    return int(np.maximum(starts, bit_count - starts).min())


def _list_whitening_constants(settings: TrainingSettings) -> dict[str, object]:
    if not settings.initial_levels:  # The firmware fits each version's whitening.
        return {"FITTED_MATRIX_ORDER": max(map(max, settings.layer_shapes))}
    code = whitening_code.encode_whitening(settings)
    return {
        "FITTED_MATRIX_ORDER": 0,
        "MAX_MATRIX_ORDER": code.max_order,
        "WHITENING_BIAS_GAIN": code.bias_gain,
    }


def _list_vote_tables(model: Model) -> Tables:
    settings = model.settings
    tables: Tables = {
        "vote_starts": _list_vote_starts(settings),
        "leak_shares": review_votes.LEAK_SHARES,
        "leak_share_prior": review_votes.get_review_parameters(settings).get_leak_share_prior(),
    }
    if not settings.initial_levels:
        views = np.frombuffer(settings.calibration_features, "<f2").astype(np.float32)
        return tables | {"calibration_views": views}
    code = whitening_code.encode_whitening(settings)
    return tables | {
        "whitening_starts": np.array(code.start_bits, np.uint32),
        "whitening_block_orders": np.array(code.block_orders, np.uint32),
        "whitening_code": np.frombuffer(code.data, np.uint8),
    }


def _read_sources(directory: Traversable) -> dict[str, str]:
    sources: dict[str, str] = {}
    for entry in directory.iterdir():
        if entry.is_dir():
            sources |= {f"{entry.name}/{name}": text for name, text in _read_sources(entry).items()}
        elif entry.name.endswith(_SOURCE_SUFFIXES):
            sources[entry.name] = entry.read_text(encoding="utf-8")
    return sources


def generate_c_sources(model: Model) -> dict[str, str]:
    """Return the content of each source and build file by its relative path."""
    sources = _read_sources(files(__package__).joinpath("firmware"))
    notice = f"/* Generated by `maskvote export` for model version {model.version}. Do not edit. */"
    header = [notice, "#ifndef MASKVOTE_MODEL_H", "#define MASKVOTE_MODEL_H", "", "#include <stdint.h>", ""]
    for name, value in _list_constants(model).items():
        literal = _format_literal(value)
        header.append(f"#define MASKVOTE_{name} {f'({literal})' if literal.startswith('-') else literal}")
    header.append("")
    for file_name, tables in (
        ("maskvote_model.c", _list_inference_tables(model)),
        ("maskvote_vote_model.c", _list_vote_tables(model)),
    ):
        source = [notice, '#include "maskvote_model.h"']
        for name, values in tables.items():
            declaration = f"const {_C_TYPES[values.dtype.name]} maskvote_{name}[{values.size}]"
            literals = ", ".join(map(_format_literal, values.ravel().tolist()))
            header.append(f"extern {declaration};")
            lines = textwrap.wrap(literals, 106, break_on_hyphens=False)
            source += ["", f"{declaration} = {{", *(f"    {line}" for line in lines), "};"]
        sources[file_name] = "\n".join([*source, ""])
    sources["maskvote_model.h"] = "\n".join([*header, "", "#endif", ""])
    return dict(sorted(sources.items()))
