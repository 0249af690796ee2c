# Format 2 of the sensor protocol

## Problem

Format 1 could not carry releases, labels or alarms. Its times were fractions of a period that was fixed at enrollment. Its
challenge was an Echo option, which libcoap answers by repeating the request: one hello cost 22 of the hour's 30 s.

## Decisions

An exchange costs 96 bytes of IP and UDP and about 35 of CoAP and OSCORE before any content, so everything new rides in the
existing fetch. An idle poll is 142 bytes.

| Question | Chosen | Rejected |
|---|---|---|
| Period | 2 bytes in every reply | A settings number or short hash in the request saves a byte, but a lying gateway could make wrong settings look current |
| Alarm rule | unsigned; the status echoes its value, and any honest gateway corrects it | Signing costs 128 bytes per change, and ties each change to a release |
| Specification hash | 4 bytes, once per session | In the release's signature: a new aggregation rule would invalidate stored releases |
| Abstention with new labels | a reply that carries labels also carries the version | Asking again costs an exchange for every labelled sensor |
| Challenge | a payload | Echo with a final answer to the retry: two more datagrams for stock clients |
| Alarm sequence numbers | wrap at an odd modulus | Any upper limit lets one forged number block a sensor's alarms for good |

Not built: answering the first fetch without a hello would save about 125 bytes per boot, but a replay would then draw a whole
download, and stock clients could not do it.

## Return after an outage

Sensors backed off to 8 periods, so attackers had the first rounds to themselves. A retry in every period would jam a channel: 7,000
sensors at 280 bytes per 300 s need 2.6 times its capacity. The gateway now states the retry interval, one period for an invited
sensor. It grows only to 1/16 of the outage so far, and from the third failure a wake sends one datagram per gateway.

## What was lost

Without cohorts, the signed version bounded every sleep, so one lying gateway kept a sensor at most 8 rounds behind. A sensor
cannot verify invitations or a changed period. The bound became two days, until versions got a [signed limit](sleep-limit.md).

## Why the checks missed the loop

The only stock client in the tests was aiocoap, which does not retry an unprotected 4.01. Debian 12's libcoap has no OSCORE, so CI
now builds 4.3.4.
