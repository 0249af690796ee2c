# A district with two slow lines was omitted from every round

## Found

The design of the slow backhaul left it as a limit. In a simulation with 30 sensors behind two 20 kbit/s lines and a fast backhaul
elsewhere, the district was missing from three of four rounds, although its report needed seconds of a 600 s period. Its saved
votes were all late.

## Cause

The leader estimated each report's time from the rate of the fastest 60% of the gateways, so that no gateway could claim a slow
line.

## Fix

The leader notes how long a report took that came after its pass. For the rest of the session it allows that gateway three times as
long, up to 40% of the period. A factor of 1.5 was too small: on lines of 2.5 kbit/s, later reports took up to 2.1 times as long, and the
district lost further rounds on 5 of 8 seeds. With three, it lost none on 12. The rate of the gateway's own updates was the other candidate, but it misses a slow uplink, and
would reward a gateway that never reports.

## Cost

The district still loses one round for each new leader or session, and later rounds wait for it. Two lying gateways of one
district, or one without a standby, can delay each of the two passes by 40% of the period. One cannot, since its partner's report
ends the wait.

## Test

`test_district_with_two_lines_slower_than_all_others_is_omitted_at_most_once`, and `tests/cloud/test_transfer_estimator.py` for
the limit.

## A second cause

The same test later failed with three omissions, after a change that only shifted its random numbers. One of 16 seeds had two before that change.
The other lines had 40 kbit/s, and had needed 8 s for a whole update. A diff of 1.2 kB then took 0.4 s, which replaced that result, since only one of over 0.5 s counted as too slow to refute it.
The leader took the backhaul for fast, asked for the reports early and twice, heard none in time, and resigned. Each successor had yet to see the district's late report.

Now a diff refutes a slow result only if it takes at most 0.2 s, the time up to which no line is probed. On a fast line with a longer round trip, a wrong result lasts until the next whole update.
