# Code review and fuzzing

The experiments that this entry names changed code that has since been replaced. They run at f7e13b8 (0.1.0).

The fault tests crash, pause and cut off honest nodes. They have no node that stays connected and misbehaves, no file that is
intact and wrong, and no user with odd input. Five reviews looked for such cases.
The second also read the standards' texts, ran the product on its own scenarios and recordings, and read the speed work since 03132be.
The third read the ONNX and C generators, `learning/`, the rest of `simulation/` apart from the signal families and process start-up,
and the changes from 33a6f2c to 16a5744. It also checked the changed fault tests.

## Bugs of the fifth review

It read what the fourth had left out (the C filters, FFT, statistics and vote, the ONNX graph builder, the vector generators and both
convergence checks), the libraries' texts, and the later changes to the cluster, the sensor and the alarm rule. Each test failed before its fix.

| Found by | Bug | Fix | Test |
|---|---|---|---|
| flipping bits | A flipped bit in a row's key made `get` return nothing for the true key, as if a promise or format number had never been written: 50 of 13,637 flips. The scrubber reported only the wrong key. The earlier test had accepted any report. | A row whose checksum fits a key one bit away stops the node, like a damaged page. The whole store is verified when it opens | `runtime/test_damage.py` |
| flipping bits | A damaged `root.crt` loaded, and the authority would have copied it into new bundles: 1,785 of 9,944 flips. | Its own signature is verified | `runtime/test_credentials.py` |
| flipping bits | `InvalidVersion`, `InternalError`, `UnsupportedAlgorithm` and `ssl.SSLError` are no `ValueError`, and gave tracebacks. | One tuple of errors for every reader | `runtime/test_credentials.py` |
| reading | The rule that defers alarms after a new release also ended every open alarm with scores up to 2 above the threshold. | It ends none | `field/test_alarm_rules.py` |

Rewriting the damaged key would keep the node running, but could bring back a row that was deleted while it was hidden. Several flipped
bits in one key still look like a damaged value. SQLite reads a damaged WAL as an earlier commit, which a node treats like an old disk.

The C code and the generators had no fault. `export/test_sanitizers.py` runs 64 degenerate clips and a vote under the sanitizers, for three networks.

### Fault tests compared with release 0.1.0

| Change | Result |
|---|---|
| CI ran 125 schedules per core | 4,000 again. At 0.8 s each, they take about half an hour on 2 cores |
| Three removed guards had moved from random schedules to directed scenarios | They are in both. Seeds 1, 36 and 57 caught them |
| Two district-loss tests got a larger fleet | P4 rightly delays the original fleet's round: it stalls without a violation. That fleet is a test again, with an outage that ends |
| The table-growth test allows 0 or 1 release row | A new test publishes three releases, and catches a planted row per release |
| Two restore tests were replaced | The new ones catch a reused release number, and a dropped release job |
| The multi-machine checker exempted the rounds that a restore discards | **Weaker:** it passed a vote that was both counted and lost before the restore. Now only later outcomes are exempt |
| It judges a saved vote by the deadline | Right for the early first pass. It no longer checks that votes count if they are saved after a pause has passed the deadline |
| Its final wait was longer | No check changed. The delivery deadline and the longest sleep have their own |
| The tiers' trust was compared in the first round only | **Weaker:** a gateway without the drift probe passed all 100 aggregation tests. A new test catches it |
| The slow-backhaul tests lost their second pass when small rounds began to skip it | They run with one pass and with two |
| The alarm rule's tests had followed a movable backstop and a higher limit on the threshold | **Weaker:** a forged rule could hide a faint leak indefinitely. Both limits and their tests are back |
| The forged-sleep tests were restored | As strict as before |
| The plan's test allows 8.5 hours | It stands: the plan takes 8.3 hours, which misses the goal of 8 |

### Texts

