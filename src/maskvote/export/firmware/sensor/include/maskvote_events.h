/* The second values of a board's record_event. docs/reference/firmware.md lists the events. */
#ifndef MASKVOTE_EVENTS_H
#define MASKVOTE_EVENTS_H

/* Of "vote_status": a gateway's answer to a vote. The values are those of maskvote.protocol.votes.VoteStatus. */
typedef enum {
    MASKVOTE_VOTE_RECEIVED = 1,    /* durable at one gateway */
    MASKVOTE_VOTE_SAVED = 2,       /* durable at both */
    MASKVOTE_VOTE_WRONG_ROUND = 3, /* Its round has ended. */
    MASKVOTE_VOTE_CONFLICT = 4,    /* Another vote of this sensor stands. */
    MASKVOTE_VOTE_MALFORMED = 5,
    MASKVOTE_VOTE_NOT_INVITED = 6,
    MASKVOTE_VOTE_UNAVAILABLE = 7 /* The gateway is catching up, or has lost the cloud. */
} maskvote_vote_status;

/* Of "vote_outcome". */
typedef enum {
    MASKVOTE_OUTCOME_PENDING = 0,
    MASKVOTE_OUTCOME_COUNTED = 1,
    MASKVOTE_OUTCOME_LATE = 2,
    MASKVOTE_OUTCOME_LOST = 3,
    MASKVOTE_OUTCOME_UNKNOWN = 4
} maskvote_outcome;

/* Of "update_rejected". */
typedef enum {
    MASKVOTE_UPDATE_ACCEPTED = 0,
    MASKVOTE_UPDATE_MALFORMED = 1,
    MASKVOTE_UPDATE_OLD = 2,
    MASKVOTE_UPDATE_UNCERTIFIED = 3
} maskvote_update_result;

#endif
