"""The batches of one worker's sensors: a clip for each day that can get a label, and nights with leaks."""

import json
from collections import Counter, defaultdict

from benchmarks.multi_machine.log_model import (
    CLIP_OFFSET_S,
    DAY_S,
    FIELD_SENSOR_STRIDE,
    FIRST_LABEL_DAY,
    LABEL_DAY_COUNT,
    MAX_ALARM_EVENT_COUNT,
    NIGHTS_PER_EVENT,
)
from maskvote.atomic_files import write_file
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource

RESCORED_NIGHT_COUNT = 16
QUIET_BIN, SUSPECT_BIN, LEAK_BIN = 100, 135, 255
NOISY_STEP_STRIDE = (
    3  # The releases of these steps find the other sensors' clip suspect, which stops a stage.
)


def create_batch(day, score_bin):
    time_s = day * DAY_S + CLIP_OFFSET_S
    stamps = UNKNOWN_STAMP, UNKNOWN_STAMP
    return Batch(
        BatchSource.IMPORT_WITH_ALARMS, *stamps, 1, time_s, time_s, score_bin, int(score_bin > QUIET_BIN)
    )


def format_labels(agent):
    """Return the sensor's label of each day, as log_model.py writes them."""
    return "".join(str(int(agent.journal.get_label(day))) for day in range(LABEL_DAY_COUNT))


def format_closure_labels(agent):
    """Return the sensor's label of each night that it has recorded after the label days."""
    numbers = range(LABEL_DAY_COUNT, agent.journal.next_number)
    return "".join(str(int(agent.journal.get_label(number))) for number in numbers)


class FieldLoad:
    """A sensor's odd events start an alarm, and its even ones end it. Like clips, they outlast its disk."""

    def __init__(self, events, counts_file):
        self._events, self._counts_file = events, counts_file
        self._event_counts = Counter(
            dict(json.loads(counts_file.read_text())) if counts_file.exists() else {}
        )
        self._saved_counts, self._acknowledged = Counter(), defaultdict(dict)

    def change_alarm(self, sensor, agent):
        if (sequence := self._event_counts[sensor] + 1) <= MAX_ALARM_EVENT_COUNT:
            self._event_counts[sensor] = sequence
            write_file(self._counts_file, json.dumps(list(self._event_counts.items())).encode())
            self._events.append_event(
                "alarm_changed", sensor_index=sensor, sequence=sequence, state=sequence % 2
            )
            self.update_journal(sensor, agent)

    def update_journal(self, sensor, agent):
        """Add the missing batches, and score the latest ones again with each release, as a sensor does."""
        journal, release = agent.journal, 0 if agent.release is None else agent.release.number
        score_bins = [QUIET_BIN] * (1 if sensor % FIELD_SENSOR_STRIDE else LABEL_DAY_COUNT)
        for index in range(self._event_counts[sensor]):
            score_bins += [QUIET_BIN if index % 2 else LEAK_BIN] * NIGHTS_PER_EVENT
        if sensor % FIELD_SENSOR_STRIDE == 0 and journal.next_number < len(score_bins):
            fields = {"sensor_index": sensor, "journal_id": journal.journal_id, "score_bins": score_bins}
            self._events.append_event("batches_added", **fields)
        # The other sensors report last night, without which a release's deferral of the alarms never ends.
        first_day = (
            int(self._events.get_time_s() // DAY_S) - 1 if sensor % FIELD_SENSOR_STRIDE else FIRST_LABEL_DAY
        )
        for day in range(journal.next_number, len(score_bins)):
            journal.add_batch(create_batch(first_day + day, score_bins[day]), release)
        numbers = range(journal.next_number)[-RESCORED_NIGHT_COUNT:]
        outdated = [number for number in numbers if journal.get_entry(number).release != release]
        for number in outdated:
            batch = journal.get_entry(number).batch
            if sensor % FIELD_SENSOR_STRIDE and agent.release is not None:
                is_noisy = agent.release.publication.step % NOISY_STEP_STRIDE == 0
                score_bin = SUSPECT_BIN if is_noisy else QUIET_BIN
                batch = create_batch(batch.declared_start_s // DAY_S, score_bin)
            journal.rescore_batch(number, batch, release)
        if outdated:
            agent.reporter.resend_batches(outdated[0])

    def record_receipt(self, sensor_index, gateway_index, first_number, batch_count, is_saved, **_):
        """An event is acknowledged once its batches are saved: at both gateways, or as a receipt says."""
        ends = self._acknowledged[sensor_index]
        ends[gateway_index] = first_number + batch_count
        saved_end = max(sorted([0, *ends.values()])[-2], first_number * is_saved)
        while self._saved_counts[sensor_index] < (saved_end - LABEL_DAY_COUNT) // NIGHTS_PER_EVENT:
            sequence = self._saved_counts[sensor_index] = self._saved_counts[sensor_index] + 1
            self._events.append_event(
                "alarm_acknowledged", sensor_index=sensor_index, sequence=sequence, state=sequence % 2
            )
