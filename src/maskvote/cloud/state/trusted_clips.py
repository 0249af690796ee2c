"""Changes to the trusted clips. A clip that sensors may hold never becomes one of the secret clips."""

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import MAX_TRUSTED_CLIP_COUNT
from maskvote.cloud.state.revocation_list import get_inherited_revocations
from maskvote.errors import InputError
from maskvote.model.calibration_clips import are_training_clips_listed, count_calibration_clips
from maskvote.model.clip_copies import (
    compute_fingerprints,
    compute_shared_fingerprints,
    decode_fingerprints,
    encode_fingerprints,
    find_original_rows,
    mark_known,
)
from maskvote.model.clips import (
    LabelledClips,
    concatenate_clips,
    decode_clips,
    encode_clips,
    list_training_rows,
    subsample_clips,
)
from maskvote.model.settings import TrainingSettings, select_enrollment_clips
from maskvote.release.gate import validate_trusted_labels
from maskvote.training.shared_sounds import SOUND_GROUP_COUNT, select_shared_sounds

# The fingerprints of the shared clips that are no longer trusted. Sensors may still hold them.
RETIRED_PART = "retired_shared_clips"
LABEL_CHECK_CLIP_COUNT = 200

Flags = NDArray[np.bool_]


def remove_copies(clips: LabelledClips, stored_count: int = 0) -> LabelledClips:
    """Keep the first of equal clips. The first `stored_count` are already trusted, and cause no refusal."""
    originals = find_original_rows(clips)
    if conflict_count := np.count_nonzero((clips.labels != clips.labels[originals])[stored_count:]):
        raise InputError(
            f"{conflict_count} of the clips repeat a trusted clip with the other label; check whether leak "
            "and no_leak are swapped, or correct labels by replacing the set with `retrain --trusted`"
        )
    return clips.select_rows(originals == np.arange(len(clips)))


