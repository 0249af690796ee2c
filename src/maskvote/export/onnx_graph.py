"""Builds an ONNX graph from expressions: `a * b + 1` appends the nodes that compute it."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import count
from typing import Any, TypeAlias

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

# A Python float becomes a float64 constant and an int, or a list of them, an int64 constant.
Operand: TypeAlias = "Value | float | list[int] | NDArray[Any]"


@dataclass
class Graph:
    nodes: list[onnx.NodeProto] = field(default_factory=list)
    constants: list[onnx.TensorProto] = field(default_factory=list)
    _constant_names: dict[bytes, str] = field(default_factory=dict)
    _numbers: "count[int]" = field(default_factory=count)

    def add_node(self, operator: str, *operands: Operand, name: str = "", **attributes: Any) -> "Value":
        """Append a node, and return its first output."""
        inputs = [self._get_name(operand) for operand in operands]
        name = name or self._create_name(operator.lower())
        outputs = [name, f"{name}_indexes"] if operator == "TopK" else [name]
        self.nodes.append(helper.make_node(operator, inputs, outputs, **attributes))
        return Value(self, name)

    def add_loop(
        self, trip_count: "Value", add_body: Callable[["Value"], Sequence["Value"]]
    ) -> list["Value"]:
        """Return the float64 results of `add_body`, stacked over its float64 index below `trip_count`."""
        index, condition = (Value(self, self._create_name(name)) for name in ("index", "condition"))
        outer_nodes, self.nodes = self.nodes, []
        results = [condition, *add_body(index.cast_to(np.float64))]
        outputs = [
            helper.make_tensor_value_info(
                result.apply_operator("Identity").name,
                TensorProto.BOOL if result is condition else TensorProto.DOUBLE,
                None,
            )
            for result in results
        ]
        inputs = [
            helper.make_tensor_value_info(index.name, TensorProto.INT64, []),
            helper.make_tensor_value_info(condition.name, TensorProto.BOOL, []),
        ]
        body, self.nodes = (
            helper.make_graph(self.nodes, self._create_name("body"), inputs, outputs),
            outer_nodes,
        )
        names = [self._create_name("loop") for _ in results[1:]]
        operands = [trip_count.cast_to(np.int64).name, self._get_name(np.array(True))]
        self.nodes.append(helper.make_node("Loop", operands, names, body=body))
        return [Value(self, name) for name in names]

    def _create_name(self, prefix: str) -> str:
        return f"{prefix}_{next(self._numbers)}"

    def _get_name(self, operand: Operand) -> str:
        if isinstance(operand, Value):
            return operand.name
        tensor = numpy_helper.from_array(np.asarray(operand))
        if (key := tensor.SerializeToString()) not in self._constant_names:
            tensor.name = self._constant_names[key] = self._create_name("constant")
            self.constants.append(tensor)
        return self._constant_names[key]


@dataclass(frozen=True)
class Value:
    """A tensor in a graph. Sizes and indexes are float64, so that they mix with other values."""

    graph: Graph
    name: str

    def apply_operator(self, operator: str, *operands: Operand, **attributes: Any) -> "Value":
        """Append a node whose first input is this value."""
        return self.graph.add_node(operator, self, *operands, **attributes)

    def cast_to(self, dtype: type[np.generic]) -> "Value":
        return self.apply_operator("Cast", to=helper.np_dtype_to_tensor_dtype(np.dtype(dtype)))

    def get_size(self, axis: int = 0) -> "Value":
        return self.apply_operator("Shape").apply_operator("Gather", axis).cast_to(np.float64)

    def get_range(self) -> "Value":
        """Return 0, 1, ... below this scalar."""
        return self.graph.add_node("Range", 0.0, self, 1.0)

    def insert_axis(self, axis: int) -> "Value":
        return self.apply_operator("Unsqueeze", [axis])

    def take_indexes(self, indexes: "Value", axis: int = 0) -> "Value":
        return self.apply_operator("Gather", indexes.cast_to(np.int64), axis=axis)

    def slice_rows(self, start: int, end: int = np.iinfo(np.int64).max) -> "Value":
        return self.apply_operator("Slice", [start], [end], [0])

    def reduce_axis(self, operation: str, axis: int = 0) -> "Value":
        """`operation` is Sum, Mean, Max, Min or SumSquare."""
        return self.apply_operator(f"Reduce{operation}", [axis], keepdims=0)

    def clip_to(self, lowest: Operand, highest: Operand) -> "Value":
        return self.apply_operator("Max", lowest).apply_operator("Min", highest)

    def __add__(self, other: Operand) -> "Value":
        return self.apply_operator("Add", other)

    def __sub__(self, other: Operand) -> "Value":
        return self.apply_operator("Sub", other)

    def __mul__(self, other: Operand) -> "Value":
        return self.apply_operator("Mul", other)

    def __truediv__(self, other: Operand) -> "Value":
        return self.apply_operator("Div", other)

    def __floordiv__(self, other: Operand) -> "Value":
        """Divide whole numbers. The half keeps the result exact if a runtime multiplies by the reciprocal."""
        return ((self + 0.5) / other).cast_to(np.int64).cast_to(np.float64)

    def __matmul__(self, other: Operand) -> "Value":
        return self.apply_operator("MatMul", other)

    def __lt__(self, other: Operand) -> "Value":  # type: ignore[misc]
        """Return float64 1 or 0."""
        return self.apply_operator("Less", other).cast_to(np.float64)

    def __gt__(self, other: Operand) -> "Value":  # type: ignore[misc]
        """Return float64 1 or 0."""
        return self.apply_operator("Greater", other).cast_to(np.float64)
