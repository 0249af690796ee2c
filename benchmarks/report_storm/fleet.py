"""The sensors' reports. An age counts the days before this morning, and a batch's number follows from it."""

import random
import time
from functools import cache
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from maskvote.cloud.reports.records import MAX_BATCH_COUNT, Record
from maskvote.cloud.reports.tokens import _compute_token
from maskvote.field.night_calendar import DAY_S, HOUR_S
from maskvote.protocol import keys, reports
from maskvote.protocol.reports import Batch, BatchSource, HeldToken, Report, Stamp

HISTORY_DAY_COUNT, TEMPLATE_COUNT, QUIET_BIN, LOUD_BIN, JOURNAL_ID = 90, 61, 100, 250, b"jid"
LARGE_REPORTS_PER_NIGHT = 8  # Such a record exceeds MAX_SMALL_FACT_COUNT.


class Profile(NamedTuple):
    """Sensors with equal profiles send equal reports. The nights from `loud_age` on are loud."""

    template: int
    loud_age: int
    reports_per_night: int

    def get_batch_number(self, age):
        """Return that of the night's first batch."""
        return (HISTORY_DAY_COUNT - age) * self.reports_per_night


class DatedReport(NamedTuple):
    report: Report
    sent_s: int
    token_s: int


class Fleet:
    """District d has consecutive sensors, the primary gateway d and the standby gateway d + 1."""

    def __init__(self, sensor_count, gateway_count):
        self.sensor_count, self.gateway_count = sensor_count, gateway_count
        self.districts = np.arange(sensor_count) * gateway_count // sensor_count
        self.loud_ages = np.full(sensor_count, -1)
        self.is_large, self.is_tampered = np.zeros((2, sensor_count), np.bool_)
        # It is about 09:00 in this zone, so no night starts or counts during a run.
        offset_h = (20 - time.gmtime().tm_hour) % 24 - 11
        self.time_zone, self.today = f"Etc/GMT{-offset_h:+d}", (int(time.time()) + offset_h * HOUR_S) // DAY_S
        self.midnight_s = self.today * DAY_S - offset_h * HOUR_S

    def load_keys(self, root):
        self.secret = (root / "authority/fleet.secret").read_bytes()
        node_key = load_pem_private_key((root / "nodes/cloud-0/node.key").read_bytes(), None)
        self.token_key = keys.derive_key(node_key.private_bytes_raw(), b"maskvote token 1", 0, 0)

    def get_profile(self, sensor):
        report_count = LARGE_REPORTS_PER_NIGHT if self.is_large[sensor] else 1
        return Profile(sensor % TEMPLATE_COUNT, int(self.loud_ages[sensor]), report_count)

    def get_report_key(self, sensor):
        return reports.derive_report_key(keys.derive_sensor_secret(self.secret, sensor, 0))

    def build_report(self, profile, age, night_count=1, release=0):
        """Return the report of all batches of the `night_count` nights up to `age`."""
        return _build_report(self.midnight_s, self.token_key, profile, age, night_count, release)

    def encode_record(self, profile, ages):
        """The standby gateway has had a report of two nights every second morning."""
        record = Record()
        for age in ages:
            sent = [self.build_report(profile, age)]
            sent += [self.build_report(profile, age, 2)] * (self.has_standby_report(profile.template, age))
            for part in range(profile.reports_per_night - 1):
                sent.append(_build_report(self.midnight_s, self.token_key, profile, age, 1, 0, part + 1))
            for report, sent_s, token_s in sent:
                record.add_report(report, sent_s + 2, token_s // 60 * 60, received_s=sent_s)
        return record.encode()

    @staticmethod
    def has_standby_report(template, age):
        return (template % 2 == age % 2) & (age < HISTORY_DAY_COUNT)

    def build_tampered_report(self, first_number, batch_count):
        """Each batch is loud and has its own stamp, which the cloud must date."""
        stamps = [Stamp(1 + number, number) for number in range(first_number, first_number + batch_count)]
        batches = (Batch(BatchSource.STAMPS, stamp, stamp, 1, 0, 0, LOUD_BIN, 1) for stamp in stamps)
        return Report(JOURNAL_ID, stamps[-1], 0, first_number, tuple(batches))

    def encode_full_record(self):
        record = Record()
        for number in range(0, MAX_BATCH_COUNT, 4):
            sent_s = self.midnight_s - 60 * (MAX_BATCH_COUNT - number)
            record.add_report(self.build_tampered_report(number, 4), sent_s, None, received_s=sent_s)
        return record.encode()


@cache
def _build_report(midnight_s, token_key, profile, age, night_count, release, part_count=None):
    """The clips are from about 02:00. With `part_count`, it is the report after that many of the batches."""

    def build_stamp(time_s):
        return Stamp(1, (time_s - midnight_s + 400 * DAY_S + 61 * profile.template) // 60)

    batches = []
    for night_age in range(age + night_count - 1, age - 1, -1):
        generator = random.Random(1000 * profile.template + night_age)
        first_s = midnight_s - night_age * DAY_S + 2 * HOUR_S + generator.randrange(600)
        is_loud = night_age <= profile.loud_age
        scores = (LOUD_BIN, 4) if is_loud else (round(generator.gauss(QUIET_BIN, 5)) + bool(release), 0)
        for part in range(part_count or profile.reports_per_night):
            clip_s = first_s + 600 * part
            batches.append(
                Batch(BatchSource.STAMPS, build_stamp(clip_s), build_stamp(clip_s + 180), 4, 0, 0, *scores)
            )
    sent_s = clip_s + (300 if part_count else generator.randrange(600, 4 * HOUR_S))
    token_s = clip_s - (60 if profile.reports_per_night > 1 else generator.randrange(600, 6000))
    token = HeldToken(_compute_token(token_key, token_s // 60), build_stamp(token_s))
    batches, end_number = batches[-reports.MAX_REPORT_BATCH_COUNT :], profile.get_batch_number(age) + part + 1
    report = Report(
        JOURNAL_ID, build_stamp(sent_s), release, end_number - len(batches), tuple(batches), token
    )
    return DatedReport(report, sent_s, token_s)
