"""What a gateway tells voters about the open round's kind, and the inputs that a review round needs.

None of it is stored: a gateway serves only after the cloud has sent an update to this boot.
"""

from msgspec.structs import replace

from maskvote.model.settings import TrainingSettings
from maskvote.protocol import review_messages as messages
from maskvote.protocol.backhaul_messages import ReviewKeys, RoundUpdate
from maskvote.protocol.keys import KeySet, TrustAnchor
from maskvote.protocol.level_diffs import decode_level_diff, replace_teacher_levels
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection, Section
from maskvote.protocol.updates import encode_key_set


class ReviewService:
    _key_set: KeySet

    def __init__(self, anchor: TrustAnchor) -> None:
        self._anchor, self.kind, self.keys = anchor, messages.RoundKind(), ReviewKeys()
        self._teacher: messages.CertifiedTeacher | None = None
        self._clip_groups: list[messages.SharedClips] = []
        self._version_levels = self._model_id = b""

    def apply_update(self, update: RoundUpdate) -> bool:
        """Return False, and change nothing, if the round would lack a valid teacher.

        `update` has its version's whole levels.
        """
        key_set, levels = update.certified.key_set, update.certified.version.publication.levels
        certified, number = self._teacher, update.kind.teacher_number
        if update.teacher is not None:
            try:
                teacher_levels = decode_level_diff(update.teacher.teacher.publication.levels, levels)
            except ValueError:
                return False
            certified = replace_teacher_levels(update.teacher, teacher_levels)
            if not messages.is_teacher_certified(self._anchor, certified, key_set):
                return False
        key = certified and (certified.teacher.number, certified.certificate.key_generation)
        if number and key != (number, key_set.generation):
            return False
        self._teacher, self.keys = certified, replace(self.keys, teacher=key)
        self.kind, self._key_set, self._version_levels = update.kind, key_set, levels
        self._model_id = update.certified.version.model_id
        return True

    def apply_clip_groups(self, groups: list[messages.SharedClips]) -> bool:
        """Return whether they have replaced the held ones. Call this only after `apply_update`."""
        if not groups or not all(
            messages.are_clips_signed(self._anchor, group, self._key_set, self._model_id) for group in groups
        ):
            return False
        self._clip_groups = groups
        self.keys = replace(self.keys, shared_clips=(groups[0].number, self._key_set.generation))
        return True

    def is_abstaining(self, request: FetchRequest) -> bool:
        """A sensor without labels still votes in a review round."""
        if self.kind.teacher_number is None:
            return request.is_abstaining
        return request.is_abstaining and _decode_held_inputs(request).lacks_clips

    def build_sections(
        self,
        sensor_index: int,
        request: FetchRequest,
        settings: TrainingSettings,
        genesis_levels: bytes | None,
    ) -> dict[Section, bytes]:
        """Return the sections for a sensor that is to vote."""
        if not (kind := messages.encode_round_kind(self.kind)):
            return {}
        sections, held, key_set = {Section.ROUND: kind}, _decode_held_inputs(request), self._key_set
        if self.kind.teacher_number is None:
            return sections
        if self._teacher is not None and self.kind.teacher_number not in (0, held.teacher_number):
            bases = genesis_levels, self._version_levels
            sections[Section.TEACHER] = messages.encode_teacher(self._teacher, settings, bases)
        clips_number, key_generation = self.keys.shared_clips or (0, 0)
        if clips_number > held.shared_clips_number and key_generation == key_set.generation:
            group = self._clip_groups[sensor_index % len(self._clip_groups)]
            sections[Section.SHARED_CLIPS] = messages.encode_shared_clips(group)
        if len(sections) > 1 and request.key_generation != key_set.generation:
            sections[Section.KEY_SET] = encode_key_set(key_set)
        return sections


def _decode_held_inputs(request: FetchRequest) -> messages.HeldInputs:
    return messages.decode_held_inputs(request.sections.get(RequestSection.REVIEW_INPUTS, b""))
