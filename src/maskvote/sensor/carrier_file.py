"""Carrier detection through a file of the radio's driver, such as a GPIO's `value`."""

from collections.abc import Callable
from pathlib import Path

from maskvote.runtime.logs import logger
from maskvote.sensor.broadcast_socket import BroadcastSocket


class CarrierSocket(BroadcastSocket):
    """A read of `carrier_path` takes a sample. It starts with "0" if the channel is idle."""

    def __init__(self, address: str, max_datagram_bytes: int, carrier_path: Path) -> None:
        super().__init__(address, max_datagram_bytes)
        self._carrier_path, self._has_failed = carrier_path, False

    def sample_carrier(self, gateway_index: int, on_result: Callable[[bool], None]) -> None:
        """After a failure the sensor listens, since the gateway counts on it to hear the signal."""
        try:
            with self._carrier_path.open("rb", buffering=0) as file:
                has_carrier, self._has_failed = file.read(1) != b"0", False
        except OSError as error:
            if not self._has_failed:
                logger.warning("carrier_path = %r: cannot sample: %s", str(self._carrier_path), error)
            has_carrier = self._has_failed = True
        on_result(has_carrier)
