"""Partitions and wrong wall clocks among one machine's nodes. The supervisor passes them on in a file."""

import time
from collections import defaultdict

import msgspec

from maskvote.runtime.links import Session

FILE_NAME = "injected-faults.json"
POLL_INTERVAL_S = 0.05
PARTITION_DURATION_S = (1.0, 15.0)  # A session times out after 10 s.
# Whole hours, so that the checker can correct a deadline. Labels that shift by 13 h or more change a day.
CLOCK_UNIT_S, CLOCK_OFFSETS_H = 3600, (-240, -13, 1, 26)
WRONG_CLOCK_DURATION_S = (5.0, 40.0)


class InjectedFaults(msgspec.Struct):
    """`cut_links` has (sender, receiver) pairs, and `clock_offsets_s` is by node."""

    cut_links: frozenset[tuple[str, str]] = frozenset()
    clock_offsets_s: dict[str, int] = {}

    def write_file(self, directory):
        directory.mkdir(parents=True, exist_ok=True)
        temporary_path = (directory / FILE_NAME).with_suffix(".tmp")
        temporary_path.write_bytes(msgspec.json.encode(self))
        temporary_path.replace(directory / FILE_NAME)


def draw_cut_links(random, name, names):
    """Cut `name` off from the cloud nodes, the gateways or both, in one direction or both."""
    prefix = random.choice(["", "cloud", "gateway"])
    outgoing = {(name, peer) for peer in names if peer != name and peer.startswith(prefix)}
    incoming = {(peer, name) for _, peer in outgoing}
    return frozenset(random.choice([outgoing, incoming, outgoing | incoming, outgoing | incoming]))


class FaultInjector:
    """Applies the file in `directory` to the process of node `name`.

    A cut link delivers its bytes once it heals, as TCP would, unless the session has timed out by then.
    """

    def __init__(self, directory, name):
        self._path, self._name, self._withheld_data = directory / FILE_NAME, name, defaultdict(list)
        self._faults, self._receive_data = self._load_faults(), Session.data_received

    def patch_process(self):
        get_true_time_s = time.time
        time.time = lambda: get_true_time_s() + self.get_clock_offset_s()
        Session.data_received = lambda session, data: self._filter_data(session, data)

    def get_clock_offset_s(self):
        return self._faults.clock_offsets_s.get(self._name, 0)

    def poll_file(self, clock):
        self._faults = self._load_faults()
        for session in [session for session in self._withheld_data if not self._is_cut(session)]:
            self._receive_data(session, b"".join(self._withheld_data.pop(session)))
        clock.call_later(POLL_INTERVAL_S, lambda: self.poll_file(clock))

    def select_reachable(self, role, indexes):
        pairs = {index: (self._name, f"{role}-{index}") for index in indexes}
        return [
            index for index, pair in pairs.items() if self._faults.cut_links.isdisjoint((pair, pair[::-1]))
        ]

    def _load_faults(self):
        return msgspec.json.decode(self._path.read_bytes(), type=InjectedFaults)

    def _is_cut(self, session):
        return (session.peer, self._name) in self._faults.cut_links

    def _filter_data(self, session, data):
        if self._is_cut(session):
            self._withheld_data[session].append(data)
        else:
            self._receive_data(session, data)
