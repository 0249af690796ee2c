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
