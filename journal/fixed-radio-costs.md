# What remains of the fixed radio costs

## Problem

Of the metropolitan scenario's 1.51 radio seconds per sensor, 0.47 went to neither the model nor votes: handshakes 0.10, the first poll 0.08, idle polls 0.21, and carrier sense and
failed fetches 0.08. Sessions with the standby were 0.096 of that. Shorter periods also threatened to add idle polls, whose interval was 44 periods.

## Measurement

`python -m benchmarks.time_table --load-test`, after the [early fetch](early-fetch.md): 42,000 sensors in districts of 1,000 to 25,000, with that scenario's radio, and 30 rounds of 250 s. Seed 1, one run of 5.9 h.

| Radio seconds per sensor | The run of 22.7 h, at full size | Now |
|---|---|---|
| Handshakes | 0.101 | 0.002 |
| First poll | 0.080 | 0.091 |
| Idle polls, at both gateways | 0.211 | 0.094 |
| Carrier sense | 0.076 | 0.037 |
| Failed fetches | 0.004 | 0.004 |
| Total | 0.472 | 0.228 |

The early fetch gains about 0.09 of this, and the shorter schedule the rest. A sensor now makes 2.35 fetches. Two are necessary: its first contact, and the poll that confirms the release, which P10 and the
`silent` alarm need once per interval. They cost 0.20 s, and 96 of a poll's 145 bytes are the headers that the meter charges.

## Options

| Option | Gain | Decision |
|---|---|---|
| No handshake at the standby | At most 0.002 s | Not built. The first cross-check is due after 2.9 longest sleeps or a day, so a run of a few hours has none. The 0.096 s were a result of that run's length |
| Fewer attempts in a failed fetch | At most 0.004 s | Not built. Its 36 s are timeouts with the radio off, and it sends four short datagrams. Fewer attempts would cause more failovers, each with a handshake |
| Drop the poll that only announces a broadcast | At most 0.02 s | Not built. Once a schedule is shorter than the poll interval, most sensors get their announcement at first contact |
| Send a first report without a handshake | About 0.05 s for a labelled sensor, by its bytes | Not built. A replay to a wiped gateway would be stored and dated, and could bring back a replaced journal |
| A longer poll interval | None in a run, which ends with each sensor's next poll | It would delay rollbacks, labels and `retrain` |

## The poll interval

Only fleets with a few large districts got shorter periods. These are the planner's intervals in hours, with 255-byte frames unless stated:

| Fleet; largest district | Period before; now | Interval before | 44 periods | 110 periods | Chosen |
|---|---|---|---|---|---|
| 10,000; 274, 1,024-byte frames | 260; 260 s | 3.2 | 3.2 | 6.0 | 3.2 |
| 20,000; 1,281, few labels | 630; 280 s | 6.0 | 3.4 | 6.0 | 3.4 |
| 50,000; 1,944, few labels, 1,024-byte frames | 390; 150 s | 4.8 | 1.8 | 4.6 | 3.5 |
| 50,000; 5,903 | 690; 370 s | 6.0 | 4.5 | 6.0 | 6.0 |
| 200,000; 500 | 90; 90 s | 1.1 | 1.1 | 2.8 | 1.8 |
| 200,000; 7,000 | 310; 180 s | 3.8 | 3.6 | 5.5 | 5.5 |
| 200,000; 7,000, few labels, 1,024-byte frames | 670; 380 s | 6.0 | 4.6 | 6.0 | 6.0 |
| 1,000,000; 25,000, few labels | 750; 350 s | 11.0 | 11.0 | 11.0 | 11.0 |

Keeping 44 periods multiplies some fleets' idle airtime by 2.7. Using 110 everywhere makes rollbacks and `retrain` up to 2.5 times slower in fleets whose period never changed. The interval
therefore grows from 44 toward 110 periods only while polls take over 5% of the busiest gateway's duty cycle. Reproducing the old interval exactly would need the old period, and so an allocation of the cohort at every commit.