| Opened | Result |
|---|---|
| RFC 7252, 5.8 and 5.9 | 2.05 is meant for GET only. The protocol page now lists that difference |
| RFC 7959, 2.3 to 2.5; RFC 8613, 5.4 to 7.4 | No new difference |
| Draft 14 of RFC 9175, 2.2 to 2.4; the RFC itself was not available | A client repeats its request after a 4.01 with Echo, so the challenge belongs in the payload |
| SQLite 3.40: `quick_check`, valid WAL frames, varints, POSIX locks | `quick_check` finds a damaged key only if it is out of order |
| Manual pages: `fsync`, `syncfs`, `rename`, `IP_PKTINFO`, `ipv6` | As used. Before Linux 5.8, `syncfs` reports no write errors; outputs of over 256 files rely on it |
| Python 3.11: `SSLObject`, `pause_reading`, the loop's exception context, `csv`; uvloop's callback handles | As used |
| ONNX opset 18: the schemas of Range, DFT, TopK, Compress, ReduceMean, CumSum and Cast | As used, and defined for float64 |
| aiohttp's `Request.read`, soundfile's `read`, prometheus_client's content type | As used |

Not opened: RFC 5280, RFC 8446, RFC 4180, the Prometheus format's specification, and the manuals of `cryptography` and libsndfile.
The exceptions of `cryptography` were found by running it.

## Bugs of the fourth review

It read the cluster's code for release 0.2.0: the log, the three roles, the protocol, the runtime, provisioning and the operator's
commands. Each test below failed before its fix. Most bugs lay between two features, or in an idle cluster.

