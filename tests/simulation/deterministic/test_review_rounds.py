"""Planted violations in fault schedules with review rounds."""

from msgspec.structs import replace

from maskvote.cloud.rounds import collection
from maskvote.protocol import review_messages
from maskvote.simulation.deterministic.sweep import check_seed

MAX_SEED_COUNT = 100


def has_failure(seed, text):
    return text in (check_seed(seed, has_review=True).failure or "")


def find_failing_seed(text):
    return next(seed for seed in range(MAX_SEED_COUNT) if has_failure(seed, text))


def test_forged_teacher_is_refused_or_caught(monkeypatch):
    encode_teacher = review_messages.encode_teacher

    def encode_forged_teacher(certified, *arguments):
        publication = replace(certified.teacher.publication, step=certified.teacher.publication.step + 1)
        forged = replace(certified, teacher=replace(certified.teacher, publication=publication))
        return encode_teacher(forged, *arguments)

    monkeypatch.setattr(review_messages, "encode_teacher", encode_forged_teacher)
    with monkeypatch.context() as patches:
        patches.setattr(review_messages, "is_teacher_certified", lambda *_: True)
        seed = find_failing_seed("accepted a teacher")
    assert not has_failure(seed, "accepted a teacher")


def test_review_round_with_a_wrong_result_is_caught(monkeypatch):
    """Only in review rounds, the cloud uses one district's tally in place of another's."""
    complete_round = collection.complete_round

    def complete_with_repeated_tally(settings, state, first_pass, tallies, voters, statistics):
        first, last = min(tallies), sorted(tallies)[:2][-1]
        if state.optimizer.teacher is not None and len(voters[first]) == len(voters[last]):
            tallies = tallies | {last: tallies[first]}
        return complete_round(settings, state, first_pass, tallies, voters, statistics)

    with monkeypatch.context() as patches:
        patches.setattr(collection, "complete_round", complete_with_repeated_tally)
        seed = find_failing_seed("P3: the votes counted")
    assert check_seed(seed, has_review=True).failure is None
