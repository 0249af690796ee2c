"""When a sensor becomes silent, and why."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.alarm_events import Cause
from maskvote.field.night_calendar import DAY_S, NightCalendar
from maskvote.field.nights import MAX_NIGHT_AGE
from maskvote.protocol.field_messages import Rows
from maskvote.protocol.sensor_messages import MAX_SLEEP_S

CONTACT_TIMEOUT_S = int(2 * MAX_SLEEP_S)
SCORE_TIMEOUT_S = MAX_NIGHT_AGE * DAY_S


class Silence(NamedTuple):
    """By sensor: it is silent from `deadlines_s` on, for a Cause that began at `starts_s`, if known."""

    deadlines_s: NDArray[np.int64]
    starts_s: NDArray[np.int64]
    causes: NDArray[np.int64]


def compute_silence(
    summaries: Rows, contacts: Rows, calendar: NightCalendar, now_s: int, genesis_s: int
) -> Silence:
    """A sensor without contact counts from its enrollment, one without a night from `first_contact_s`."""
    today, nights = calendar.get_day(now_s), summaries["night"].astype(np.int64)
    contacts_s, first_contacts_s = contacts["contact_s"].astype(np.int64), summaries["first_contact_s"]
    day_ends_s = calendar.get_time_s(today, 0) + (nights + 1 - today) * DAY_S
    scores_s = np.where(nights > 0, day_ends_s, np.where(first_contacts_s > 0, first_contacts_s, now_s))
    enrollments_s = np.where(first_contacts_s > 0, first_contacts_s, genesis_s)
    contact_deadlines_s = np.where(contacts_s > 0, contacts_s, enrollments_s) + CONTACT_TIMEOUT_S
    is_unreachable = contact_deadlines_s <= now_s
    causes = np.where(summaries["lacks_scores"], Cause.NO_SCORES, Cause.NO_RECORDINGS)
    causes[summaries["lacks_reports"] | (summaries["settings_id"] == 0)] = Cause.NO_REPORTS
    # A node with an empty disk counts the timeout from its own start, while a peer's alarm is open already.
    causes[(contacts_s == 0) & (nights == 0)] = Cause.NO_CONTACT
    return Silence(
        np.minimum(contact_deadlines_s, scores_s + SCORE_TIMEOUT_S),
        np.where(is_unreachable, contacts_s, scores_s),
        np.where(is_unreachable, Cause.NO_CONTACT, causes),
    )
