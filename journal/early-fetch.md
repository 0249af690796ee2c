# A first fetch without a handshake

## Problem

A fleet's first contacts took 5.4 h of the metropolitan scenario's 22.7. The largest gateway has 25,000 sensors, and each needed two exchanges: hello and
challenge, then a poll. That is 290 bytes on a channel that random access may fill to 15%, and 136 bytes of a downlink with a duty cycle of 10%. The two
bounds are nearly equal, 0.77 and 0.71 s per sensor, so an option had to cut both.

The challenge does three jobs: it makes the keys fresh, proves that the request is fresh, and proves the sensor's address.

## Options

Bytes are counted, with headers. Only the last option was built.

| Option | Bytes; downlink | Problem |
|---|---|---|
| Challenge, as before | 290; 136 | |
| A fixed first nonce | 180; 82 | After a gateway's restart, a replayed request gets a different reply under the same key and nonce |
| RFC 8613 B.2, and a third datagram that confirms the session | about 245; 89 | The channel's bound falls by only 15% |
| B.2, and store nothing until the sensor's next request | 180; 89 | That request comes up to 12 h later. Until then the sensor shows no contact, and a `silent` alarm may start |
| B.2 only under load | 180; 89 | Small gateways would send a challenge to a request that is 35 bytes larger than a hello |
| B.2, once per sensor, for a fetch whose only effect is its contact | 180; 89 | A gateway that has lost its disk serves one replay |

