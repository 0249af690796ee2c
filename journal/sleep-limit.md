# A signed limit on the sleep

## Problem

In 0.1.0 a sensor derived its longest sleep from its enrollment: two periods while every sensor is invited. `configure` made the period and the cohort
changeable, so the limit became a constant day. A lying gateway could then keep a sensor from a rollback for two days, and the test of the
old bound of 8 rounds had been reduced to a forged sleep of two periods.

## Options

| Option | Result |
|---|---|
| A constant day, and a daily fetch from the other gateway | Two days |
| Limits from the enrollment | Wrong after `configure` |
| A limit in each signed version; always-invited sensors ask for every version | 3 more bytes per round, and sensors that abstain download versions: 311 bytes in place of under 50 |
| The same, asking only after a sleep was cut short | An extra wake after each schedule: 1,080 bytes on the first idle day, against a tested bound of 840 |
| **The same, and the gateway sends the version that ends such a schedule** | 2 more bytes per version, and 8 rounds again |

Gateways cut their own sleeps to the signed limit, so an honest one never exceeds it. The price is that sensors of a fleet in which all are invited
check back every two periods during a pause, as they did in 0.1.0. With a cohort, a sensor cannot verify that it is uninvited, so a liar that
stays within the limit still delays it by a day plus one sleep. A version that 0.1.0 signed has no limit, and allows a day.

## A limit that falls

An uninvited sensor keeps its version, and so [kept a limit that `configure` had lowered](bugs/outage-sleep-exceeds-longest-sleep.md).

| Option | Result |
|---|---|
| Send the version to every sensor whose limit is higher | It also fixes sensors of 0.4.0, but any fleet change can lower the limit, and would start a unicast download by the whole fleet that no plan includes |
| Bound the retries by the last sleeps that the sensor was given | No protocol change, but a short sleep before a vote would make a long outage cost as many wakes as training |
| **An unsigned section with the current limit** | 5 or 6 bytes per poll, until the sensor's next version. It can only lower the limit, and not below 10 minutes or two longest periods, whichever is less |

A gateway stores no history of the limits. It sends the section unless it has itself seen every version since the sensor's, all with one limit, so a restart costs bytes and never a missed change.

## A release within one longest sleep, despite a lying gateway

This is open, and not impossible. A sensor cannot tell "no release" from a withheld one, so it needs fresh word from another node within each longest sleep.
`python -m experiments.radio.frequent_cross_checks` measures one idle sensor for 30 days (seed 3031, a longest sleep of 6.5 h), running and with `--once`:

| Option | Wakes a day | Radio a day | Worst delay, longest sleeps | Decision |
|---|---|---|---|---|
| **A cross-check after 2.9 longest sleeps, and daily** | 4.0 | 0.29 and 0.58 s | 3.67 | Kept |
| A fetch from each gateway within each longest sleep | 7.7 | 0.55 and 1.12 s | 0.99 | It doubles the idle radio time |
| The cloud authenticates the sensor's nonce and the latest release in each poll, like its [clock](airtime-ledger.md#the-clouds-clock) | 4.0 | about 10% more, modelled | 1 | Not built. Each poll would wait for the leader, and it needs the second option whenever a proof is missing |
| A signed heartbeat, or a hash chain | 4.0 | | | Not built. A liar that lags from the first contact on is not detected without a nonce or a synchronized clock |

A version of the second option inside the sensor also exceeded three tested costs: 1,133 bytes on the first idle day against 840, 0.031 s for reports against 0.030, and the attendance at 30% loss.
It is incomplete too. If the honest gateway defers the download, the sensor takes that slot to the liar, so a reply would have to say that a release is pending. And the checks
repeat the burst of the first contact at the standby, one longest sleep later. The plan already reserves the airtime of evenly spread checks.

### Confirmations by the other gateway

A hash chain needs a new anchor in every release's certificate, beside the signature that sensors of 0.4.0 verify, and a cloud outage would send the whole fleet to its standbys. So I tried a design without the cloud:
each poll has a nonce of 4 bytes, and the partner returns a MAC of it under its own pair key if the sensor holds its latest release. Without that MAC, the sensor asks the partner at once.
`python -m experiments.radio.partner_confirmations`, seed 3031, running and with `--once`. The second liar also answers each poll with a newer version:

| Design | Radio a day, idle | Wake with a release | Worst delay, longest sleeps | With the second liar |
|---|---|---|---|---|
| **A cross-check after 2.9 longest sleeps** | 0.289 and 0.584 s | 0.126 and 0.200 s | 3.67 | 3.68 |
| A confirmation in each reply without a download | 0.310 and 0.603 s | 0.129 and 0.203 s | 1.84 | 3.68 |
| The same, and a further fetch after each download | 0.310 and 0.603 s | 0.206 and 0.280 s | 0.92 | 0.92 |

I expected the second row to suffice. But a download cannot carry the MAC, since the partner could then not resume it, and every reply that may lack one is a place to hide. The third row keeps the promise for unicast, and is not shipped:

- It adds 0.08 s to each vote and each release, and 72 bytes of the gateway's airtime to each download, which the radio plan lacks.
- An honest deferral or broadcast also omits the release, so the whole district would go to its standby during a rollout. The partner must instead confirm the release's deadline, and the sensor must store it and keep it across its broadcast windows. That is not built, nor is the C sensor's side.
- Each poll waits for the partner, and polls double while the partners cannot reach each other.
