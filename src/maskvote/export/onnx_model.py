"""ONNX export: waveforms in, scores and decisions out."""

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper

from maskvote.export.onnx_features import add_features
from maskvote.export.onnx_graph import Graph, Value
from maskvote.model import network, scaling
from maskvote.model.features import FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.model.mask import get_kept_shares
from maskvote.model.model_file import Model
from maskvote.model.settings import KERNEL_SIZE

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


def build_onnx_model(model: Model) -> onnx.ModelProto:
    """Return a graph that accepts clips of any length and sample rate."""
    graph = Graph()
    features = add_features(Value(graph, "waveforms"), Value(graph, "sample_rate_hz"))
    scores = _add_network(model, features).apply_operator("Squeeze", [1], name="scores")
    scores.apply_operator("Greater", _create_scalar(model.publication.threshold), name="is_leak")
    inputs = [
        helper.make_tensor_value_info("waveforms", TensorProto.FLOAT, ["clip_count", "sample_count"]),
        helper.make_tensor_value_info("sample_rate_hz", TensorProto.INT64, []),
    ]
    outputs = [
        helper.make_tensor_value_info("scores", TensorProto.FLOAT, ["clip_count"]),
        helper.make_tensor_value_info("is_leak", TensorProto.BOOL, ["clip_count"]),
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
