"""The second pass without the gateways, for a round whose first pass revealed every vote."""

from collections.abc import Mapping

import numpy as np

from maskvote.aggregation.rule import AggregationRule, DistrictVotes, FirstPass, Voters
from maskvote.training.cohort import STRATUM_COUNT


def compute_revealed_tallies(
    rule: AggregationRule, first_pass: FirstPass, summaries: Mapping[int, bytes], voters: Voters
) -> dict[int, bytes]:
    """Return the tallies that honest gateways would send. The plan's `sample_share` must be 1, so that each
    validated summary consists of its voters' payloads."""
    context, tallies = first_pass.plan.context, {}
    for district, indexes in voters.items():
        strata = (context.sensor_cells[indexes] % STRATUM_COUNT).astype(np.uint8)
        payloads = np.frombuffer(summaries[district], np.uint8).reshape(len(indexes), -1)
        tallies[district] = rule.tally_district(
            first_pass.shared_probes,
            first_pass.district_probes[district],
            DistrictVotes(context.round_number, indexes, strata, payloads),
        )
    return tallies
