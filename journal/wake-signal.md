# A wake-up signal that is silent without news

**Problem.** A sleeping sensor heard nothing until its poll. With 1,000,000 sensors, a rollback therefore took 11 hours, and a later schedule 11 to 15. Polling more often was no option: idle polls already took 83% of a sensor's radio time.

**Decision.** A sensor with carrier detection samples its gateways' channels every two hours, and a gateway transmits only while it has news ([reference](../docs/reference/wake-signal.md)). Polls stay at 11 hours, so P10's bound does not
depend on the signal. [The protocol revision](protocol-revision-3.md#options) has the choices of format: a grid and a news ID per gateway, the key's hash under OSCORE, and pages in place of the cohort's key.

## Options

The figures are from a separate event simulation of `metro.toml`, without cryptography, or calculated (C).

| Option | Rollback | Radio per month | Result |
|---|---|---|---|
| Polls alone | 11 h | 6.6 s | |
| A signed beacon that every sensor hears hourly | 0.75 h | 40 s (C) | Rejected |
| Hourly checks, polls every 11 h | 0.75 h | 12.6 s | `configure --check-interval-s 3600` |
| **Two-hourly checks, polls every 11 h** | 1.25 h | 10.2 s | The default |
| Two-hourly checks, one poll a day | 1.25 h | 6.9 s | Rejected: a sensor cannot notice a jammed signal, so P10's bound would be a day |
| Checks spread over the interval, not aligned | 2.2 h (C) | 10.2 s | Rejected: 99% would always wait a whole interval |
| A receiver without carrier detection that listens for a frame | 1.25 h | About 100 s (C) | Such sensors poll. A `carrier_path` that always reads `1` gives this |

[The full-size measurement](realistic-radio.md) of the product has a mean rollback of 1.24 h, and 9.7 s a month.

## What the constants rest on

| Choice | Reason |
|---|---|
| A signal of 3 s, not 2 | One group of samples then covers 22 h of a calibrated clock, which is the gap when a cross-check replaces a poll. The gateway pays 0.8% more airtime, only while it has news. Sensors take 3.02 samples per check, measured at 15 ppm |
| Occasions 120 s apart | With outages of 190 s, 61% of the sensors that miss one also miss the next (C). Closer ones gain little, and an occasion already takes 4% of the time |
| Two samples at the primary, and one at the standby | A fade hides a tenth of the samples, and 99% must hear the news. The standby's sample also bounds what a lying primary can hide |
| No quiet time around a check | Replies occupy under 2% of a channel. A false carrier costs three frames' time and one more occasion, about 0.5 s a month (C) |
| A fixed 3% of the budget for samples | A ledger entry for each check would be 88,000 writes to flash in ten years |
| The state is in RAM | Every start is followed by a fetch, which gives the clock again |
| The short wait needs 98% listeners | Sensors that poll miss its rounds, and attackers listen. With 10% of the honest sensors polling, the attackers' share rose from 11.9 to 13.2% |

## What failed

- **A hash as the ID of every news.** A sensor that had the release from its primary or a window still read the standby's header. The ID of a lone release is now its number.
- **Any number of pages.** Sensor indexes with a common stride, as when districts are assigned in turn, filled a few pages and left the others empty: 10 of 1,048 entries fit. The count is now a prime, and several are tried.
- **One buffer of fragments for both gateways.** A lying primary could sign wrong fragments under the honest object's ID, and spoil the standby's. Each gateway now has its own.
- **Signalling only from the latest due time on.** Delayed rounds move that time, and sensors that held the earlier one found silence. In a fleet of 3,000, the last sensors then waited 1.1 h for their next check.
- **The check's phase from the latest time token.** One late token moved a gateway's checks away from the fleet's, and made each of its sensors calibrate again. The least delayed of 60 tokens now counts.
- **A new allowance at every check.** With `forged_signal_share = 0.9`, an idle sensor listened for 2,526 s a month, against 12 without the forger. Failed checks now back off, which leaves 360 s (one run of 300 sensors, seed 7004).
  The rest is one attempt in 16 h per gateway, for the longest header that the allowance permits, and the checks after a silent one.
- **The same phase for windows and occasions.** With equal intervals, every window of a gateway would meet an occasion. Windows now keep a third of the common divisor away.

## After a power cut

Every sensor fetches when it starts. When a district of 25,000 restarted at once, the fetches collided, and 99% had a reply only after 8.5 h in the event simulation.

| Option | Result |
|---|---|
| Every restart waits for a random part of the district's first-contact time | It ends the collisions, but a sensor is unreachable for up to 5.4 h, also after a single restart |
| The gateway signals when it sees many collisions | A gateway on UDP sees none |
| **Scan first, and fetch with a doubling probability; ten such fetches start the signal** | Chosen. A single restart costs 8 to 15 minutes and under 1 s of samples (C), and only in districts from 2,300 sensors on |

Measured with `maskvote load-test`, seed 6001, two districts of 25,000, 10% loss, outages of 190 s for 40% of the time, and a power cut in round 3: half of the sensors had a reply or a header after 0.03 h, 90% after 0.14 h and 99% after 0.38 h.
About 400 of them had fetched by then, and the run had no violation. A first version spread the fetches over 6 h from the header on. Their replies took 7% of the gateway's time and the signal 5%, so after 20 minutes the duty cycle suppressed replies, and a round stayed open for over 9 periods.
The fetches now start after the signal, and spread over up to 11 h. The times came from a temporary hook in the simulated sensor, since the history does not record headers.

## Not built

- A sensor's very first start has no scan, so a first schedule still waits for the first contacts. It would need the signal key's hash in the bundle, and pages for the labels.
- A stage does not page its sample, so stages take as long as before.
- The signal carries a release coded against version 0, never against the held one. That would save about 0.2 s per later release.
- A sensor learns its standby's clock only at its first cross-check, a day after a start. Until then, a dead primary leaves it with its poll.