[The session's design](session-keys.md) had rejected B.2 because a replayed first fetch is acted on, and because aiocoap refuses it. The hello remains, for stock clients and for
every later boot, and the rules below deal with the replay.

## Design

- **Keys.** The request uses a context from the sensor's nonce alone, under which no gateway ever encrypts. The reply uses the usual context, with a nonce that the gateway
  draws for this session. The sensor adopts it only if the reply decrypts.
- **Replays.** The contact row is the replay window: a gateway that has one sends a challenge. It needs no new stored state.
- **A lost or old disk.** No gateway can tell, so the fetch may carry nothing that is stored or dated, and its contact [loses the cloud's merge](bugs/replayed-early-fetch-replaces-contact.md) against any other, except a later early fetch. Without that rule,
  a replay would postpone a dead sensor's `silent` alarm, and reset its held release. That rule would also discard the correction of a date, so a gateway without the cloud's time sends a challenge.
- **Sessions.** An early fetch replaces none, and keeps the current challenge valid. The first draft answered 4.00 if a request did not decrypt under a session that a replay had opened,
  which would have sent the real sensor to its standby. Such a session now answers with a challenge.
- **Airtime.** The reply is at most 96 bytes, at a challenge's priority. Recorded fetches could still make a wiped gateway announce broadcast windows for hours, so a gateway with a release
  serves early fetches only within that release's deadline, which a restart ends.

The price is that the first request's keys rest on the sensor's random generator alone, that a refused early fetch costs about 35 bytes once, and that the battery level of a sensor that is
served early arrives at its second wake. The C sensor grows by 0.3 kB.

The standby's session still has its challenge. An early fetch there would not refresh the contact, and the cross-check comes after 2.9 longest sleeps, which a schedule of a few hours never reaches.

## Result

The plan at first counted on early fetches. That [was withdrawn](#the-shorter-time-for-first-contacts-was-withdrawn), so of these gains only the radio time remains.

`maskvote simulate` of districts with 25,000, 9,000, 4,000 and 2,000 sensors, with the metropolitan scenario's signals, misses and radio, no attack, and 20 rounds of 250 s for 60 sensors. Seed 4001, one run each.

| | Challenge | Early fetch |
|---|---|---|
| Planned first contact | 5.4 h | 3.4 h |
| Hours until 99% hold the release | 9.0 | 7.0 |
| Radio seconds per sensor up to round 1's end | 0.211 | 0.129 |
| Radio seconds per sensor, whole run | 1.487 | 1.396 |
| Suppressed replies | 565 | 7 |
| Busiest channel | 26% | 27% |

A sensor with labels has a session from its report, but its first reply carries a label page of a challenge's size. The plan therefore kept the old spacing for those, and for the share
that round 1 invites. A plan that ignored this had filled 89% of a channel at 200,000 labelled sensors.

## The shorter time for first contacts was withdrawn

The 3.4 h hold only for sensors of 0.5.0 that make contact before their first recording. Any other sends a hello, and no plan can know how many do. I measured what happens if all do, with the metropolitan scenario's signals, misses and radio,
10% attackers, and rounds of 150 s. For "hello", `_is_first_contact` returned False. For "one clip", each simulated sensor without labels had one unreported clip. A delay lasts from a sensor's first datagram to its first answered wake, at the largest district.

With districts of 25,000, 3,000, 2,000 and 1,000, it seemed to degrade gracefully. Seed 4001, and 4002 after a slash:

| | Early fetch, 3.4 h | Hello, 3.4 h | Hello, 5.4 h |
|---|---|---|---|
| Median delay, s | 0 | 16 / 15 | 3 / 3 |
| 99th percentile, s | 40 | 150 / 69 | 45 / 45 |
| Sensors with a contact in round 1 | all | all | all |
| Suppressed replies | 52 | 18,687 / 18,781 | 765 / 589 |
| Busiest channel | 27% | 37% / 37% | 27% / 27% |
| Attackers' votes in 10 rounds | 3 of 73 | 3 of 73 / 10 of 56 | 3 of 73 / 10 of 56 |

That was the standby's doing: in the first 3 h, 10,500 sensors used the gateway of the district of 3,000. So I ran two districts of 25,000 that are each other's standby. Seed 4001, both districts, per half hour:

| | Switched on | First answered wakes | Datagrams, thousands |
|---|---|---|---|
| Hello, 3.4 h | 6,975; 7,261; 7,532 | **5,506; 3,762; 2,473** | 59; 147; 244 |
| One clip, 3.4 h | 7,328; 7,257 | **4,962; 2,460** | 91; 231 |
| Hello, 5.4 h | 4,421; 4,593; 4,563 | 4,395; 4,606; 4,564 | 23; 24; 25 |
| One clip, 5.4 h | 4,663; 4,590; 4,560 | 4,638; 4,595; 4,564 | 26; 25; 25 |

The channel collapses. It is no queue for the duty cycle, since the gateways transmitted for under 3.5% of the time. I stopped both collapsed runs before round 1's end, so they have no votes.
About half of the sensors that were switched on then had no contact. Attackers can retry without a pause, so their share of the first rounds could about double (calculated).

| Option | Problem |
|---|---|
| Keep 3.4 h, and document the condition | One recording before the first wake breaks it, and that is plain use |
| Tell such operators to switch on over 5.4 h | Round 1 would still end after 3.4 h, with a third of the honest sensors off |
| 3.4 h only where the standby has spare capacity | It relies on mass failovers, and one failed gateway ends that. Not built |
| About 4.8 h, the duty cycle's bound | Collisions are the limit, and 5.4 h is already marginal |
| **5.4 h, as in 0.4.0** | A first schedule takes 2 h longer |

**5.4 h is not enough for that pair either, and the plan [now gives it 6.5 h](bugs/first-contacts-ignore-polls.md).** It omitted the polls of the sensors that are already on, and those rise to half of the rate of first contacts. Seed 4001, one run each:

| | Answers fall behind after | Sensors without a contact in round 1 | 99th percentile of the delay |
|---|---|---|---|
| Hello, 5.4 h | 4 h | 0.2% | 40 minutes |
| One clip, 5.4 h | 3.5 h | 5.2% | Beyond round 1 |
| One clip, 6.4 h (`FIRST_CONTACT_OCCUPANCY` 0.125) | Never | None | 46 s |

The sensors with one clip missed no first wake in these runs.
A shorter time needs sensors that back off further when many wakes fail, or an early fetch that may precede a report.
