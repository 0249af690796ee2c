"""A seeded sample of extreme_messages.py, with one seed for each type of message."""

import pytest

from tests.fuzz.extreme_messages import MESSAGE_TYPES, run_lies


@pytest.mark.parametrize(
    "seed", range(len(MESSAGE_TYPES)), ids=[info.cls.__name__ for _, info in MESSAGE_TYPES]
)
def test_no_message_of_a_gateway_ends_another_node(seed):
    run_lies(seed)
