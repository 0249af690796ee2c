"""The interface through which nodes call an aggregation rule. Its messages and its state are opaque bytes.

    prepare_round (cloud) -> summarize_district (gateways) -> fit_probes (cloud)
                          -> tally_district (gateways) -> combine_tallies (cloud)

Every step is deterministic and independent of the order in which reports arrive.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.pseudo_counts import PseudoCounts
from maskvote.aggregation.suspects import Suspects
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.model.network import Floats
from maskvote.training.cohort import NO_LEAK_STRATUM, STRATUM_COUNT, Cohort, Indexes

MERGED_STRATUM = NO_LEAK_STRATUM  # of every sensor in a review round

Voters = Mapping[int, Indexes]  # by district, its ascending sensor indexes


@dataclass(frozen=True)
class RoundContext:
    """What the cloud knows before the deadline. `sensor_cells` int64[N] is from cohort.get_cell_indexes, and
    no sensor knows the 64 bits of `secret`.

    With `merges_strata`, `sensor_cells` has one stratum, in which gateways must also count all votes.
    """

    round_number: int
    rule_state: bytes
    publication: Publication
    trusted: LabelledClips
    cohort: Cohort
    sensor_cells: Indexes
    secret: int
    merges_strata: bool = False

    @cached_property
    def stratum_sizes(self) -> Indexes:
        cells = self.sensor_cells
        return np.bincount(cells[cells >= 0] % STRATUM_COUNT, minlength=STRATUM_COUNT)


@dataclass(frozen=True)
class RoundPlan:
    """Every gateway gets `message`, and reveals about `sample_share` of its votes."""

    context: RoundContext
    message: bytes = b""
    sample_share: float = 0.0
    private: Any = None


@dataclass
class PartialTally:
    """What one call of tally_district leaves for a later one with the same probes and more votes.

    `sums` float64[STRATUM_COUNT, V] has the `votes` of each stratum, times their `trust` uint8[n].
    """

    votes: "DistrictVotes | None" = None
    trust: NDArray[np.uint8] = field(default_factory=lambda: np.empty(0, np.uint8))
    sums: NDArray[np.float64] = field(default_factory=lambda: np.empty(0))


@dataclass(frozen=True)
class DistrictVotes:
    """`sensor_indexes` int64[n] ascending, `strata` uint8[n] and `payloads` uint8[n, vote_size_bytes]."""

    round_number: int
    sensor_indexes: Indexes
    strata: NDArray[np.uint8]
    payloads: NDArray[np.uint8]
    partial_tally: PartialTally | None = None

    def merge_strata(self) -> "DistrictVotes":
        return replace(self, strata=np.full_like(self.strata, MERGED_STRATUM))


@dataclass(frozen=True)
class FirstPass:
    """The gateways of district d get `shared_probes` and district_probes[d], which every district has."""

    plan: RoundPlan
    shared_probes: bytes
    district_probes: list[bytes]
    private: Any = None


@dataclass(frozen=True)
class RoundResult:
    """`district_trust` float32[D] is the share of each district's weight that both tiers kept, or 1.

    `majority_risk`, from 0 to 1, tells the release gate how far attackers could have been the majority of the
    voters.
    """

    pseudo_counts: PseudoCounts
    rule_state: bytes
    district_trust: Floats
    distrusted_vote_count: int = 0
    failed_audit_districts: tuple[int, ...] = ()
    majority_risk: float = 0.0


class AggregationRule(Protocol):
    """The state of a new cluster is b"". A district without votes has no summary and no tally."""

    def prepare_round(self, context: RoundContext) -> RoundPlan:
        """Compute everything that does not depend on the votes."""

    def summarize_district(self, plan_message: bytes, votes: DistrictVotes) -> bytes:
        """First pass, at a gateway."""

    def validate_summary(self, plan: RoundPlan, voters: Indexes, summary: bytes) -> None:
        """Raise ValueError unless fit_probes can use `summary`."""

    def fit_probes(self, plan: RoundPlan, summaries: Mapping[int, bytes], voters: Voters) -> FirstPass:
        """Answer the validated `summaries`."""

    def tally_district(self, shared_probes: bytes, district_probes: bytes, votes: DistrictVotes) -> bytes:
        """Second pass, at a gateway. `votes` may have more or fewer voters than the first pass had."""

    def validate_tally(self, first_pass: FirstPass, voters: Indexes, tally: bytes) -> None:
        """Raise ValueError unless combine_tallies can use `tally`."""

    def combine_tallies(
        self, first_pass: FirstPass, tallies: Mapping[int, bytes], voters: Voters
    ) -> RoundResult:
        """Combine the validated `tallies`."""

    def list_suspects(
        self, rule_state: bytes, sensor_districts: Indexes, sensor_limit: int | None = None
    ) -> Suspects:
        """`sensor_districts` int64[N] is -1 for a revoked sensor, which is not listed."""

    def get_last_trust(self, rule_state: bytes, sensor_indexes: Indexes) -> Floats:
        """Return the trust of each sensor's latest vote, or NaN where the rule has no record."""
