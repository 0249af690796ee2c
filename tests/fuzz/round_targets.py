"""Fuzz targets for a round: the aggregation rule's messages and state, and the log's record."""

from contextlib import suppress
from functools import cache

import numpy as np

from maskvote.aggregation import probe_messages
from maskvote.aggregation.rounds import get_rule
from maskvote.aggregation.rule import DistrictVotes
from maskvote.aggregation.rule_state import decode_rule_state
from maskvote.cloud.gateways.publisher import get_round_plan
from maskvote.errors import InputError
from maskvote.model.novelty import (
    NOVELTY_SIZE_BYTES,
    TEXTURE_LIMIT_START,
    decode_novelty,
    decode_texture_limits,
)
from maskvote.protocol.entries import decode_record, encode_record
from maskvote.runtime.links import MALFORMED_FRAME_ERRORS
from tests.fuzz.backhaul_targets import create_unchecked_cluster, wait_for_version
from tests.fuzz.mutation import mutate_msgpack
from tests.fuzz.target import Target


@cache
def get_round():
    """Return a cluster's state, and the first pass and tallies of an honest next round."""
    cluster, rng = create_unchecked_cluster(), np.random.default_rng(0)
    cluster.boot_machines()
    wait_for_version(cluster, 2)
    state = cluster.find_leader().node.state
    settings, plan, votes = state.parameters.settings, get_round_plan(state), {}
    for district, roster in enumerate(state.rosters):
        payloads = rng.integers(0, 256, (len(roster), settings.vote_size_bytes), np.uint8)
        strata = np.zeros(len(roster), np.uint8)
        votes[district] = DistrictVotes(state.version.number + 1, roster, strata, payloads)
    rule = get_rule(settings)
    summaries = {district: rule.summarize_district(plan.message, votes[district]) for district in votes}
    first_pass = rule.fit_probes(plan, summaries, dict(enumerate(state.rosters)))
    tallies = {
        district: rule.tally_district(first_pass.shared_probes, first_pass.district_probes[district], entry)
        for district, entry in votes.items()
    }
    return state, first_pass, tallies


def check_tally(data):
    """A tally that passes the validation must leave the round's result and the rule's state finite."""
    state, first_pass, tallies = get_round()
    rule, voters = get_rule(state.parameters.settings), dict(enumerate(state.rosters))
    for tally in (data, mutate_msgpack(tallies[0], data[:8])):
        try:
            rule.validate_tally(first_pass, voters[0], tally)
        except ValueError:
            continue
        result = rule.combine_tallies(first_pass, tallies | {0: tally}, voters)
        stored = decode_rule_state(result.rule_state, state.parameters.settings.vote_bit_count)
        posterior = result.pseudo_counts.compute_posterior_mean()
        assert all(
            np.isfinite(array).all() for array in (posterior, stored.drift, stored.districts["reputation"])
        )
        assert ((result.district_trust >= 0) & (result.district_trust <= 1.001)).all()


def check_round_parts(data):
    """These come from cloud nodes and backups, so they need only fail as a malformed message does."""
    vote_bit_count = get_round()[0].parameters.settings.vote_bit_count
    with suppress(InputError, *MALFORMED_FRAME_ERRORS):
        encoded = encode_record(decode_record(data))
        assert encode_record(decode_record(encoded)) == encoded
    with suppress(*MALFORMED_FRAME_ERRORS):
        probe_messages.decode_shared_probes(data, vote_bit_count)
    with suppress(ValueError):
        probe_messages.decode_district_probes(data, 2)
    with suppress(*MALFORMED_FRAME_ERRORS):
        decode_rule_state(data, vote_bit_count, 7)
    with suppress(ValueError):
        assert (decode_novelty(data)[1] > 0).all()
        assert (decode_texture_limits(data) is None) == (data[0] == 1)


def build_part_seeds():
    state, first_pass, _ = get_round()
    return [
        *map(state.log.get_record, state.log.list_indexes()),
        first_pass.shared_probes,
        first_pass.district_probes[0],
        state.learning.rule_state,
        b"\1" * TEXTURE_LIMIT_START,
        b"\2" * NOVELTY_SIZE_BYTES,
    ]


TARGETS = {
    "tally": Target(check_tally, lambda: [get_round()[2][0]]),
    "round_parts": Target(check_round_parts, build_part_seeds),
}
