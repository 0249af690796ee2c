"""The leader's work: collecting rounds, proposing entries and computing releases.

The leader measures each line by the time that the gateway takes to confirm a whole update. The backhaul is
fast if 60% take under 1 s.

- The first pass then runs 3 s before the deadline, or 15% of the period if that is less. Gateways hold the
  second pass's requests until the deadline, and count votes meanwhile. If the early pass fails, both passes
  run again from the deadline.
- With at least `relay_min_gateway_count` gateways and a median of 40 ms or more, every pass would wait for
  some link's retransmission. The leader then asks both of a district's gateways at once, and sends each
  version both directly and through a follower. The followers also get the first pass and the tallies, so a
  new leader can commit without asking again, unless a command came in between. From one election timeout
  before the deadline until it aggregates, the leader sends heartbeats, and is replaced after a tenth of that
  timeout, or more if it has lately stalled or the link has jitter.

A delayed round is also tried again when a gateway returns or the leader changes. A collection that outlasts
the period gets twice as long after each restart. Every cloud node stores the last delay and the last failure
of a release, so no restart hides a stall.

The leader ends a delayed round for a pending change of sensors or plan: at once if the round lacks only
sensors that the change revokes, moves or rotates and whose districts have reported, and else after its second
deadline, unless it lacks the gateways of other sensors. Imported labels end only a round without any vote,
and wait for its second deadline if a district is missing. `rounds` shows that version as `pending_change`.
"""
