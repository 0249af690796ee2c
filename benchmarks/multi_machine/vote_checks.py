"""Checks of P3 and P4: what the sensors were told about their votes, against the final log."""

from collections import defaultdict

import numpy as np

from benchmarks.multi_machine.log_model import parse_index

SAVED = 2
COUNTED, LATE, LOST, UNKNOWN = 1, 2, 3, 4
# A round invites the cohort, and the sensors that have missed their invitations' earlier rounds.
MIN_INVITED_SHARE, MAX_INVITED_SHARE, MAX_VOTE_SHARE = 0.5, 2.5, 1.5
VOTE_TABLES = ("vote_batches", "round_update", "pending_uncounted")
CLOCK_MARGIN_S = 0.1
MAX_EXAMPLE_COUNT = 5


def get_vote_keys(rounds, sensors):
    return np.asarray(rounds, np.int64) << 32 | np.asarray(sensors, np.int64)


def get_row_keys(rows):
    return get_vote_keys(rows["round"], rows["sensor"])


def describe_votes(keys, description):
    """Return a list with one violation, or an empty one if there are no `keys`."""
    keys = np.unique(keys)
    sample = keys[:: max(1, len(keys) // MAX_EXAMPLE_COUNT)][:MAX_EXAMPLE_COUNT]
    examples = ", ".join(f"round {key >> 32} sensor {key & 0xFFFFFFFF}" for key in sample.tolist())
    return [f"{len(keys)} votes {description}: {examples}"] if len(keys) else []


def list_counted_sensors(entry):
    bitmap = entry.round.counted if entry.round else b""
    return np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little"))


def list_counted_keys(record):
    entries = record.get_version_entries().items()
    return np.concatenate([get_vote_keys(number, list_counted_sensors(entry)) for number, entry in entries])


def list_uncounted_keys(record, outcomes=(LATE, LOST)):
    votes = [vote for entry in record.entries for vote in entry.uncounted if vote.outcome in outcomes]
    return get_vote_keys([vote.round_number for vote in votes], [vote.sensor_index for vote in votes])


def find_disk_losses(record):
    """Return bool[gateways, rounds]: whether a disk fault may have destroyed the gateway's trace of a round.

    That is the round that was open at the gateway, and the two before it, whose late votes may be unreported.
    A revoked gateway reports nothing more, and an upgrade discards the open round's votes.
    """
    gateway_count = max(max(state.gateways) for state in record.states) + 1
    is_lost = np.zeros((gateway_count, max(record.get_version_entries()) + 3), bool)
    for _, fault in record.list_events("supervisor", "fault"):
        has_hit_votes = fault["action"].endswith("_disk") and fault.get("table") in (None, *VOTE_TABLES)
        if fault["node"].startswith("gateway") and has_hit_votes:
            events = (event for event in record.events[fault["node"]] if event["kind"] == "version_held")
            held = [event["version_number"] for event in events if event["time_s"] < fault["time_s"]]
            number = max(held, default=0)
            is_lost[parse_index(fault["node"]), max(0, number - 1) : number + 2] = True
    enrolled = set()
    for state in record.states:
        enrolled |= state.gateways
        revoked = sorted(enrolled - state.gateways)
        is_lost[revoked, max(0, state.version_number - 2) : state.version_number + 2] = True
    is_lost[:, record.list_upgraded_rounds()] = True
    return is_lost


def select_ended_acknowledgments(record):
    rows = record.tables["acknowledgments"]
    is_ended = rows["round"] <= max(record.get_version_entries())
    is_ended &= ~np.isin(rows["round"], record.list_discarded_rounds())
    return rows[is_ended], record.acknowledgment_times_s[is_ended]


def check_counted_votes_were_sent(record):
    counted, sent = list_counted_keys(record), record.tables["sent"]
    keys, row_counts = np.unique(get_row_keys(np.unique(sent)), return_counts=True)
    row_counts -= np.isin(keys >> 32, record.list_upgraded_rounds())  # One vote in each format.
    return [
        *describe_votes(counted[~np.isin(counted, keys)], "were counted but never sent"),
        *describe_votes(keys[row_counts > 1], "were sent with two payloads"),
    ]


def check_acknowledged_votes_have_outcomes(record):
    """This includes the open round, so the operator must end it after the sensors have stopped."""
    acknowledged, told = get_row_keys(record.tables["acknowledgments"]), record.tables["outcomes"]
    counted, uncounted = list_counted_keys(record), list_uncounted_keys(record)
    accounted = np.concatenate([counted, uncounted, get_row_keys(told[mark_unknowable_outcomes(record)])])
    unaccounted = acknowledged[~np.isin(acknowledged, accounted)]
    return [
        *describe_votes(unaccounted, "were acknowledged, but the log has no outcome for them"),
        *describe_votes(uncounted[np.isin(uncounted, counted)], "are in the log as counted and as uncounted"),
    ]


def mark_unknowable_outcomes(record):
    """Return which told outcomes are "unknown", after compaction or a restore has dropped their round."""
    rows, commit_times_s = record.tables["outcomes"], record.list_commit_times_s()
    starts = record.list_events("cloud", "process_started")
    retained_count = min((event["retained_entry_count"] for _, event in starts), default=len(record.entries))
    indexes = [index for index, entry in enumerate(record.entries) if entry.format]  # not the skipped ones
    dropped_s = {
        record.entries[index].version_number: commit_times_s[later_index]
        for index, later_index in zip(indexes, indexes[retained_count:], strict=False)
        if record.entries[index].round is not None
    }
    dropped_s |= dict.fromkeys(record.list_discarded_rounds(), commit_times_s[record.discarded_indexes.stop])
    is_unknown = rows["outcome"] == UNKNOWN
    limits_s = np.array([dropped_s.get(number, np.inf) for number in rows["round"][is_unknown].tolist()])
    is_unknown[is_unknown] = record.outcome_times_s[is_unknown] > limits_s - CLOCK_MARGIN_S
    return is_unknown


def check_told_outcomes(record):
    """Once its round is discarded or compacted, a counted vote may be unknown, but not late or lost."""
    rows = record.tables["outcomes"]
    keys, is_counted = get_row_keys(rows), np.isin(get_row_keys(rows), list_counted_keys(record))
    is_told_counted = rows["outcome"] == COUNTED
    is_counted &= ~mark_unknowable_outcomes(record)
    return [
        *describe_votes(keys[is_told_counted & ~is_counted], "were told to be counted, but are not"),
        *describe_votes(
            keys[~is_told_counted & is_counted], "are counted, but the sensor was told otherwise"
        ),
    ]


def check_outcomes_were_logged_first(record):
    """Before a sensor is told "late" or "lost", two cloud nodes have an entry that lists it as uncounted."""
    logged_s = {}
    for entry, time_s in zip(record.entries, record.list_second_copy_times_s(), strict=True):
        for vote in entry.uncounted:
            logged_s.setdefault(vote.round_number << 32 | vote.sensor_index, time_s)
    rows = record.tables["outcomes"]
    is_uncounted = np.isin(rows["outcome"], (LATE, LOST))
    keys, outcomes = get_row_keys(rows[is_uncounted]), rows["outcome"][is_uncounted]
    delays_s = np.array([logged_s.get(key, np.inf) for key in keys.tolist()])
    delays_s -= record.outcome_times_s[is_uncounted]
    violations = describe_votes(keys[delays_s > CLOCK_MARGIN_S], "were told to be uncounted before the log")
    for name, outcome in (("late", LATE), ("lost", LOST)):
        told = keys[outcomes == outcome]
        unlogged = told[~np.isin(told, list_uncounted_keys(record, [outcome]))]
        violations += describe_votes(unlogged, f"were told to be {name}, which the log does not say")
    return violations


def check_acknowledged_votes_were_durable(record):
    """A holder must count a vote or report it as late, unless a disk fault destroyed every copy."""
    rows, _ = select_ended_acknowledgments(record)
    disk_losses, is_excused = find_disk_losses(record), np.zeros(len(rows), bool)
    for state in {
        (state.version_number, id(state.district_gateways)): state for state in record.states
    }.values():
        indexes = np.flatnonzero(rows["round"] == state.version_number + 1)
        gateways = state.district_gateways[state.sensor_districts[rows["sensor"][indexes]]]
        is_lost, is_saved = disk_losses[gateways, state.version_number + 1], rows["status"][indexes] == SAVED
        is_excused[indexes] |= np.where(is_saved, is_lost.all(axis=1), is_lost.any(axis=1))
    held = np.concatenate([list_counted_keys(record), list_uncounted_keys(record, [LATE])])
    keys = get_row_keys(rows)
    return describe_votes(keys[~np.isin(keys, held) & ~is_excused], "disappeared from an intact disk")


def list_closing_times_s(record):
    """Return, by round, the time until which it took votes, or minus infinity if no round has that number.

    That is the deadline of the attempt that committed, at which gateways answer after an early first pass.
    If a pause lasted beyond that deadline, it is the start of the first collection after the pause.
    """
    closing_s = np.full(max(record.get_version_entries()) + 1, -np.inf)
    starts, delays = (record.list_events("cloud", kind) for kind in ("collection_started", "round_delayed"))
    resumed_s = deadline_s = -np.inf
    for entry, committed_s in zip(record.entries, record.list_second_copy_times_s(), strict=True):
        if entry.round is not None:
            key = {"round_number": entry.version_number, "attempt": entry.round.attempt}.items()
            times_s = [
                *(event["time_s"] for _, event in starts if key <= event.items()),
                *(event["deadline_s"] for _, event in delays if key <= event.items()),
                *[deadline_s] * (entry.round.attempt == 0),
            ]
            later_s = [time_s for time_s in times_s if time_s > resumed_s - CLOCK_MARGIN_S]
            closing_s[entry.version.number] = min(later_s, default=max(resumed_s, deadline_s))
        if entry.command is not None and entry.command.action == "resume" and committed_s < np.inf:
            resumed_s = committed_s
        if entry.version is not None:
            deadline_s = record.estimate_deadline_s(entry, committed_s)
    return closing_s


def check_timely_saved_votes_count(record):
    """A vote that is saved before its round closes counts, if its district's reporter has kept its disk."""
    closing_s = list_closing_times_s(record)
    rows, times_s = select_ended_acknowledgments(record)
    reporter = np.full(len(rows), -1)
    for state, entry in list_rounds(record):
        reporters = [entry.round.reporters.get(index, -1) for index in range(len(state.district_gateways))]
        is_in_round = rows["round"] == entry.version_number
        reporter[is_in_round] = np.take(reporters, state.sensor_districts[rows["sensor"][is_in_round]])
    is_due = (rows["status"] == SAVED) & (times_s < closing_s[rows["round"]] - CLOCK_MARGIN_S)
    keys = get_row_keys(rows)[is_due & (reporter >= 0) & ~find_disk_losses(record)[reporter, rows["round"]]]
    return describe_votes(
        keys[~np.isin(keys, list_counted_keys(record))], "were saved in time, but not counted"
    )


def list_rounds(record):
    """Return (the state before it, its entry) for each round."""
    return [pair for pair in zip(record.states, record.entries[1:], strict=False) if pair[1].round]


def check_cohort_sizes(record):
    """The invited count, on which the turnout rule rests, and the votes follow the configured cohort.

    In a round that waits for sleeping sensors, every invited one has the time to vote.
    """
    violations, pairs = [], zip(record.entries, record.list_commit_times_s(), strict=True)
    durations_s = {
        entry.version.number: record.estimate_deadline_s(entry, time_s) - time_s
        for entry, time_s in pairs
        if entry.version is not None
    }
    for state, entry in list_rounds(record):
        vote_count, invited_count = len(list_counted_sensors(entry)), entry.round.invited_count
        period_s = state.settings.get("round_period_s", record.period_s)
        has_waited = durations_s[state.version_number] > 2 * period_s
        max_vote_share = MAX_INVITED_SHARE if has_waited else MAX_VOTE_SHARE
        is_large = max(invited_count / MAX_INVITED_SHARE, vote_count / max_vote_share) > state.cohort_size
        is_small = invited_count < MIN_INVITED_SHARE * state.cohort_size
        if entry.format > 1 and (is_small or (is_large and not entry.round.was_delayed)):
            violations.append(
                f"round {entry.version_number} has {vote_count} votes and {invited_count} invitations "
                f"for a cohort of {state.cohort_size}"
            )
    return violations


def list_attacker_shares(record):
    """Return, by round, the attackers' share of the counted votes."""
    workers = record.list_events("sensors", "worker_started")
    attackers = [sensor for _, worker in workers for sensor in worker.get("attackers", ())]
    return {
        entry.version_number: float(np.isin(list_counted_sensors(entry), attackers).mean())
        for _, entry in list_rounds(record)
        if entry.format > 1
    }


def check_attackers_are_a_minority(record):
    return [
        f"attackers cast {share:.0%} of the votes of round {number}"
        for number, share in list_attacker_shares(record).items()
        if share > 0.5
    ]


def check_honest_gateways_pass_audits(record):
    liars = record.list_liars()
    return [
        f"gateway-{gateway} failed the audit of round {entry.version_number}"
        for _, entry in list_rounds(record)
        for district in entry.round.diagnostics.failed_audit_districts
        if (gateway := entry.round.reporters[district]) not in liars and entry.format > 1
    ]


def find_signers(state, entry, asked_gateways):
    """Return the gateways that count toward the 60%: each was asked, and reported for its own district."""
    voting = set(state.sensor_districts[list_counted_sensors(entry)])
    reports = [pair for pair in entry.round.reporters.items() if pair[0] in voting]
    reports += entry.round.empty_reporters.items()
    reports += [(district, spare) for district, _ in reports for spare in entry.round.spare_reporters]
    return asked_gateways & {
        gateway for district, gateway in reports if gateway in state.district_gateways[district]
    }


def check_report_quorum(record):
    violations, asked_gateways = [], defaultdict(set)
    for name, event in record.list_events("gateway", "report_requested"):
        asked_gateways[event["round_number"]].add(parse_index(name))
    holders = defaultdict(set)
    for name, event in record.list_events("gateway", "version_held"):
        holders[event["version_number"]].add(parse_index(name))
    for state, entry in list_rounds(record):
        number = entry.version_number
        reporters, voting = entry.round.reporters, set(state.sensor_districts[list_counted_sensors(entry)])
        signers = find_signers(state, entry, asked_gateways[number])
        vote_count, invited_count = len(list_counted_sensors(entry)), entry.round.invited_count
        answer_count = vote_count + entry.round.abstention_count
        if entry.format > 1 and not 0 < vote_count <= invited_count <= 3 * answer_count:
            violations.append(f"round {number} has {vote_count} votes for {invited_count} invitations")
        idle = state.gateways.difference(state.district_gateways.ravel().tolist())
        gateway_count = len(state.gateways - idle)
        if 10 * len(signers) < 6 * gateway_count:
            violations.append(f"round {number} has votes from {len(signers)} of {gateway_count} gateways")
        elif 10 * (count := len(signers | idle & holders[number - 1])) < 6 * len(state.gateways):
            violations.append(f"round {number} has reports from {count} of {len(state.gateways)} gateways")
        used = {*signers, *entry.round.empty_reporters.values()}
        used |= {gateway for district, gateway in reporters.items() if district in voting}
        if revoked := used - state.gateways:
            violations.append(f"round {number} uses a report of the revoked gateways {revoked}")
        if np.isin(entry.round.spare_reporters, state.district_gateways[:, 0]).any():
            violations.append(f"round {number} counts a district's primary as a spare gateway")
        if not voting <= reporters.keys():
            violations.append(f"round {number} counts votes of a district without a report")
        if any(gateway not in state.district_gateways[district] for district, gateway in reporters.items()):
            violations.append(f"round {number} uses a report from a gateway of another district")
    return violations


def check_operator_vote_reads(record):
    counted, violations = defaultdict(set), []
    reads = [event for _, event in record.list_events("operator", "votes_read")]
    keys = list_counted_keys(record)
    for key in keys[np.isin(keys & 0xFFFFFFFF, [read["sensor"] for read in reads])].tolist():
        counted[key & 0xFFFFFFFF].add(key >> 32)
    for read in reads:
        for row in read["rows"]:
            if (row["outcome"] == "counted") != (row["round"] in counted[read["sensor"]]):
                violations.append(f"the operator read {row} for sensor {read['sensor']}, against the log")
    return violations
