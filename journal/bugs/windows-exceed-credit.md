# Broadcast windows needed more airtime than a gateway can save

**Found by** a scenario of 4,000 sensors at 2,400 bit/s, with 5 channels, datagrams of 128 bytes, a duty cycle of 10% and 15% loss.

**Symptom.** The plan was accepted, with 8.6 s of radio per sensor. The run took 54.9 s, and 1,011 reachable sensors waited over 12 h for the release, one of them 37.7 h (P10).

**Cause.** A gateway saves at most 360 s of its duty cycle, which is 32 s of airtime at 10%. The plan never compared a window with that, and counted on 0.2% of the sensors downloading.

1. Each frame was charged once per channel, so a window took 43 s. The limiter dropped 25% of the frames, always the last fragments. The interval was capped at 1,200 s, which cut a window to 10 fragments where 11 were needed.
   Sensors listened to their allowance's end, and then downloaded at 7 s each.
2. The beacons span the drift since the announcement, which is 5.5 s after 11 h. The plan assumed 1.5 s. At a duty cycle of 1% the beacons alone exceeded the saved 3.2 s, at any bit rate and with one channel.
3. The simulator had a fault of its own. It showed a gateway the requests on different channels at the earliest one's time, up to 1% of a period or 36 s early, so those sensors listened at the wrong time.

| Change, each after the previous | That scenario: late sensors; radio seconds | 3,080 sensors at 20 kbit/s and 1%, second schedule |
|---|---|---|
| None | 1,011; 54.9 | 1; 6.8 |
| One common channel for broadcasts | 26; 17.6 | It has one channel |
| Each request has its own time in the simulator | 0; 11.2 | It has one channel |
| Every second to fourth beacon, if they would take the fragments' airtime | Its beacons fit | 0; 0.62 |

These are single runs. The first row's left cell has misses per period, and the others have outages of 190 s. The radio seconds run until the last sensor holds the release.

The plan now counts on windows only if one fits five sixths of the saved airtime. Otherwise gateways use unicast, and a fleet whose downloads would exceed 11 h is refused. A cluster that has such a fleet already keeps its windows as a last resort.

A sweep of random accepted settings then found a fourth cause, in 2 of 25 runs. Where windows are 1,200 s apart and polls 10 or 11 h, the last sensors to poll after a rollback had room for one window or none.
Their downloads exhausted the airtime, and up to 4 sensors waited 13.6 h. A plan without the wake-up signal now leaves nine window intervals of the 12 h, which costs such fleets up to 22% more polls. Both runs then kept P10.

| Option | Result |
|---|---|
| Only the refusal | It would refuse that fleet, and any with several slow channels |
| A longer credit | The hourly limit then needs a lower sustained rate: 30 minutes would cost 26% of all airtime (calculated) |
| A window for each channel in turn | A gateway does not know a sensor's channel |

**Cost.** At 1% and 20 kbit/s with datagrams of 255 bytes, districts over about 200 sensors are now refused, since the plan uses a generous release size. Run anyway, a fleet of 3,080 kept P10 in both schedules, and missed it for 2 sensors in a rollback.
A radio that repeats broadcasts on every channel needs `--no-common-channel` in a new cluster.

**Tests.** `tests/sensor/test_window_airtime.py`, and `test_requests_that_are_relayed_together_keep_their_arrival_times`. `python -m benchmarks.random_radio` runs random accepted settings.
