"""ONNX export: waveforms in, scores and decisions out."""

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper

from maskvote.export.onnx_features import add_analysis
from maskvote.export.onnx_graph import Graph, Value
from maskvote.model import assessment, network, novelty, scaling, texture
from maskvote.model.assessment import Cause
from maskvote.model.features import FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.model.mask import get_kept_shares
from maskvote.model.model_file import Model
from maskvote.model.settings import KERNEL_SIZE
from maskvote.model.views import FULL_VIEW, STEADY_VIEW, VIEW_COUNTS

# The oldest operator set in which every reduction takes its axes as an input, and its IR version.
OPSET_VERSION = 18
_IR_VERSION = 8


def _create_scalar(value: float) -> NDArray[np.float32]:
    return np.array(value, np.float32)


def _add_centered_features(fitted: scaling.FeatureScaling, features: Value) -> Value:
    """Subtract the offsets, and extrapolate the used bands that lie above a clip's Nyquist frequency."""
    graph, indexes = features.graph, np.arange(FEATURE_COUNT, dtype=np.int64)
    group_size, window_size = scaling.BANDS_PER_COARSE_BAND, scaling.EXTRAPOLATION_BAND_COUNT
    is_level = indexes < FINE_BAND_COUNT
    first_bands = np.where(is_level, indexes, (indexes - FINE_BAND_COUNT) * group_size % FINE_BAND_COUNT)
    centered = features - np.frombuffer(fitted.offsets, "<f4")

    is_covered = features.apply_operator("Greater", _create_scalar(scaling.COVERED_LEVEL))
    counts = is_covered.apply_operator("And", is_level).cast_to(np.int64).apply_operator("ReduceSum", [1])
    starts = (
        (counts - scaling.ROLLOFF_BAND_COUNT).apply_operator("Max", window_size) / group_size * group_size
    )
    window = centered.apply_operator("GatherElements", starts - (indexes[:window_size] + 1), axis=1)
    replacements = window.apply_operator("ReduceMean", [1]) * is_level.astype(np.float32)
    is_missing = counts.apply_operator("Less", fitted.band_count).apply_operator(
        "And", starts.apply_operator("LessOrEqual", first_bands)
    )
    return graph.add_node("Where", is_missing, replacements, centered)


def _add_inputs(fitted: scaling.FeatureScaling, features: Value) -> Value:
    """Return float32[clip_count, position_count, INPUT_COUNT], as scaling.scale_features does."""
    indexes, codes = scaling.get_patch_layout(fitted.band_count)
    projection = np.frombuffer(fitted.projection, "<f4").reshape(scaling.PATCH_SIZE, scaling.INPUT_COUNT)
    feature_rows, mean_row, code_rows = np.split(projection, [indexes.shape[1], indexes.shape[1] + 1])
    centered = _add_centered_features(fitted, features)
    used_levels = centered.apply_operator("Slice", [0], [fitted.band_count], [1])
    mean_level = used_levels.apply_operator("ReduceMean", [1]).apply_operator("Unsqueeze", [2])
    is_level = (indexes < fitted.band_count).astype(np.float32)
    patches = centered.apply_operator("Gather", indexes.astype(np.int64), axis=1) - mean_level * is_level
    inputs: Value = patches @ feature_rows + mean_level * mean_row + codes @ code_rows
    return inputs.apply_operator(
        "Clip", _create_scalar(-scaling.INPUT_LIMIT), _create_scalar(scaling.INPUT_LIMIT)
    )


def _add_activation(values: Value) -> Value:
    return values.apply_operator("Relu") - _create_scalar(network.ACTIVATION_OFFSET)


def _add_network(model: Model, features: Value) -> Value:
    """Map float32[clip_count, FEATURE_COUNT] to logits float32[clip_count, 1]."""
    masked = network.apply_mask(model.settings, get_kept_shares(model.settings, model.publication.levels))
    matrices, biases = masked.matrices, masked.biases
    values = _add_activation(_add_inputs(model.settings.scaling, features) @ matrices[0] + biases[0])
    values = values.apply_operator("Transpose", perm=[0, 2, 1])  # [clip_count, channel_count, position_count]
    values = values.apply_operator("MaxPool", kernel_shape=[2], strides=[2]) - _create_scalar(
        network.PAIR_OFFSET
    )
    for matrix, bias in zip(matrices[1:-2], biases[1:-2], strict=True):
        kernel = matrix.reshape(KERNEL_SIZE, -1, len(bias)).transpose()
        values = _add_activation(values.apply_operator("Conv", kernel, bias, pads=[1, 1], strides=[2]))
    values = values.apply_operator("ReduceMax", [2], keepdims=0) - _create_scalar(network.POOL_OFFSET)
    logits: Value = _add_activation(values @ matrices[-2] + biases[-2]) @ matrices[-1] + biases[-1]
    return logits


