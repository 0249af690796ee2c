"""Which batches of a journal a new release scores again."""

from bisect import bisect_right
from itertools import islice

import msgspec

from maskvote.sensor.journal import DAY_MINUTES, Journal

# The batches of the alarm rule's nights, and those that `evaluate` uses.
RESCORED_NIGHT_COUNT, EVALUATED_NIGHT_COUNT = 16, 90
MAX_EVALUATED_BATCH_COUNT = 256  # of recorded batches, and as many imported ones


class ModelReleases(msgspec.Struct, frozen=True, array_like=True):
    """Each release from `first_number` to `last_number` that has scored a batch has the hash `model_hash`."""

    model_hash: bytes = b""
    first_number: int = 0
    last_number: int = -1

    def add_release(self, number: int, model_hash: bytes) -> "ModelReleases":
        is_same_model = model_hash == self.model_hash and self.first_number <= self.last_number <= number
        return ModelReleases(model_hash, self.first_number if is_same_model else number, number)


def list_evaluated_numbers(journal: Journal) -> list[int]:
    """Return the batches whose outcomes are kept current. An import displaces no recorded batch."""
    first_minutes = journal.get_stamp().minutes - EVALUATED_NIGHT_COUNT * DAY_MINUTES
    recorded, imported = list[int](), list[int]()
    for age, entry in enumerate(reversed(journal.entries), 1):
        if entry.added_minutes <= first_minutes:
            break
        (imported if entry.batch.is_imported else recorded).append(journal.next_number - age)
    return recorded[:MAX_EVALUATED_BATCH_COUNT] + imported[:MAX_EVALUATED_BATCH_COUNT]


def find_first_rescored_number(journal: Journal) -> int:
    """A gateway's cursor then returns to that batch, so all later ones are scored and sent again."""
    first_minutes = journal.get_stamp().minutes - RESCORED_NIGHT_COUNT * DAY_MINUTES
    entries, first = journal.entries, journal.first_number
    recent_index = bisect_right(entries, first_minutes, key=lambda entry: entry.added_minutes)
    recorded_indexes = (
        index for index in reversed(range(len(entries))) if not entries[index].batch.is_imported
    )
    indexes = [
        recent_index,
        max(0, len(entries) - RESCORED_NIGHT_COUNT),
        *islice(recorded_indexes, RESCORED_NIGHT_COUNT),
    ]
    labelled_numbers = [
        number
        for number in list_evaluated_numbers(journal)
        if journal.get_label(number) or any(entries[number - first].batch.outcomes)
    ]
    return min([first + min(indexes), *labelled_numbers])
