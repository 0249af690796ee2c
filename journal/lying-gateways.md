# What a sensor takes on a gateway's word

Two fields of the fetch reply are not signed by the cloud: the time to sleep, and the outcome of the last vote.

## Sleep time

The field has 16 bits, so one reply could silence a sensor for 512 periods (3.6 days), with a stale mask.

| Option | Result |
|---|---|
| One fixed cap | It must admit the longest honest sleep, 194 periods with a cohort, so it barely helps |
| A cap from the held, signed version | 2 periods in training, for no bytes. Built |
| Have both gateways confirm a long sleep | 138 bytes more on each wake with a cohort. Not built |

The cap alone achieves nothing: the gateway can answer "no newer version" at every wake. Counting wakes without a
new version fails too, against a gateway that serves old versions one by one. The sensor therefore compares the signed
deadlines with its own elapsed time, and asks its other gateway when they fall 4 periods behind. Asking the other
gateway on a fixed schedule would be simpler, but costs a handshake (143 bytes) in fault-free runs. In the test, a
withholding primary keeps the sensor at most 8 rounds behind.

With a cohort the limit stays at 194 periods: the invitation share depends on the fleet's and the district's sizes,
which no certificate covers.

## Late and lost

A gateway told the sensor at once and the log later. If it lost its disk in between, nobody reported the vote: 2 of about
5,000 fault schedules, which the checker had to exempt.

| Option | Result |
|---|---|
| Hold the reply until the log commits | Up to a fifth of a period, far above the sensor's timeout |
| Answer "pending", and let the sensor skip the round | Loses a vote for each lost vote |
| Answer "pending", and let the sensor keep the round's number | 1 byte per fetch while a vote is unlogged. Built |

We had assumed that the sensor would have to keep two votes. It needs only the number, because "pending" for an ended
round already says that the vote is not counted. The exemption is gone, and the checker now fails any schedule in
which a sensor hears late or lost before the log has it.

A gateway remembers each sensor's 8 highest uncounted rounds. Evicting the oldest insertion would let a tampered
sensor cycle through 9 rounds and add a log record with each fetch.

## Withheld releases

A primary that withholds a release delays it until the next cross-check, 2.9 longest sleeps at most. This is open: `lying_gateway_does_not_delay`.

| Option | Result |
|---|---|
| Fetch from each gateway once per longest sleep | Built and measured with a district of 7,000 (`scenarios/load/broadcast.toml` at its fitted period, seed 1, one run each): 1.78 s of radio per sensor against 1.44, and 987 suppressed replies against none. Not kept |
| The standby signs its release number and time, and the primary relays that | Calculated: 72 bytes per poll, as much as the standby's own reply |
| The cloud authenticates the sensor's nonce with the report key | A round trip over the backhaul in every poll. It would also give a sensor without a clock the time |
| A hash chain, whose end is signed with each release and with version 0 | Not built, and the cheapest: the cloud reveals one link per interval while that release is the latest, and each reply carries the newest, about 10 bytes. A sensor whose link lags its own clock cross-checks at once. It changes the certificates, and the three nodes must share the seeds |
| The partner's MAC of the sensor's nonce | [Prototyped](sleep-limit.md#confirmations-by-the-other-gateway): 0.92 longest sleeps, for 11 bytes per poll and a further fetch per download |