def _add_texture_flags(model: Model, features: Value, steady: Value, is_leak: Value) -> list[Value]:
    """Return float64 [clip_count] for each texture that has a limit: 1 if it is exceeded, else 0."""
    limits, count = (
        novelty.decode_texture_limits(assessment.get_novelty(model)),
        model.settings.scaling.band_count,
    )
    if limits is None:
        return []
    levels = features.apply_operator("Slice", [0], [count], [2])
    removed = levels.apply_operator("Gather", FULL_VIEW, axis=1) - levels.apply_operator(
        "Gather", STEADY_VIEW, axis=1
    )
    removed = removed.apply_operator("Clip", _create_scalar(0), _create_scalar(texture.MAX_REMOVED_LEVEL))
    squares, steady_levels = [], steady.apply_operator("Slice", [0], [count], [1])
    for width in texture.SLOPE_WIDTHS:
        to_slopes, to_means = texture.build_slope_matrices(count, width)
        slopes, means = steady_levels @ to_slopes, removed @ to_means
        squares.append(slopes * slopes / (means * means + _create_scalar(1)))
    end = texture.ROUGHNESS_START + count // scaling.BANDS_PER_COARSE_BAND
    roughness = steady.apply_operator("Slice", [texture.ROUGHNESS_START], [end], [1]).apply_operator("Relu")
    power = steady_levels.apply_operator("ReduceMean", [1]).apply_operator("Exp")
    return [
        values.reduce_axis("Mean", 1) > features.graph.add_node("Gather", limit**2, is_leak.cast_to(np.int64))
        for values, limit in zip([*squares, roughness * roughness, power], limits.T, strict=True)
    ]


def _add_causes(
    model: Model, features: Value, is_leak: Value, usable_shares: Value, saturated_shares: Value
) -> Value:
    """Return the float64 [clip_count] sums of Cause, as assessment.assess_clips does."""
    fitted = model.settings.scaling
    centered = _add_centered_features(fitted, features.apply_operator("Gather", STEADY_VIEW, axis=1))
    unit_profiles = novelty.pool_bands(np.eye(FEATURE_COUNT, dtype=np.float32), fitted.band_count)
    matrix = unit_profiles.reshape(FEATURE_COUNT, -1) @ novelty.build_descriptor_matrix(
        unit_profiles.shape[2]
    )
    centers, scales = novelty.decode_novelty(assessment.get_novelty(model))
    deviations = ((centered @ matrix - centers) / scales).cast_to(np.float64)
    rolloff, level = (
        deviations.apply_operator("Gather", index, axis=1)
        for index in (novelty.ROLLOFF_INDEX, novelty.LEVEL_INDEX)
    )
    shape = deviations.apply_operator("Slice", [novelty.SHAPE_START], [novelty.DESCRIPTOR_COUNT], [1])
    top_level = features.apply_operator("Gather", FULL_VIEW, axis=1).apply_operator(
        "Gather", fitted.band_count - 1, axis=1
    )
    findings = {
        Cause.INCOMPLETE: usable_shares < assessment.MIN_USABLE_SHARE,
        Cause.SATURATED: saturated_shares > assessment.MAX_SATURATED_SHARE,
        Cause.BANDWIDTH: (rolloff < -1.0).apply_operator(
            "Max", top_level < _create_scalar(scaling.COVERED_LEVEL)
        ),
        Cause.LEVEL: level * level > 1.0,
        Cause.UNFAMILIAR: (shape * shape).reduce_axis("Mean", 1) > 1.0,
    }
    if texture_flags := _add_texture_flags(model, features, centered, is_leak):
        findings[Cause.MASKED] = features.graph.add_node("Max", *texture_flags)
    return features.graph.add_node("Sum", *(flags * float(cause) for cause, flags in findings.items()))


def build_onnx_model(model: Model) -> onnx.ModelProto:
    """Return a graph that accepts clips of any length and sample rate."""
    graph = Graph()
    version = model.settings.scaling.feature_version
    views, *shares = add_analysis(Value(graph, "waveforms"), Value(graph, "sample_rate_hz"), version)
    features = views.cast_to(np.float32).apply_operator("Reshape", [-1, VIEW_COUNTS[version], FEATURE_COUNT])
    logits = _add_network(model, features.apply_operator("Reshape", [-1, FEATURE_COUNT]))
    scores = logits.apply_operator("Reshape", [-1, VIEW_COUNTS[version]]).apply_operator(
        "ReduceMax", [1], keepdims=0, name="scores"
    )
    is_leak = scores.apply_operator("Greater", _create_scalar(model.publication.threshold), name="is_leak")
    causes = _add_causes(model, features, is_leak, *shares)
    causes.apply_operator("Cast", to=TensorProto.BOOL, name="uncertain")
    causes.apply_operator("Cast", to=TensorProto.UINT8, name="causes")
    inputs = [
        helper.make_tensor_value_info("waveforms", TensorProto.FLOAT, ["clip_count", "sample_count"]),
        helper.make_tensor_value_info("sample_rate_hz", TensorProto.INT64, []),
    ]
    outputs = [
        helper.make_tensor_value_info("scores", TensorProto.FLOAT, ["clip_count"]),
        helper.make_tensor_value_info("is_leak", TensorProto.BOOL, ["clip_count"]),
        helper.make_tensor_value_info("uncertain", TensorProto.BOOL, ["clip_count"]),
        helper.make_tensor_value_info("causes", TensorProto.UINT8, ["clip_count"]),
    ]
    result = helper.make_model(
        helper.make_graph(graph.nodes, "leak_detector", inputs, outputs, graph.constants),
        ir_version=_IR_VERSION,
        opset_imports=[helper.make_opsetid("", OPSET_VERSION)],
        producer_name="maskvote",
        model_version=model.version,
    )
    helper.set_model_props(result, {"threshold": repr(model.publication.threshold)})
    return result