| Bug | Fix | Test |
|---|---|---|
| A deposed leader's update could arrive after its successor's. Its resignation then left the gateway without a leader. An idle cluster sends no further update, so that gateway refused every sensor from then on. | A gateway's state names its leader, and the real leader repeats its update | `cloud/test_leader_changes.py` |
| `sensors revoke` and the strata of `labels import` waited for the next version. `status` advises both for a round that cannot close without them. | Such a command ends a delayed round | `cli/test_delayed_round.py` |
| A sensor woke before it had scored its clips. If it powers off between wakes, it thus sent no status. | The first wake follows the scoring, and the status is stored | `sensor/test_first_wake.py` |
| After a boot, an alarm travelled in a status without nights, which made its sensor `silent`. | As above; the gateway also keeps the earlier nights | `field/test_delivery.py` |
| Labels that a gateway forged under the right cursor outlived its replacement. | The sensor records which keys delivered its labels, and fetches them again | `field/test_delivery.py` |
| A follower signed any proposal, also one that it refused. One cloud node could certify a version that no other had stored. | It signs only its accepted entry | `cloud/test_certifier.py` |
| The overview, the dashboard and the status checked the credential only before their read barrier, so a lagging node served a revoked operator. | They check it again | `cloud/api/test_overview.py` |
| The overview cached the error of a damaged entry until the next commit. | A failure is not cached | `cloud/api/test_overview.py` |
| After a restore, `approve` deployed a number below a lost release, for which gateways refuse the whole update. A release that was being computed was dropped. | Both go on, and get a new version | `cloud/test_restored_releases.py` |
| Other entries could compact a paused cluster's current version, which `rollback` then refused. | It is read from the state | `cloud/test_restored_releases.py` |
| A successor used the tallies with probes that it had fitted itself, although another processor can round differently. The test injects the difference. | The handover compares a hash | `cloud/test_round_closing.py` |
| Sensors can declare lost votes of any round, and the leader looked up all those rounds in one step. | 32 lookups per step | `cloud/test_proposer.py` |
| `labels import` refused the ID `+4670` as `labels list --csv` writes it. | One function removes the apostrophe | `field/test_label_files.py` |
| A client did not verify the cloud registry that it remembers, so a stolen cloud key could make it refuse the real nodes. | [credentials.md](credentials.md#the-remembered-cloud-registry) | `cloud/api/test_known_clouds.py` |
| A restored backup without any release left the fleet with its release, while `status` showed none and the gate had no reference. Releasing the restored version would bypass the gate, and showing the gateways' claims would serve no new sensor. | The leader commits the highest certified release that a gateway holds, under its own number. The random schedules lost their exemption for this case | `cloud/test_restored_releases.py` |

The random schedules missed the first bug because they end with a further round, which repairs any missed update.
`test_idle_schedules.py` now runs them after training; 1,500 seeds passed. They catch a gateway that ignores a new leader, but 400
of them did not hit this message order without the fix, so the directed test stays. The first fix for a restore dropped the pending
release and advised `rollback`. That bypassed the gate.

Seen by reading, and left:

- Labels are unsigned, so forged ones last until the sensor meets that gateway's next key or gets a bundle without it.

## Bugs of the third review

| Found by | Bug | Fix | Test |
|---|---|---|---|
| second review | A state directory restored from an old copy lacked the latest airtime charges, so the sensor could exceed its budget. | [Below](#a-sensor-with-an-empty-or-old-disk) | `sensor/test_start_marker.py`, `sensor/test_main.py` |
| planting a fault | The random schedules have at most 3 sensors in a district, so they never filled the window of vote copies. A queued copy acknowledged as saved passed 120 of 120. | Schedules with a window of 1 catch it in 15 of 30. The real code passed 300 of 300, with 10 more sensors | `simulation/deterministic/test_copy_backlog.py` |
| second review | With `rounds` set, an attack with a later `start_round` never began. | `InputError` | `simulation/test_scenario_file.py` |
| reading | `lying_gateways` above the attack's district count silently gave fewer. | `InputError` | `simulation/test_scenario_file.py` |

The generators had no fault. On 458 clips, at both ends of each frame length's range of sample rates and with models of 32 to 128 bands,
the C code under sanitizers was within 4e-6 of NumPy's score, and ONNX within 3e-6.

### Changed fault checks

Each fault was planted in the production code, and run on real processes unless noted.

| Planted fault | Checker of 72f298f | Now |
|---|---|---|
| The last of 4 rounds commits a wrong `voter_count` with the right mask | passed | P3 |
| A gateway never records a lost vote, and the log stalls 1 or 4 rounds later | passed | P3 |
| A gateway never sends a lost vote to the log, which stalls 4 rounds later | passed | P3 |
| The same, and the log stalls 1 round later | passed | passed; [caught since](bugs/verify-unsent-lost-vote.md) |
| A second vote replaces the first before their sync (deterministic simulation) | passed | P3 |

Against the baseline 5a35549, the state comparison is new, and the check of replaced votes covers at least the same writes. One case is
accepted that the baseline's checker would refuse: in an unfinished run, a vote whose sensor has a later version, whose loss a gateway has
recorded, and whose log has stalled. The baseline's gateways answered "lost" at once, and its checker accepted that answer without a log
entry; now they wait for the entry.

The simulator now waits up to 4 s for the leader's retry after a lost gateway quorum. No assertion changed, and a real clock cannot jump a
period during a retry. With a delay of 1 s planted in the driver, the run has 2 delayed rounds without the wait and 1 with it.
Votes that arrive during such a retry are left to the deterministic simulation.

### The credit probe is not secret from gateways

Every gateway receives the trusted vote as a probe, and it changes little between rounds. The two largest gateways can add last round's
probe to their forged votes, which then keep their credit. With 600 sensors and 60% of the gateways reporting
(`python -m experiments.leaked_credit_direction SEED`, seeds 901 to 903):

| Weight of the probe, beside 0.25 of the attack | Accuracy lost, points |
|---|---|
| 0 | 0.5, 0.7, 0.4 |
| 0.15 | 2.5, 4.1, 5.3 |
| 0.25 | 3.9, 4.5, 2.3 |

The first guess was that the preference for credited districts had opened this. It had not: 72f298f lost 4.3, 3.6 and 5.8 at 0.15. These
gateways forge more than the 10% of the sensors that P5 covers. It is not fixed. The next thing to try is a credit probe from a new
random subset of the secret clips in each round.

## Bugs of the second review

Most serious first.

| Found by | Bug | Fix | Test |
|---|---|---|---|
| fuzzing | `restore` committed a training state with a step or threshold that cannot be signed, or a drift of the wrong size. The cloud nodes then raised on their own committed state. 34 of 1,158 mutated states did that. | The state is validated before the commit; then 0 of 834 mutated commands | `cloud/test_restore_validation.py` |
| reading | A reused `--command-id` was compared by action only. Revoking a second sensor under the first one's ID printed success and did nothing. | The arguments are compared too | `cli/test_operator_commands.py` |
| using | `verify` said that every promise was kept with one cloud node's file deleted, or half of a gateway's. | The run ends by recording each file's size | `simulation/history/test_checker.py` |
| first review | Wiping a sensor's disk refilled its airtime budget. | [Below](#a-sensor-with-an-empty-or-old-disk) | `sensor/test_start_marker.py` |
| random faults | A run that stalled just after a lost vote exited with status 1 and a false P3 violation. Gateways had begun to withhold "lost" until the log has it, and the checker still expected it at once. | In an unfinished run such a vote is pending if a gateway has recorded it and the log has stalled ([history-checker.md](history-checker.md)) | `simulation/runs/test_commands.py` |
| reading | About half of the 32 calibration clips in every sensor's enrollment came from the trusted clips that are meant to stay in the cloud. | They come from the shared half | `learning/test_settings.py` |
| reading | A node bundle that the cluster refused kept its root-signed certificate if the output directory had existed. | It is removed | `cli/test_operator_commands.py` |
| using | Any uncaught exception exited with status 1, which means a broken promise. Running out of file descriptors was one. | Status 70; the limit is checked first | `cli/test_main.py` |
| first review | Two local clusters could get the same ports. | [Below](#ports) | `provisioning/test_addresses.py` |
| using | With one `no_leak` validation clip, test accuracy was 59% instead of 100%, without a message. | A warning below 10 clips of a label | `recordings/test_manifests.py` |
| using | A stall caused by the radio budget said only that no gateway had votes. | The message names the budget | `simulation/runs/test_commands.py` |

### A sensor with an empty or old disk

A new sensor and a wiped one both have no ledger, but the wiped one may have spent its hour.

| Option | Result |
|---|---|
| Stay silent on every empty disk | Safe, but each installation and each rehearsal waits two hours |
| Ask the gateway whether it knows the sensor | The question costs airtime, so repeated wipes still exceed the budget |
| A token bucket that starts empty at each boot | Also covers old disks and needs no ledger, but the burst comes out of the hourly rate, and a first vote must wait for its tokens. Not built |
| A marker file outside the state directory | No cost at the first start; two silent hours after a wipe. Built |
| The marker also holds the ledger's count of requests | Exposes an old ledger too, and never suspects an intact one. One more sync per request. Built |

In the test, six wipes or restores in a row exceed a 2 s budget without the marker and stay within it with the marker. A wipe or
restore that takes the marker too still forgets charges.

### Ports

`simulate` was never affected: it holds its ports for the whole run. `init` picks ports that are bound much later, from a random
start, so a port that binds may belong to a cluster that has not started. Holding sockets cannot help, because `init` exits, and a
loopback address per cluster works only on Linux. Allocation now continues after the last port issued, under a lock on a per-user
file. A port repeats only after 22,000 others, or between different users.

## Safety arguments of the speed work

No fault was found in these. Each depends on a condition that a later change could break.

| Change | It is safe because |
|---|---|
| Votes are written as one row per group commit | The row is written before the sync that releases any acknowledgment |
| The sensor table is staged before the deadline | An acceptor still holds every part before it accepts, and fetches one that it lacks. `decide_round` must leave `sensor_history` unchanged |
| Followers relay requests to gateways | A witness's reply names the ballot with its boot ID. The leader checks the gateway's key generation against its own session. A relayed update is taken only if it is newer and has the held assignment, and never answers a boot nonce |
| Reply bursts | Each leading reply's partial IV derives from its request's, and a request is answered once. A reservation is released whole only if no block is missing |
| Vote bursts | Block 0 truncates the gateway's buffer, and holds the round number, so blocks of two rounds cannot form a valid vote |

## Using the product

`simulate` and `load-test` ran 210 random scenarios as real processes: 1 to 7 districts, or 33 to 40 so that followers relay; 1 to 5
overlapping faults of every action and phase; losses, duplicates, small datagrams, cohorts and attacks. 201 finished without a
violation, and 8 stalled correctly on a permanent fault. One destroyed all three cloud disks, stalled, and showed the false violation above.
The deterministic simulation passed 700 of 700 new seeds (`--seed 700000 --count 700`) with the relay in place.

Fleets of one sensor, budgets down to 1 s an hour, a 20 kbit/s backhaul, 25 bad scenario files or options, and recordings of 1 to 44.1 kHz
and 0.05 to 3 s gave right results or clear messages. Of 79 variants of a manifest and a scenario, as spreadsheets and editors save them,
none was misread.

## Standards

| Text | Sections read | Mismatches |
|---|---|---|
| RFC 7252 | 4.1 to 4.5, 5.1 to 5.5 | The sensor accepted replies of any type and token. If-Match was ignored on a hello and on a first block |
| RFC 7959 | 2.1 to 2.9 | None to fix |
| RFC 8613 | 5.1 to 6.3, 7.2 to 7.5, 8.1 to 8.4 up to its step 4 | Outer If-None-Match, Uri-Query and Accept were refused instead of discarded. The sensor ignored the value of a reply's OSCORE option |
| RFC 9175, as its draft 14. Only the published text's header was available, which names that draft as its source | 2.2, 2.3 and 3.1 to 3.7 | None to fix. Request-Tag is ignored, which the protocol page lists |
| SQLite 3.40 | Pragmas `synchronous`, `wal_checkpoint`, `locking_mode`, `journal_size_limit`, `checkpoint_fullfsync`; errors within a transaction; the WAL file; how to corrupt a database, on backups, journals, locks and `fork` | A blocked checkpoint returns a row, not an error, and that row was ignored |
| aiohttp | Peer disconnection in the server guide; `web_protocol.py` and `web_request.py` of 3.14 | Idle connections stayed open for an hour. `shutdown_timeout` had no effect |

All of these are fixed. The texts also showed six differences that the first review, working from memory, had not listed. They are kept, and
stand with the others in [the protocol page](../docs/reference/protocol.md#differences-from-the-rfcs). The first review had fixed four: unknown
critical options in replies, an OSCORE option without a payload, oversized block options, and ignored If-Match and Block1 options.

## Fuzzing

    pip install atheris
    python -m tests.fuzz.run_fuzzer TARGET --seconds 15

The limits are 2 GiB and 20 s per input. `tests/fuzz/test_targets.py` runs each target's seeds without Atheris. The first campaign
ran each target for 15 s at 2e928fc, on one core of a loaded 32-core AMD EPYC VM, and found nothing:

| Target | Inputs | Target | Inputs | Target | Inputs |
|---|---|---|---|---|---|
| `coap` | 123,804 | `frames` | 165,033 | `fleet_files` | 6,149 |
| `oscore_option` | 2,526,480 | `lying_gateway` | 26 | `clips` | 1,897,531 |
| `sensor_messages` | 198,624 | `command` | 28 | `genesis` | 141,513 |
| `mask_codec` | 731 | `table` | 16,105 | `backup` | 8,492 |
| `gateway` | 2,183 | `audio` | 10,232 | `history` | 3,006 |
| `sensor` | 1,737 | `model` | 4,360 | `config` | 6,929 |
| `link` | 265 | `enrollment` | 5,353 | `scenario` | 7,332 |

These runs are short. libsndfile and msgspec are not instrumented. `history` covers loading, not the checks. Messages from cloud
nodes are only decoded, since a cloud node is trusted. One input of `lying_gateway`, `command` or `link` runs a whole cluster or link.
Instrumentation makes those slow: Atheris missed the `restore` bug in 157 inputs, and random inputs without it found it. So `lying_gateway` also ran 52
random inputs without it, with a copy window of 1. The start marker has a Hypothesis test.

For release 0.2.0, 24 targets ran for at least 600 s each, on one loaded core, and found nothing. `sealed_keys` had already run
14.3 million inputs in 601 s.

| Target | Inputs | Target | Inputs | Target | Inputs |
|---|---|---|---|---|---|
| `audio` | 180,344 | `field_reports` | 132,513 | `mask_codec` | 32,535 |
| `backup` | 2,294,233 | `frames` | 3,928,574 | `model` | 46,752 |
| `clip_name` | 114,674,138 | `gateway` | 43,867 | `round_parts` | 16,555,854 |
| `clips` | 40,326,742 | `history` | 99,589 | `scenario` | 335,499 |
| `coap` | 2,937,396 | `label_file` | 319,320 | `sensor` | 33,296 |
| `command` | 1,834 | `label_imports` | 149,878 | `sensor_messages` | 1,023,117 |
| `enrollment` | 193,257 | `level_diff` | 82,839,678 | `table` | 276,416 |
| `field_exchange` | 64,837 | `lying_gateway` | 1,573 | `tally` | 1,308,570 |

`field_reports` and `mask_codec` reached the memory limit, and were continued from their corpus. The leak is in Atheris, which keeps
the result of each instrumented array comparison: 20,000 comparisons of 10,000 elements added 190 MB. Without Atheris, 4,000 and 1,500
inputs of these targets added none.

After the fifth review's fixes, 20 targets ran for 600 s each, at low priority on an overloaded machine, and found nothing.
`certificates`, `store` and `c_decoder` are new. The C decoder also passed 1.3 million mutated codes under the sanitizers.
`sensor`, `command` and `enrollment` were not rerun, and the field targets ran while the alarm rule had a third byte.

| Target | Inputs | Target | Inputs | Target | Inputs | Target | Inputs |
|---|---|---|---|---|---|---|---|
| `c_decoder` | 491,505 | `fleet_files` | 110,343 | `link` | 1,766 | `scenario` | 727,413 |
| `certificates` | 28,247 | `frames` | 1,392,496 | `lying_gateway` | 346 | `sealed_keys` | 1,865,726 |
| `config` | 307,279 | `gateway` | 8,234 | `model` | 34,726 | `sensor_messages` | 184,511 |
| `field_exchange` | 7,646 | `genesis` | 1,475,007 | `oscore_option` | 16,350,839 | `store` | 60,224 |
| `field_reports` | 13,002 | `label_imports` | 29,249 | `round_parts` | 2,936,523 | `table` | 422,778 |

## Structure

- The model, backup and enrollment files share one envelope, `file_format.py`.
- Limits are named `MAX_` and `MIN_` throughout.
- The remaining runs of repeated lines are struct definitions and parameter lists.
- Five tests have no `assert`. Four run under a harness's invariant checker, and one uses `pytest.warns`.
- CI installs the ARM toolchain, QEMU and promtool. On 2 loaded cores the tests took 10.4 minutes and the model check 1.7, so it ran
  400 fault schedules (0.5 s of CPU each) instead of 2,000. That cut a fault test's workload, and CI has 32 cores, so it now runs 2,000 in
  each relay mode.
- The metrics port stays off by default, because it has no authentication.

Left as it is:

- A lying gateway can report any sensor's uncounted round as a lost vote.
- A gateway that trickles an unfinished frame keeps the leader's reachability check from starting. A leader that is cut off from
  the others is then replaced only after `link_timeout_s`.
- A vote that needs more than an hour's budget is never sent, because only downloads resume across hours. With 64-byte datagrams, 20% loss,
  20% duplicates and 1.5 s an hour, training stalled in round 2.
- In a cluster with `cohort_size`, which is off by default, a lying gateway can make a sensor sleep for 194 periods. The sensor lacks the
  district's size, so it cannot compute its own invitations.
- A batch of uncounted votes can name 512 rounds, and each costs the leader a lookup in the log. The cost in a long log was not measured.
- A vetoed step leaves no note for the operator, and only tests read `kept_weight_share`.
- A scenario never stops on convergence: that needs over 70 rounds, and an explicit `rounds` is always run in full.

## Wrong guesses

- A vote's later blocks name only the low byte of the round, which repeats after 128 rounds. That looked like a way to splice two votes,
  but the stale first block carries its own round number, so the gateway refuses the result.
- A MessagePack array header that claims 2^32 items looked like a way to exhaust the leader's memory. msgspec refuses it at once.
- The first test of the write buffer's limit sent 64 MiB in one loop iteration, and the TLS transport never reported a full
  buffer. The limit works for a backlog that grows over several iterations; a single burst can exceed it.
- `genesis` ran out of memory, but the cause was the harness, which doubled one field 16 times.

## Bugs of the first review

| Found by | Bug | Fix | Test |
|---|---|---|---|
| reading, fuzzing | If no district had votes at the deadline and one connected gateway never answered, the round stayed in `report` forever, with no reason shown. Only a report with votes started the stall timer. | An empty answer starts it too, at `link_timeout_s` | `cloud/test_report_pass.py` |
| fuzzing | A connected partner that never completed the vote exchange kept a restarted gateway from ever serving. One liar thus removed itself and its partners from the 60% quorum. | The partner counts as unreachable after one round period | `gateway/test_node.py` |
| reading | A pass that had a quorum could lose a signer when a standby's report replaced its primary's, and then had no timer left. | The timeout delays the round | `cloud/test_report_pass.py` |
| reading | A process killed between a commit's write and its fsync left rows that were readable after a restart. A repeated vote or ballot was then acknowledged with nothing to sync, so a power cut could lose it. | Checkpoint when the store opens | `runtime/test_store.py` checks the checkpoint; no power cut was staged |
| reading, fuzzing | A misspelled key, such as `Secret`, put a sensor's secret in the error message. | Long hexadecimal runs are redacted | `protocol/test_config.py` |
| reading | A truncated or empty `fleet.secret` was accepted, and gave gateways wrong keys. | The size is checked | `runtime/test_credentials.py` |
| reading | An oversized log entry, or an unexpected exception in a command, stopped the leader or never answered the operator. | The submitter gets the error | `cloud/test_proposer.py` |
| reading | The signature cache kept 256 signatures of any size, up to a gateway's 64 MiB frame limit each. | The size is checked first | `protocol/test_keys.py` |
| reading | A peer that sent keepalives and read nothing grew the write buffer without bound. | The session ends | `runtime/test_links.py` |
| reading | aiohttp inflates request bodies, so the limit on `Content-Length` bounded nothing. | `auto_decompress=False` | `runtime/test_metrics.py` |
| fuzzing | A model file with a valid checksum and inconsistent sizes gave a NumPy traceback. | `load_model` checks the sizes | `learning/test_model.py` |
| reading | Port 70000 silently became 4464. `/dev/zero` as a configuration file was read without limit. Integers of 5,000 digits, a null in a path and some key names gave tracebacks. | `InputError` | `protocol/test_config.py` |
| reading | A preallocated, zero-filled WAV file was walked 8 bytes at a time. | At most 1,000 chunks | `recordings/test_audio.py` |

Three SQLite changes need another platform or file system to matter, so `runtime/test_store.py` checks only that they are made: the result of `journal_mode=WAL` is checked,
`fullfsync` is on for macOS, and the entries of newly created parent directories are synced.

The two stalls found by fuzzing hit 35 of 150 random inputs of the `lying_gateway` target with 4 gateways. After the fixes they hit
0 of 200, and 0 of 700 with 7 gateways.
