"""The names of each role's counters. They start at 0, or Prometheus's increase() would miss the first
event."""

from maskvote.protocol.keys import Role

_SHARED_NAMES = """
    backhaul_bytes_received backhaul_bytes_sent damaged_rows partial_gateway_reads rejected_failed_message
    rejected_foreign_district rejected_incompatible_release rejected_malformed_message
    rejected_unauthorized_peer rejected_unread_messages full_handshakes rejected_overload resumed_handshakes
    row_errors
"""
_CLOUD_NAMES = """
    deferred_reports pulled_report_rows rejected_report stored_reports
    alarm_rule_failures rejected_release_offer
    aggregation_failures rejected_api_forbidden rejected_api_invalid rejected_broken_chain
    rejected_log_entry rejected_log_sender rejected_malformed_report rejected_part_hash
    rejected_unrequested_report rejected_witness_ballot rejected_witness_header relay_fallbacks
    release_failures repaired_log_entries round_delays round_handovers stale_reports status_relay_failures
"""
_GATEWAY_NAMES = """
    broadcast_announcements broadcast_bytes broadcast_frames broadcast_frames_dropped broadcast_windows
    round_announcements round_broadcasts signals signals_suppressed
    radio_bytes radio_datagrams radio_send_errors rejected_conflicting_vote rejected_foreign_ballot
    rejected_forked_version rejected_header_signature rejected_invalid_certificate rejected_malformed_copy
    rejected_malformed_datagram rejected_malformed_request rejected_missing_block
    rejected_newer_sensor_version rejected_not_serving rejected_oversized_datagram rejected_oversized_vote
    rejected_replay rejected_specification rejected_stale_gateway rejected_stale_key_set
    rejected_stale_version rejected_unauthenticated rejected_unconfirmed_version rejected_unknown_download
    rejected_unknown_method rejected_unknown_option rejected_unknown_resource rejected_unknown_sensor
    rejected_unknown_session rejected_vote_conflict rejected_vote_malformed rejected_vote_not_invited
    rejected_vote_unavailable rejected_vote_wrong_round rejected_wrong_round_copy releases_deferred
    rejected_assignment_patch rejected_malformed_section
    rejected_invalid_teacher rejected_report_quota replies_suppressed votes_deferred votes_stored
    votes_uncounted
"""


def list_counter_names(role: Role) -> list[str]:
    return (_SHARED_NAMES + (_CLOUD_NAMES if role == "cloud" else _GATEWAY_NAMES)).split()