def assign_roles(labels: Flags, was_shared: Flags, was_trusted: Flags) -> Flags:
    """Return `is_shared`. Known clips keep their role, and the new ones of each class alternate."""
    is_shared = was_shared.copy()
    for label, name in ((True, "leak"), (False, "no_leak")):
        rows = np.flatnonzero(labels == label)
        if not len(rows):
            raise InputError(f"no trusted clip has the label {name}; expected both labels")
        new_rows = rows[~(was_shared | was_trusted)[rows]]
        # Shared clips that return count toward the half, or each return would halve the secret clips.
        returning_count = int((was_shared & ~was_trusted)[rows].sum())
        candidates = new_rows[int(is_shared[rows].any()) :: 2]
        count = min(len(candidates), max(0, (len(new_rows) - returning_count + 1) // 2))
        is_shared[candidates[np.arange(count) * len(candidates) // max(1, count)]] = True
        is_shared[rows[0]] |= not is_shared[rows].any()
        if len(rows) > 1 and is_shared[rows].all():
            raise InputError(
                f"sensors may hold all {len(rows)} trusted clips with the label {name}; add clips of that "
                "label, since the release gate needs some that stay secret"
            )
    return is_shared


def _refuse_unlisted_training_clips(
    settings: TrainingSettings, added: LabelledClips, exposed: NDArray[np.float32]
) -> None:
    """A calibration clip shows that `added` is from the training set, whose clips must not be held out."""
    if not len(added) or are_training_clips_listed(settings, exposed):
        return
    if overlap_count := count_calibration_clips(settings, added):
        raise InputError(
            f"version 0 was trained on at least {overlap_count} of these clips, and its model file does not "
            "list which others, so none can be secret; give only new clips"
        )


def change_trusted_clips(
    state: ClusterState, data: bytes, is_addition: bool, are_labels_confirmed: bool
) -> tuple[LabelledClips, dict[str, object]]:
    """Return the trusted clips after adding `data` or replacing them by it, and the parts that change."""
    settings, current = state.parameters.settings, state.trusted
    offered = _decode_offered_clips(state, data)
    if not are_labels_confirmed:
        reference = (state.release or state.version).publication
        try:
            validate_trusted_labels(settings, reference, subsample_clips(offered, LABEL_CHECK_CLIP_COUNT))
        except InputError as error:
            raise InputError(f"{error}; if they are right, add --confirm-labels") from error
    stored = [current] if is_addition else []
    clips = remove_copies(concatenate_clips([*stored, offered]), sum(map(len, stored)))
    if len(clips) > MAX_TRUSTED_CLIP_COUNT:
        raise InputError(f"{len(clips)} trusted clips would exceed the limit of {MAX_TRUSTED_CLIP_COUNT}")
    fingerprints, exposed = compute_fingerprints(clips), list_exposed_fingerprints(state)
    was_shared = _mark_exposed(state, fingerprints, exposed)
    was_trusted = mark_known(fingerprints, compute_fingerprints(current))
    if is_addition and was_trusted.all():
        raise InputError(f"all {len(offered)} clips are already trusted")
    _refuse_unlisted_training_clips(settings, clips.select_rows(~was_trusted), exposed)
    trusted = LabelledClips(clips.features, clips.labels, assign_roles(clips.labels, was_shared, was_trusted))
    return trusted, _encode_parts(trusted, exposed)


def restore_trusted_clips(state: ClusterState, data: bytes, retired_part: bytes) -> dict[str, object]:
    """Return the parts with a backup's clips. Each keeps its role, unless sensors may hold it by now."""
    saved = _decode_offered_clips(state, data)
    is_shared = np.isin(np.arange(len(saved)), list_training_rows(saved))
    if len(set(saved.labels[is_shared])) < 2:
        raise InputError("trusted lacks a shared clip of each label")
    retired, exposed = decode_fingerprints(retired_part, RETIRED_PART), list_exposed_fingerprints(state)
    exposed = np.concatenate([exposed, retired[~mark_known(retired, exposed)]])
    is_exposed = _mark_exposed(state, compute_fingerprints(saved), exposed)
    if (is_exposed & ~is_shared).any():  # Otherwise the clips keep their encoding, and so their hash.
        saved = LabelledClips(saved.features, saved.labels, is_shared | is_exposed)
    return _encode_parts(saved, exposed)


def get_shared_clip_groups(state: ClusterState) -> list[bytes]:
    """Return the shared clips of the first SOUND_GROUP_COUNT sensors, which the later sensors repeat."""

    def build_groups() -> list[bytes]:
        scaling, clips = state.parameters.settings.scaling, select_enrollment_clips(state.trusted)
        return [select_shared_sounds(scaling, clips, index) for index in range(SOUND_GROUP_COUNT)]

    return state.compute_cached("shared_clip_groups", ["trusted"], build_groups)


def list_exposed_fingerprints(state: ClusterState) -> NDArray[np.float32]:
    """Return those of the clips that sensors may hold."""
    retired = decode_fingerprints(state.log.get_part(RETIRED_PART), RETIRED_PART)
    return np.concatenate([retired, compute_shared_fingerprints(state.trusted)])


def _mark_exposed(
    state: ClusterState, fingerprints: NDArray[np.float32], exposed: NDArray[np.float32]
) -> Flags:
    """The log lacks the fingerprints of clips that were shared in entries which a restore has discarded."""
    return mark_known(fingerprints, exposed) | get_inherited_revocations(state).mark_exposed(fingerprints)


def _decode_offered_clips(state: ClusterState, data: bytes) -> LabelledClips:
    offered = decode_clips(data, state.parameters.settings.scaling.feature_version)
    if not 0 < len(offered) <= MAX_TRUSTED_CLIP_COUNT:
        raise InputError(f"trusted has {len(offered)} clips; expected 1 to {MAX_TRUSTED_CLIP_COUNT}")
    return offered


def _encode_parts(trusted: LabelledClips, exposed: NDArray[np.float32]) -> dict[str, object]:
    retired = exposed[~mark_known(exposed, compute_fingerprints(trusted))]
    return {"trusted": encode_clips(trusted), RETIRED_PART: encode_fingerprints(retired)}
