r"""Runs the production nodes and sensors on separate machines, under faults.

It measures commit latency, and checks the promises independently of `maskvote verify`, with default timeouts
and wall-clock deadlines. By default votes come from 240 trained templates, and the radio has no channel
limit.

Every machine needs the repository and its dependencies. STATE is the disk under test; RECORDS must keep its
writes through the faults. Use a private network, because `receive-records` has no authentication.

    run="python -m benchmarks.multi_machine"
    paths="--deployment DEPLOYMENT --records RECORDS"
    $run provision --deployment DEPLOYMENT --period-s 12 --cloud-hosts c0 c1 c2 --gateway-hosts g0 g1
    $run nodes $paths --state STATE --host g0      # on each server, and after each power loss
    $run sensors $paths --first 0 --count 40000    # on each load machine, with its own range
    $run operator $paths                           # once; it bootstraps the log

Send SIGTERM to `sensors`, a period later to `operator`, and once both have exited, to `nodes`. Then:

    $run receive-records --records ALL --address 0.0.0.0:6900 --senders 16    # on one machine
    $run send-records --records RECORDS --address HOST:6900                   # on every machine
    $run check --deployment DEPLOYMENT --records ALL
    $run latency --deployment DEPLOYMENT --records ALL --rounds 3 11

These options select the load and the faults:

- Every sensor invited: `provision --cohort-size 200000`.
- The job of `scenarios/full_size.toml`: `provision --own-clips`; `sensors --loss-rate 0.02`; then `accuracy`.
- A failure at peak: `nodes --downtime-s 5 5 --peak-fault 'cloud-*:kill:deadline:8'`; also `pause`, and
  `reconnect` for `gateway-*`. `provision` prints the largest gateway.
- Random kills, pauses, and old, empty or damaged disks: `nodes --fault-gap-s 10`.
- Attackers; commands: `sensors --attacker-percent 10`; `operator --command-gap-s 30`.
- Overrides and restores: `operator --recovery-gap-s 6`; then stop the odd gateways, or restart the cloud with
  `nodes --wipe-disks`.
- Alarms; the last release and labels: `sensors --alarm-gap-s 1 --rollout-s SECONDS`, at least the longest
  sleep and 7 periods.
- Enrollments: `operator --enrollment-gap-s 15`.
- Review rounds: `provision --unlabelled-percent 70 --rounds 50`, of which they are the last 20.
- Shorter waits for sleeping sensors, and a shorter rollout: `provision --poll-interval-s 20`.
- A duty cycle: `provision --radio-bits-per-second 4e6`; `sensors --hello-rate 1000` floods a gateway.
- Compaction: `nodes --retained-entries 64`.
- Replaced keys, `retrain`, a restore on the running cluster, and a faster plan: `operator --maintenance-gap-s
  30`, if all programs share the deployment directory.
- Old or empty sensor disks: Restart `sensors --state DIR` with `--disk-fault`.
- Wrong wall clocks, by whole hours: `nodes --wrong-clock-gap-s 5`, for one node at a time; `sensors
  --clock-offset-h 26`.
- Full disks: `nodes --full-disk-gap-s 5`.

Apply power loss, partitions between machines and network conditions with your own tools.

On one machine, give `provision` one host and a small fleet, and run one each of `nodes`, `sensors` and
`operator`, with the same RECORDS:

    $run provision --deployment DEPLOYMENT --cloud-hosts 127.0.0.1 --gateway-hosts 127.0.0.1 \
        --sensors 600 --gateways 10 --width 6 --rounds 1000 --period-s 2

- Silent partitions, also one-way: `nodes --partition-gap-s 10`.
- Added gateways, reassigned districts and moved sensors: `operator --topology-gap-s 12` and `sensors --state
  DIR`, but no restore after disk loss. Put `DIR` in memory: one process syncs for all its sensors.
- Broadcasts among altered frames: a duty cycle, and `provision --broadcast-address 127.255.255.255:6999`.
- The loss of all cloud disks: `provision --gateway-hosts 127.0.0.2`, and one `nodes` for each host, so that
  the cloud restarts alone.

Killed processes keep the page cache, so such a run cannot show a missing `fsync`. The checks of progress and
delivery have limits in seconds, which nodes that wait for a CPU can miss.
"""
