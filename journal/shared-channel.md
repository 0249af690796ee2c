# A shared channel in front of real gateways

## Problem

The simulated radio had no capacity. With every sensor invited, a district of 7,000 needed 3.3 to 5.5 times its channel while
`load-test` printed no violation. Sensors also did not keep their own schedule: the simulator woke them in a loop and expired their
timeouts at once, so wake delays, backoff and jitter were never exercised. Every round visited every sensor.

## Options

Only the last was built; the others were rejected on reasoning.

| Option | Drawback |
|---|---|
| Drop datagrams with a probability that follows the period's load | No feedback from retries, and no reward for a gateway that spreads its wakes |
| Replay the recorded datagrams through a channel model afterwards | A collision changes nothing, so overload would still train |
| Run in scaled real time | Results depend on the machine's load |
| **Discrete events in the sensors' processes, pausing for each reply of the real gateway** | One round trip between processes per exchange |

Each district and channel has an event queue, which is the clock of the production `WakeScheduler` and `SensorAgent`. A request that
survives the channel goes to the gateway's UDP socket, and that queue stands still until the reply is back. Other channels go on, and
requests to one gateway within 1% of a period are sent together, so that load tests with many channels still share syncs.

The access rule has the defaults of unslotted CSMA-CA in IEEE 802.15.4 (exponents 3 to 5, 4 backoffs), checked against Zephyr's
configuration reference. The backoff unit is 128 byte times instead of 20 symbols, since a datagram is eight times the standard's frame.
Sensors under lids are assumed not to hear each other, and there is no capture effect; both are pessimistic. With unanswered requests
the model is pure ALOHA, and a test holds it within 0.025 of exp(−2G) at loads of 0.1, 0.5 and 1.5.

## Three things that cross a queue's boundary

- **Failover.** A district whose primary has a fault in the scenario shares a process and channel with its standby's district, so that
  contention is exact. A sensor can also turn to its standby after four losses: 815 times in 2.2 million datagrams of a full-size run. Its
  clock is then suspended until all processes have finished the period, and it meets the standby's measured load as random interference.
  Letting it send at once would make results depend on the number of cores.
- **Attackers** must see all honest votes first. Their clocks are suspended after the fetch, and their votes are placed into the
  period's recorded transmissions afterwards. A collision then costs only the attacker, which understates honest sensors' losses slightly.
- **The gateway's clock** shows each request's arrival time, while the cloud's stands at the period's start. At first the gateway's clock stayed
  ahead. A new leader then announced "600 s remain" to a gateway that was half a period further, its sensors slept through the next
  round, and five fault tests lost one vote each. The clock now runs ahead only while a datagram is handled.

## Cost

The gateway waited 2 ms for more datagrams before it answered, which a serial channel can never deliver. It now waits only if its
channels can. A single channel stores each vote with its own sync, as a deployed gateway would.
