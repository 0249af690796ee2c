# Liars in small districts deployed a worse release

**Found by** an independent test of the stages, on real processes.

**Symptom.** In districts of 340 and 6 × 10 sensors, 40 liars in the small ones got a release deployed that was 5 points worse. With scripted samples of 170, 170 and 6 × 10, 14 of 50 such releases deployed, and 3 of 50 better ones were stopped.

**Cause.** The cap on a district's share bounds what two gateways can do. It drops most honest sensors of a large district, so a tenth of the fleet became up to 40% of the rest, while the trim and the bounds still assumed a tenth.

| Option | Result |
|---|---|
| Scale the liars' share by what the cap has dropped | Not built: such a fleet could then deploy nothing by itself, even without liars |
| No cap | Two gateways decide the verdict |
| **The bounds for a deployment and for a stop must hold with and without the cap** | 0 of 50 worse releases deploy in each of seven layouts, on seeds from 4001 |

**Cost.** The gateways of a dominant district can now hold any release for approval; before, one that was 5 points worse still stopped, and one that was 3 points better deployed. With liars, fewer worse releases stop by themselves in uneven fleets: 0 to 3 of 50 in the four most uneven layouts.

The first version left out the share of suspect clips, with which the same test stopped up to 47 of 50 better releases. A rise that shows only with the cap now makes the release wait. Taking the lower of the two values would let two gateways hide a rise.
An independent test of the operator's tools then found the reverse. With honest districts of 4 x 60 and 760 sensors, suspect clips rose by 15 points in the large one, and the release was deployed, because only the capped sample's rise counted. A rise that shows only without the cap now makes the release wait too (`rise_in_a_dominant_district`).

**Tests.** `test_a_lying_tenth_in_small_districts_deploys_no_worse_release`. `test_a_lying_tenth_in_small_districts_stops_no_better_release`. `cannot_hold_a_clear_verdict` is expected to fail.
