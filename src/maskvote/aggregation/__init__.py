"""The aggregation rules that gateways and the cloud apply to votes.

In the robust rule, a probe is a direction among the voted weights, and a vote's score on it is in standard
deviations of the sensor's stratum. config.py has the constants. There are six probes:

- Benefit: what would widen the trusted clips' margins, also under synthetic interference and on synthetic
  materials. This finds harm, also by a local majority.
- Drift: where earlier rounds pushed, outside the main directions of honest votes. This finds weak or mutually
  uncorrelated votes that add up over rounds.
- Four others: where this round's votes agree, outside those directions. This finds strong colluders, at once.

Scores become weights by these rules:

- Trust falls to 0 between scores of 8 and 12 on any probe but the first. So does that of bits that were
  chosen and not sampled.
- Benefit adds to a reputation. Drift of either sign subtracts from it, and benefit cannot cancel that. Trust
  falls exponentially with a negative reputation, for at most 30% of the fleet, apart from clearly harmful
  votes.
- Honest sensors on unfamiliar pipes also drift, and do slight harm. What a quarter of the fleet has in common
  is therefore allowed, and a vote without clear harm keeps half of its weight. Both concessions shrink
  quickly when less of the fleet takes part.
- Where a quarter of the fleet drifts strongly, such a vote keeps at least the share of the distrusted voters
  that cannot be attackers.
- Attackers could own a stratum with under a quarter of the sensors, so its own center and scale excuse no
  harm.
- A stratum's scale for outliers includes enough other votes that attackers cast at most a quarter of them.
- A district weighs as if it took part at the fleet's rate, by a factor of at most 3. One with over 5% of the
  weight loses up to half of it.
- A district whose recent votes have lost 30 to 50% of their weight, with harm or outliers, is contested.
  Trust there counts to the fifth power. The cloud replaces the removed weight, up to 40% of the trusted
  weight, by a vote on the shared leaks that the district's trusted votes favor, as far as those votes benefit
  the secret clips. A rarely online material thus keeps its recall.
- The stratum without imported labels loses weight when few of its sensors vote, since those may all be
  attackers.

A tenth of the fleet can cast most votes if most sensors abstain for lack of labels, or if few have heard a
leak, since those get half of a cohort. Each round bounds that share. While it rises from 30 to 50%, the rule
stops relying on the majority:

- Scores count from 0. The benefit uses all trusted clips on synthetic materials, and has a fixed scale. Harm
  beyond a small allowance counts 8 times, and a weak vote gets less of that allowance. White noise does not
  count as strength.
- No weight is guaranteed. Following the drift costs a fifth as much, and opposing it nothing.
- The shared clips' own vote, mostly on synthetic materials, is the Beta prior, with the weight of 4 votes. It
  reverses slight harm.
- Nearly parallel votes share the weight of one. This starts earlier, at a share of 18 to 25%.
- The gate is stricter.

Such rounds only produce a teacher. In the review rounds that follow, the same rule sees all sensors as one
stratum, and the shared clips' vote has a fifth of the weight.
"""
