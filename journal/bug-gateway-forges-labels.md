# A lying gateway can forge labels (open)

## Found

A review of the code. The limit of P3 was then widened to include labels, which weakened the promise's text. That is undone, and
the fault is a known issue.

## Cause

Only the gateway's key authenticates the label section. [An earlier entry](forged-labels.md) has the damage, at most 0.5 points of
accuracy, and how forged labels end with their gateway.

## Fix

None; this is an analysis, and nothing was built. A cloud node could sign each sensor's ranges, behind a new request flag. That
protects nothing unless the sensor refuses the unsigned section of format 2, and it is still not enough. The same section carries
the cloud's time, which relates clips to ranges, so a gateway that shifts the time moves true labels onto other clips
(`test_the_time_that_a_gateway_forged_ends_with_its_replacement`).

A signed time does not help unless it is fresh, because an old one shifts the labels just as well. A sensor whose clock may be
wrong can check freshness only with a nonce that the cloud signs. That is a new exchange, in which each wake with `--once` waits
for the backhaul, and an incompatible revision of the sensor protocol. Trusting only the sensor's clock would give up the
compensation for its errors. Comparing both gateways doubles each delivery, and stops labels while one is down.

## Test

`test_a_sensor_refuses_labels_that_its_gateway_forges` in `tests/sensor/test_forged_labels.py`, which is expected to fail.
