"""A sensor's nights as they were scored before later releases, which a replay or a rollout's end needs."""

from msgspec.structs import replace

from maskvote.cloud.field import sensor_nights
from maskvote.cloud.field.release_origins import UndeployedReleases
from maskvote.cloud.reports.record_tables import RECENT_SCORE_COUNT
from maskvote.cloud.reports.records import Record, StoredBatch
from maskvote.field.night_calendar import NightCalendar
from maskvote.field.nights import Night


class EarlierScores:
    def __init__(self, record: bytes, calendar: NightCalendar, now_s: int) -> None:
        decoded, self._calendar, self._now_s = Record(record), calendar, now_s
        self._versions = decoded.list_score_versions()
        journals = decoded.list_journals() if self._versions else []
        self._journals = [sensor_nights.date_journal(journal, calendar, now_s) for journal in journals]
        self._groups = sensor_nights.group_scored_batches(self._journals, is_for_alarms=True)

    def find_nights_before(self, next_number: int, undeployed: UndeployedReleases) -> dict[int, Night]:
        """Return by number the nights with the scores that they had when night `next_number` arrived.

        The result is empty if no release has scored a batch again since then.
        """
        next_batches = [stored for stored, _ in self._groups.get(next_number, ())]
        release = min((self._versions.get(stored, [stored])[0].release for stored in next_batches), default=0)
        if all(stored.release <= release for stored in self._versions):
            return {}
        journals = [
            journal._replace(
                batches=[
                    (stored._replace(batch=self._select_version(stored, release, undeployed).batch), date)
                    for stored, date in journal.batches
                ]
            )
            for journal in self._journals
        ]
        nights = sensor_nights.build_nights(journals, [], self._calendar, self._now_s).nights
        return {night.number: night for night in nights}

    def _select_version(
        self, stored: StoredBatch, release: int, undeployed: UndeployedReleases
    ) -> StoredBatch:
        """Return the scores of the highest release up to `release`, or else the batch's first scores.

        If the record may have dropped those, the batch is uncertain, so that it ends no alarm.
        The replaced scores of a stopped stage do not count, since they must not prolong a closed alarm.
        """
        first, *later = self._versions.get(stored, [stored])
        if len(later) > RECENT_SCORE_COUNT and first.release < release < later[0].release:
            return first._replace(batch=replace(first.batch, is_uncertain=True))
        first, *later = (
            version
            for version in (first, *later)
            if version == stored or not undeployed.has_number(version.release)
        )
        return next((version for version in reversed(later) if version.release <= release), first)
