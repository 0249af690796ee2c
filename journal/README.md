# Journal

Each file has one design decision: the problem, every option with its numbers, and what failed. Figures are those of their time;
[docs/](../docs/concepts.md) describes today's product. [bugs/](bugs/) has the causes of single bugs, and the attempts to fix them.

## Model and training

- [Features, network and mask](network-and-mask.md)
- [One mask bit per weight](one-bit-mask.md)
- [Two views of a clip](two-views.md)
- [Votes, optimizer and schedule](votes-and-schedule.md)
- [More accuracy from fewer rounds](curvature-and-rotation.md)
- [Which clips train version 0](version-0.md)
- [Review rounds](review-rounds.md)
- [Review rounds alone, on all layers](self-training.md)
- [Both views in one pass](joint-views.md)
- [Review rounds on the cluster](review-schedule.md)
- [The threshold follows the fleet's background](threshold.md)
- [One distillation rounds the mask and removes backdoors](release-distillation.md)
- [A release is chosen for its coded size](release-size.md)
- [The release gate uses held-out trusted clips](release-gate.md)
- [Uncertain clips](uncertain-clips.md)
- [Starting a cluster from a model file](start-from-model.md)
- [Tying a stored model to its code](model-specification.md)
- [Signatures name their model](model-ids.md)
- [What a vote reveals](vote-privacy.md)
- [Exporting the model](export.md)

## Defenses

- [One small rule at both tiers](aggregation-rule.md)
- [From outlier removal to credit and drift](trust-rule.md)
- [What counts as harm, and how much of it is allowed](benefit-probe.md)
- [The first pass is a sample of raw votes, and the cloud audits tallies against it](first-pass-sample.md)
- [Telling a weak attack from an honest group](honest-groups.md)
- [A district weighs its roster, not its turnout](availability-weights.md)
- [Holding accuracy when 60% of the gateways report](thin-coverage.md)
- [The cloud searches for a backdoor's trigger](backdoor-hardening.md)
- [Filtering a weak backdoor out of the tally](tally-projection.md)
- [Backdoors and uncovered sounds after the review rounds](defenses-beyond-the-rule.md)
- [Which learning faults have no fix](disputed-sounds.md)
- [Independent attempts to break the aggregation rule](independent-attacks.md)
- [An attack on the persistence prior](attack-on-the-prior.md)
- [An attack on the release's guard against backdoors](attack-on-the-guard.md)
- [Attack results](attack-results.md)
- [Attack results of 0.1.0](attack-results-0.1.0.md)

## Radio and sensors

- [One revision of the sensor protocol](protocol-revision.md)
- [The revision for signals, models and keys](protocol-revision-3.md)
- [Format 2 of the sensor protocol](sensor-protocol-2.md)
- [A CoAP and OSCORE path of our own](oscore-fast-path.md)
- [Session keys without stored counters](session-keys.md)
- [A first fetch without a handshake](early-fetch.md)
- [What remains of the fixed radio costs](fixed-radio-costs.md)
- [The mask codec](mask-codec.md)
- [Bytes per round on the sensor link](radio-overhead.md)
- [Radio baselines, byte ranges and pacing](radio-baselines.md)
- [Fitting the job to the channels](radio-plan.md)
- [The shortest useful round period](round-period.md)
- [How many rounds and votes a large fleet needs](round-counts.md)
- [Invitations follow rounds, and bound a sensor's votes](cohorts.md)
- [A schedule waits only for its own cohort](early-start.md)
- [One rule decides when a round waits](one-wait-rule.md)
- [The first schedule's wait](first-contact.md)
- [A shared channel in front of real gateways](shared-channel.md)
- [Outages with a duration, slow sensors, and a month of radio time](realistic-radio.md)
- [The gateways' duty cycle](duty-cycle.md)
- [Broadcast releases](broadcast.md)
- [Where a broadcast's time goes](broadcast-timing.md)
- [A wake-up signal that is silent without news](wake-signal.md)
- [One broadcast of each round's version](broadcast-rounds.md)
- [A later release against the held one](release-deltas.md)
- [An airtime ledger that holds against an outside meter](airtime-ledger.md)
- [A signed limit on the sleep](sleep-limit.md)
- [What a sensor takes on a gateway's word](lying-gateways.md)
- [The C sensor](c-sensor.md)
- [Flash and RAM for the C sensor's next features](firmware-memory.md)
- [What makes two files one recording](clip-identity.md)
- [Which clips a C sensor keeps of a night](clip-thinning.md)

## Alarms, labels and dispatch

- [Alarms in the cloud](alarms-in-the-cloud.md)
- [Ranking sensors by their rise](rise-rule.md)
- [A year of a fleet, scored by the leaks that crews find](fleet-year.md)
- [The sensor's side of reports](sensor-reports.md)
- [Moving and storing reports](report-store.md)
- [Dating reports that are late, replayed or seen by one clock](report-dates.md)
- [Recording dates instead of inferring them](recorded-dates.md)
- [A sensor's share of a node's time](report-shares.md)
- [Draining a backlog of reports](report-backlog.md)
- [The throughput of reports and labels](report-throughput.md)
- [The report path with a million sensors](report-storm.md)
- [Reports as a log and a table](report-segments.md)
- [The night table](night-table.md)
- [When a cloud node has caught up](catching-up.md)
- [Labels for single clips, and the sensor's wall clock](labels-by-position.md)
- [Labels that a gateway forges](forged-labels.md)
- [A differential run for changes to the nights](random-clock-histories.md)
- [The alarm rule, and lying sensors](operating-point.md)
- [A pipe network on synthesized audio](audio-network.md)
- [The alarm rule during a rollout](rollout-rule.md)
- [Alarm checkpoints](alarm-checkpoints.md)
- [Where labels, alarms and statuses are kept](field.md)
- [Dispatch](dispatch.md)
- [A change costs its own size, not that of its history](history-costs.md)
- [The rules of closures](closure-rules.md)
- [The model test of alarms](model-test.md)
- [Dashboard: figures that match what sensors do](dashboard.md)

## Log, rounds and recovery

- [A witnessed Paxos log, not etcd](quorum-log.md)
- [Witnesses on every commit, not an all-three fast path](log-fast-path.md)
- [Replicating values, not commands](state-as-parts.md)
- [A change costs its own size](part-patches.md)
- [One snapshot for catch-up, backup, restore, repair and compaction](snapshot.md)
- [One recovery ballot for override and restore](recovery-ballot.md)
- [A log starts only under a root-signed incarnation](incarnations.md)
- [Staging, merging and copying a backup's reports](restoring-reports.md)
- [What is durable at each receipt](receipts.md)
- [Reads in an outage](reads-in-an-outage.md)
- [Releases are log entries](releases-as-entries.md)
- [Releases go to a sample first](staged-releases.md)
- [The leader starts schedules by itself](unattended-retraining.md)
- [When a round may close](round-quorum.md)
- [Copying votes to the standby, or having sensors resend them](standby-copy-or-resend.md)
- [Faults at the gateway that the first checks missed](gateway-faults.md)
- [Damaged rows, partial outputs and upgrades](stored-data.md)
- [A cluster version in the log](cluster-version.md)

## Backhaul and scale

- [Backhaul: TLS frames, not aiohttp](backhaul-transport.md)
- [A large district on a 20 kbit/s backhaul](slow-backhaul.md)
- [Relaying the leader's exchanges through the followers](relayed-fan-out.md)
- [Thousands of gateways: nothing quadratic, and an overload that ends](many-gateways.md)
- [Where the missed speed limits come from](missed-speed-limits.md)
- [From the deadline to the new version](commit-path.md)
- [Background work waits for a commit](background-work.md)
- [Contacts are written in batches](contact-write-back.md)
- [Serving 200,000 sensors: latency and CPU](serving-performance.md)
- [Server CPU per vote with small districts](gateway-cpu.md)
- [What blocks a cloud node's event loop, and what each command takes](event-loop-stalls.md)

## Operators, keys and files

- [The operator API: credentials, retries and the browser](operator-api.md)
- [Credentials that work only if their command commits](credentials.md)
- [Sensor keys that the cloud cannot read](key-custody.md)
- [Review of the design for rotated keys and moves](key-design-review.md)
- [Writing 200,000 sensor bundles](sensor-bundles.md)
- [Reading users' tables and recordings](reading-recordings.md)
- [The CSV grammar, and rows that it hides](csv-grammar.md)

## Simulation and checks

- [The simulator: real processes on a logical clock](simulator.md)
- [Training 200,000 sensors in the simulator](full-size-simulation.md)
- [A trial tests on sensors that did not train](held-out-sensors.md)
- [Three figures of the simulator that misled](misleading-figures.md)
- [Where the time goes](where-the-time-goes.md)
- [Hours and radio time at full size, before and after](speed-at-full-size.md)
- [Where the time goes with the signal and broadcast rounds](time-with-broadcast-rounds.md)
- [Signal family A](signal-family-a.md)
- [Held-out signal family B](signal-family-b.md)
- [Signal family C](signal-family-c.md)
- [The signal families `field` and `hydrophone`](signal-family-field.md)
- [Deterministic simulation of the whole system](deterministic-simulation.md)
- [Checking a run from its recorded history](history-checker.md)
- [The independent promise check](promise-check.md)
- [Running on separate machines](multi-machine.md)
- [Code review and fuzzing](code-review.md)
- [Review of the changed tests](review-of-changed-tests.md)
- [A walk through the documentation](documentation-walk.md)
- [The changed rule does not worsen the alarms](refuted-operating-point-regression.md)
- [Suspected faults of the rounds that break no promise](refuted-round-leads.md)
- [Baseline](baseline.md)
- [The figures of 0.1.0](figures-0.1.0.md)
