"""The teacher and the shared clips that a sensor has downloaded, verified and stored."""

import msgspec

from maskvote.model.phases import PhaseKind
from maskvote.protocol import review_messages as messages
from maskvote.protocol.sensor_messages import RequestSection, Section
from maskvote.protocol.updates import decode_key_set
from maskvote.sensor.config import Enrollment
from maskvote.sensor.held_models import HeldModels
from maskvote.sensor.state import SensorStore
from maskvote.training.review_votes import Teachers

REVIEW_TABLE = "review_inputs"


class _ReviewRow(msgspec.Struct, array_like=True):
    teacher: messages.Teacher | None = None
    shared_clips: messages.SharedClips | None = None


class ReviewInputs:
    """`kind` is from the latest reply. The owner sets `has_clips` while they suffice for a review vote."""

    __slots__ = ("_enrollment", "_models", "_row", "_store", "has_clips", "kind")

    def __init__(self, store: SensorStore, enrollment: Enrollment, models: HeldModels) -> None:
        self._store, self._enrollment, self._models = store, enrollment, models
        self._row = store.load_row(REVIEW_TABLE, _ReviewRow) or _ReviewRow()
        self.kind, self.has_clips = messages.RoundKind(), False

    @property
    def downloaded_clips(self) -> bytes | None:
        """None while those of the enrollment are current."""
        return None if self._row.shared_clips is None else self._row.shared_clips.clips

    @property
    def vote_kind(self) -> PhaseKind:
        """A sensor that lacks the review round's teacher votes on its labelled clips."""
        return PhaseKind.LABELLED if self.get_teachers() is None else PhaseKind.REVIEW

    def get_teachers(self) -> Teachers | None:
        """Return None in a labelled round, or if the gateway has withheld the round's teacher."""
        held, initial = self._row.teacher, self._enrollment.genesis.publication
        if held is not None and held.number == self.kind.teacher_number:
            return Teachers(held.publication, initial)
        return Teachers(initial, initial) if self.kind.teacher_number == 0 else None

    def build_request_sections(self, is_abstaining: bool) -> dict[RequestSection, bytes]:
        teacher, shared = self._row.teacher, self._row.shared_clips
        held = messages.HeldInputs(
            teacher.number if teacher else 0,
            shared.number if shared else 0,
            is_abstaining and not self.has_clips,
        )
        return {RequestSection.REVIEW_INPUTS: data} if (data := messages.encode_held_inputs(held)) else {}

    def apply_sections(self, sections: dict[Section, bytes]) -> str | None:
        """Return why a section was refused, or None. Call this after HeldModels has applied them."""
        try:
            reason = self._verify_and_store(sections)
            self.kind = messages.decode_round_kind(sections.get(Section.ROUND, b""))
        except ValueError:
            return "malformed_update"
        teacher, models = self._row.teacher, self._models
        has_ended = teacher and (
            not models.version.is_training or models.verified_release_number > models.version.number
        )
        if has_ended:  # Its number would lengthen every poll.
            self._row.teacher = None
            self.save_rows()
        return reason

    def save_rows(self) -> None:
        self._store.save_row(REVIEW_TABLE, None if self._row == _ReviewRow() else self._row)

    def _verify_and_store(self, sections: dict[Section, bytes]) -> str | None:
        enrollment, row, key_set = self._enrollment, self._row, self._models.key_set
        model_id = enrollment.genesis.model_id
        if Section.KEY_SET in sections:
            key_set = decode_key_set(sections[Section.KEY_SET])
        if (data := sections.get(Section.TEACHER)) is not None:
            bases = enrollment.genesis.publication.levels, self._models.base.publication.levels
            certified = messages.decode_teacher(
                data, enrollment.parameters.settings, bases, key_set, model_id
            )
            if not messages.is_teacher_certified(enrollment.anchor, certified, key_set):
                return "certificate"
            row.teacher = teacher = certified.teacher
            teacher_hash = messages.compute_teacher_hash(teacher)
            self._store.record_event(
                "teacher_accepted", teacher_number=teacher.number, teacher_hash=teacher_hash
            )
            self.save_rows()
        if (data := sections.get(Section.SHARED_CLIPS)) is not None:
            shared = messages.decode_shared_clips(data)
            if not messages.are_clips_signed(enrollment.anchor, shared, key_set, model_id):
                return "certificate"
            if row.shared_clips is None or shared.number > row.shared_clips.number:
                row.shared_clips = shared
                self.save_rows()
        return None
