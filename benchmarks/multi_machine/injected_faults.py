"""Partitions, wrong wall clocks and full disks of one machine's nodes, which read them from a file."""

import time
from collections import defaultdict

import msgspec

from maskvote.runtime.links import Session

FILE_NAME = "injected-faults.json"
POLL_INTERVAL_S = 0.05
# Whole hours, so that the checker can correct a deadline. Labels that shift by 13 h or more change a day.
CLOCK_UNIT_S, CLOCK_OFFSETS_H = 3600, (-240, -13, 1, 26)
UNLIMITED_PAGE_COUNT = 2**31


class InjectedFaults(msgspec.Struct):
    """`cut_links` has (sender, receiver) pairs, and `clock_offsets_s` is by node."""

    cut_links: frozenset[tuple[str, str]] = frozenset()
    clock_offsets_s: dict[str, int] = {}
    full_disk_node: str = ""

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


def draw_clock_offsets_s(random, name, _):
    return {name: CLOCK_UNIT_S * random.choice(CLOCK_OFFSETS_H)}


# By action: its field of InjectedFaults, the range of its duration, and what draws the field's value.
KINDS = {
    "partition": ("cut_links", (1.0, 15.0), draw_cut_links),  # A session times out after 10 s.
    "wrong_clock": ("clock_offsets_s", (5.0, 40.0), draw_clock_offsets_s),
    "full_disk": ("full_disk_node", (5.0, 15.0), lambda _, name, __: name),
}


class FaultInjector:
    """Applies the file in `directory` to the process of node `name`.

    A cut link delivers its bytes once it heals, as TCP would, unless the session has timed out by then.
    """

    def __init__(self, directory, name):
        self._path, self._name, self._withheld_data = directory / FILE_NAME, name, defaultdict(list)
        self._faults, self._receive_data = self._load_faults(), Session.data_received
        self._is_disk_full = False

    def patch_process(self):
        get_true_time_s = time.time
        time.time = lambda: get_true_time_s() + self.get_clock_offset_s()
        Session.data_received = lambda session, data: self._filter_data(session, data)

    def get_clock_offset_s(self):
        return self._faults.clock_offsets_s.get(self._name, 0)

    def poll_file(self, host):
        was_full, self._faults = self._is_disk_full, self._load_faults()
        self._is_disk_full = self._faults.full_disk_node == self._name
        if self._is_disk_full != was_full:  # SQLite raises a smaller limit to the file's current size.
            host.store._execute(f"PRAGMA max_page_count={1 if self._is_disk_full else UNLIMITED_PAGE_COUNT}")
        for session in [session for session in self._withheld_data if not self._is_cut(session)]:
            self._receive_data(session, b"".join(self._withheld_data.pop(session)))
        host.clock.call_later(POLL_INTERVAL_S, lambda: self.poll_file(host))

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
