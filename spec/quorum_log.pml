/*
 * The witnessed quorum log: three cloud nodes, four gateways, several slots, changes of witnesses, overrides,
 * and disks that roll back. spec/check verifies it, and shows that removing any one rule gives a counterexample.
 *
 * A step delivers one request and its reply. Steps are optional and interleave freely, which covers lost and
 * delayed messages, pauses and partitions. Two reductions keep the search exhaustive: phase 1 reaches its
 * witnesses in one step, except with STEPWISE, and a proposer's messages do not outlive it. Elections are left
 * out: any node may start any unused ballot at any time. GENESIS stands for any committed entry, except with
 * NEW_CLUSTER, where every witness starts blank.
 */

#ifndef SLOTS
#define SLOTS 2           /* at most 3 */
#endif
#ifndef BALLOTS
#define BALLOTS 3         /* at most 3 */
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1       /* cloud disks that return to the snapshot or become empty */
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0       /* 1: one cloud disk is copied at any time */
#endif
#ifndef WIPES
#define WIPES 0           /* gateways that lose their disk. With OLD_DISKS they forget without knowing it, or lie */
#endif
#ifndef OLD_WITNESSES
#define OLD_WITNESSES 7   /* bit masks over the gateways: {0, 1, 2} changes to {1, 2, 3} */
#define NEW_WITNESSES 14
#endif
#ifndef OTHER_WITNESSES
#define OTHER_WITNESSES OLD_WITNESSES  /* those after entry 2 */
#endif
#ifndef OVERRIDES
#define OVERRIDES 0       /* 1: any ballot may be an override, although the omitted gateways are alive */
#endif
#ifndef STEPWISE
#define STEPWISE 0        /* 1: phase 1, and the check that ends it, reach one node in each step */
#endif
#ifndef NEW_CLUSTER
#define NEW_CLUSTER 0     /* 1: all disks start empty */
#endif
#ifndef TWO_EMPTY_DISKS
#define TWO_EMPTY_DISKS 0
#endif
#ifndef PEER_READS
#define PEER_READS 0      /* 1: cloud nodes that have caught up pass a read barrier without witnesses */
#endif
#if PEER_READS || (WIPES && !defined(OLD_DISKS)) || NEW_CLUSTER
#define HAS_BLANKS 1
#else
#define HAS_BLANKS 0
#endif

/* An entry is a node of a binary tree, so its number is its whole hash chain. Entry 3 changes the witnesses. */
#define GENESIS 1
#define INDEX(e) ((e) > 7 -> 3 : ((e) > 3 -> 2 : ((e) > 1 -> 1 : 0)))
#define IS_PREFIX(a, b) (INDEX(a) <= INDEX(b) && (b) >> (INDEX(b) - INDEX(a)) == (a))
#define WITNESSES_AFTER(e) (IS_PREFIX(3, e) || (OVERRIDES && IS_PREFIX(5, e)) -> NEW_WITNESSES : \
    (IS_PREFIX(2, e) -> OTHER_WITNESSES : OLD_WITNESSES))

/* Headers compare as (index, ballot, entry). */
#define HEADER(b, e) (INDEX(e) << 6 | (b) << 4 | (e))
#define ENTRY(h) ((h) & 15)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define HAS(mask, w) ((mask) >> (w) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3))
#ifdef WITHOUT_WITNESSES
#define IS_QUORUM(mask, members) true
#else
#define IS_QUORUM(mask, members) (COUNT((mask) & (members)) * 100 >= 60 * COUNT(members))
#endif

#if defined(WITHOUT_THIRD_CLOUD_NODE)
#define IS_HALF(mask, members) true
#elif defined(WITHOUT_TIE_BREAK)
#define IS_HALF(mask, members) (2 * COUNT(mask) >= COUNT(members))
#else
#define IS_HALF(mask, members) (2 * COUNT(mask) + (((mask) & (members) & -(members)) > 0) > COUNT(members))
#endif
/* A quorum that needs a blank witness also needs the third cloud node, or two current ones outside phase 2. */
#ifdef WITHOUT_EMPTY_DISKS
#define IS_NEW(node) (NEW_CLUSTER && committed[node] == GENESIS)
#else
#define IS_NEW(node) (NEW_CLUSTER && committed[node] == GENESIS && HAS(booted_empty, node))
#endif
#define ARE_NEW(peer) (IS_NEW(self) && IS_NEW(peer))
#define IS_INFORMED(mask) (!HAS_BLANKS || IS_QUORUM(mask, WITNESSES_AFTER(committed[self])))
#ifdef WITHOUT_ADMITTED_HALF
#define HALF_MASK(mask, admitted_mask) (mask)
#else
#define HALF_MASK(mask, admitted_mask) (HAS_BLANKS -> (admitted_mask) : (mask))
#endif
#define NEEDS_ALL_CLOUDS(mask, admitted_mask) (survivors[self] -> \
    !IS_HALF(HALF_MASK(mask, admitted_mask), WITNESSES_AFTER(committed[self])) : !IS_INFORMED(admitted_mask))
#ifdef WITHOUT_CURRENT_PEER
#define ARE_CURRENT(peer) (HAS_BLANKS && !survivors[self] && HAS(current, self))
#else
#define ARE_CURRENT(peer) (HAS_BLANKS && !survivors[self] && HAS(current, self) && HAS(current, peer))
#endif
#ifdef WITHOUT_ADMITTED_COMMIT
#define HAS_ALL_HOLDERS (COUNT(holders[self]) == 2 || HAS(current, self))
#else
#define HAS_ALL_HOLDERS (COUNT(holders[self]) == 2)
#endif
#define COUNTED(members) (survivors[self] -> survivors[self] : (members))

#ifdef WITHOUT_SINGLE_PURPOSE
#define IS_SERVING (phase[self] == READY)
#else
#define IS_SERVING (phase[self] == READY && !survivors[self])
#endif

#ifdef WITHOUT_WITNESS_PROMISE
#define ADMITS(w, b) true
#else
#define ADMITS(w, b) (witness_promised[w] <= (b))
#endif
#define ADMITTING(b) (ADMITS(0, b) | ADMITS(1, b) << 1 | ADMITS(2, b) << 2 | ADMITS(3, b) << 3)

#ifdef WITHOUT_BOOT_ID
#define IS_AVAILABLE(b) (owner[b] == 0 || owner[b] == self + 1)
#else
#define IS_AVAILABLE(b) (owner[b] == 0)
#endif

#ifdef WITHOUT_PREVIOUS_WITNESSES
#define SLOT_WITNESSES WITNESSES_AFTER(ENTRY(accepted[self]))
#else
#define SLOT_WITNESSES WITNESSES_AFTER(committed[self])
#endif

#ifdef WITHOUT_REPLICATION_FIRST
#define MAY_SEND_HEADER (phase[self] == REPLICATING || phase[self] == WITNESSING)
#else
#define MAY_SEND_HEADER (phase[self] == WITNESSING)
#endif

#define SUFFICES(peer) (ACCEPTS(peer) && \
    (IS_INFORMED(ADMITTING(promised[self]) & ~blank) || ARE_CURRENT(peer) || ARE_NEW(peer)))
#define HAS_CLOUD_QUORUM (SUFFICES(LEFT) || SUFFICES(RIGHT) || (ACCEPTS(LEFT) && ACCEPTS(RIGHT)))
#ifdef WITHOUT_WITNESSED_READS
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED IS_QUORUM(ADMITTING(promised[self]), COUNTED(WITNESSES_AFTER(committed[self])))
#endif

mtype = { IDLE, PREPARING, CHECKING, RECOVERING, READY, REPLICATING, WITNESSING };

/* Disks. */
byte promised[3], accepted[3], committed[3] = GENESIS;
byte witness_promised[4], witness_header[4];
byte blank = OLD_WITNESSES * NEW_CLUSTER;  /* The witnesses that have lost their disk, and that no leader has admitted since. */
byte snapshot_node, snapshot_promised, snapshot_accepted, snapshot_committed;

/* The cloud nodes that have caught up since their boot. A rollback needs a boot, so they have forgotten nothing. */
byte current = 7 * (NEW_CLUSTER == 0);
byte booted_empty = 7 * NEW_CLUSTER;

/* A proposer's memory. Its ballot is promised[node]. */
mtype phase[3] = IDLE;
byte named[3], acknowledged[3], admitted[3];
/* The gateways that an override keeps, and the peers that hold the entry where all may be needed. */
byte survivors[3], holders[3];
bool needs_all_clouds[3], is_new_entry[3];
/* The peer that has promised, as a mask, and who has answered the check that ends phase 1. */
byte first_peer[3], confirmed[3];
#define PEER_BIT 16

/* History, for the bounds and the assertions. */
byte owner[4], rollback_count, wipe_count, chosen = GENESIS;

/* The proposers under whose ballots a node has accepted an entry since its last commit. It is in memory. */
byte slot_proposers[3];
/* A read: the last committed entry at its start, the nodes that have answered without that entry, and their
 * slot_proposers. */
byte read_entry, read_answers, read_proposers;

hidden byte highest, entry, w;

#define ACCEPTED_PROPOSER(node) (PEER_READS && accepted[node] -> 1 << (owner[accepted[node] >> 4 & 3] - 1) : 0)
#ifdef WITHOUT_EARLIER_PROPOSERS
#define ADD_PROPOSER(node) slot_proposers[node] = ACCEPTED_PROPOSER(node)
#else
#define ADD_PROPOSER(node) slot_proposers[node] = slot_proposers[node] | ACCEPTED_PROPOSER(node)
#endif

inline stop_proposer(node) {
    phase[node] = IDLE; named[node] = 0; acknowledged[node] = 0; admitted[node] = 0;
    survivors[node] = 0; holders[node] = 0; needs_all_clouds[node] = false; first_peer[node] = 0;
    confirmed[node] = 0; is_new_entry[node] = false
}

inline promise(node, ballot) {
    if
    :: promised[node] < ballot -> promised[node] = ballot; stop_proposer(node)
    :: else
    fi
}

inline set_committed(node, e) {
    if
#ifndef WITHOUT_NEW_PHASE_1
    :: WITNESSES_AFTER(e) != WITNESSES_AFTER(committed[node]) -> stop_proposer(node)
#else
    :: false
#endif
    :: else
    fi;
    committed[node] = e;
    accepted[node] = (INDEX(ENTRY(accepted[node])) > INDEX(e) -> accepted[node] : 0);
    slot_proposers[node] = ACCEPTED_PROPOSER(node)
}

inline catch_up(node, source) {
    if
    :: INDEX(committed[source]) > INDEX(committed[node]) ->
        if
        :: phase[node] != RECOVERING && phase[node] != PREPARING && phase[node] != CHECKING -> stop_proposer(node)
        :: else
        fi;
        set_committed(node, committed[source])
    :: else
    fi
}

inline store_header(gateway, ballot, e) {
    witness_promised[gateway] = ballot;
#ifdef WITHOUT_HIGHEST_HEADER
    witness_header[gateway] = HEADER(ballot, e)
#else
    witness_header[gateway] = MAX(witness_header[gateway], HEADER(ballot, e))
#endif
}

inline propose(e) {
    accepted[self] = HEADER(promised[self], e); phase[self] = REPLICATING; ADD_PROPOSER(self)
}

/* Phase 1 at the witnesses: they get the committed entry's header and return any later one. Blank witnesses
 * make it matter that a peer keeps the promise meanwhile. */
inline prepare() {
    promise(self, ballot);
    owner[ballot] = self + 1;
    phase[self] = RECOVERING;
    survivors[self] = kept;
    needs_all_clouds[self] = NEEDS_ALL_CLOUDS(quorum, quorum & ~blank);
    if
    :: HAS_BLANKS -> promise(partner, ballot); first_peer[self] = (needs_all_clouds[self] -> 1 << partner : 0)
    :: else
    fi;
    for (w : 0 .. 3) {
        if
        :: HAS(quorum, w) ->
            named[self] = MAX(named[self], witness_header[w]);
            store_header(w, ballot, committed[self])
        :: else
        fi
    }
    named[self] = (INDEX(ENTRY(named[self])) > INDEX(committed[self]) -> named[self] : 0)
}

inline prepare_witness(gateway) {
    named[self] = MAX(named[self], witness_header[gateway]);
    named[self] = (INDEX(ENTRY(named[self])) > INDEX(committed[self]) -> named[self] : 0);
    store_header(gateway, promised[self], committed[self]);
    acknowledged[self] = acknowledged[self] | 1 << gateway;
    admitted[self] = admitted[self] & ~(1 << gateway) | 1 << gateway & ~blank
}

inline finish_preparation() {
    phase[self] = RECOVERING;
    needs_all_clouds[self] = NEEDS_ALL_CLOUDS(confirmed[self], confirmed[self] & admitted[self]);
    acknowledged[self] = 0; admitted[self] = 0; confirmed[self] = 0;
    first_peer[self] = (needs_all_clouds[self] -> first_peer[self] : 0)
}

/* Phase 1 at `peer` and `other`, which are usually the same node, then the choice of what to propose. */
inline recover(peer, other) {
    promise(peer, promised[self]);
    promise(other, promised[self]);
    catch_up(self, peer);
    catch_up(self, other);
    highest = MAX(accepted[self], accepted[peer]);
    highest = MAX(highest, accepted[other]);
    entry = ENTRY(MAX(highest, named[self]));
    if
    :: phase[self] != RECOVERING
    :: else ->
        if
        :: INDEX(entry) <= INDEX(committed[self]) ->
            phase[self] = READY; named[self] = 0; first_peer[self] = 0;
            current = (survivors[self] -> current : current | 1 << self)
        :: else ->
            if
            :: entry == ENTRY(accepted[self]) || entry == ENTRY(accepted[peer]) || entry == ENTRY(accepted[other]) ->
                propose(entry)
            :: else ->
                assert(rollback_count > 0);  /* Availability: only a lost disk can make the log wait. */
#ifdef WITHOUT_WAITING
                phase[self] = READY; named[self] = 0
#endif
            fi
        fi
    fi
}

inline replicate(peer) {
    promise(peer, promised[self]);
    catch_up(peer, self);
    accepted[peer] = accepted[self];
    ADD_PROPOSER(peer);
    holders[self] = (survivors[self] || HAS_BLANKS -> holders[self] | 1 << peer : holders[self]);
    phase[self] = WITNESSING
}

inline request_witness(gateway) {
    store_header(gateway, promised[self], ENTRY(accepted[self]));
    acknowledged[self] = acknowledged[self] | 1 << gateway;
    admitted[self] = (HAS_BLANKS -> admitted[self] | 1 << gateway & ~blank : 0)
}

inline admit_witness(gateway) {
    blank = blank & ~(1 << gateway);
    if
    :: phase[self] == WITNESSING -> request_witness(gateway)
    :: else -> store_header(gateway, promised[self], committed[self])
    fi
}

/* The read that follows a boot. A copy of the entry in flight that the peer has lost no longer counts. */
inline confirm_peer(peer) {
    promise(peer, promised[self]);
    catch_up(peer, self);
#ifndef WITHOUT_HOLDER_CHECK
    holders[self] = (accepted[peer] == accepted[self] -> holders[self] : holders[self] & ~(1 << peer));
#endif
    current = current | 1 << peer;
    booted_empty = booted_empty & ~(1 << peer)
}

inline commit() {
    entry = ENTRY(accepted[self]);
    assert(IS_PREFIX(entry, chosen) || IS_PREFIX(chosen, entry));  /* Agreement: the log never forks. */
    chosen = MAX(chosen, entry);
    phase[self] = RECOVERING;
    acknowledged[self] = 0; admitted[self] = 0; holders[self] = 0; is_new_entry[self] = false;
    named[self] = (INDEX(ENTRY(named[self])) > INDEX(entry) -> named[self] : 0);
    set_committed(self, entry)
}

inline restore_disk(old_promised, old_accepted, old_committed) {
    rollback_count++;
    stop_proposer(self);
    current = (HAS_BLANKS -> current & ~(1 << self) : current);
    for (w : 0 .. 2) { first_peer[w] = (phase[w] == CHECKING && confirmed[w] & PEER_BIT -> first_peer[w] : first_peer[w] & ~(1 << self)) }
    promised[self] = old_promised; accepted[self] = old_accepted; committed[self] = old_committed;
    slot_proposers[self] = ACCEPTED_PROPOSER(self)
}

/* The nodes answer in separate steps. A read that begins just before the first answer is the hardest case. */
inline answer_read() {
    read_entry = (read_answers -> read_entry : chosen);
    read_answers = read_answers | 1 << self;
#ifndef WITHOUT_SLOT_PROPOSERS
    read_proposers = read_proposers | slot_proposers[self];
#endif
    assert(read_proposers & ~read_answers || COUNT(read_answers) < 2)  /* Freshness: such a read does not pass. */
}
#ifdef WITHOUT_CAUGHT_UP_READERS
#define MAY_ANSWER true
#else
#define MAY_ANSWER HAS(current, self)
#endif

/* A node that booted with an empty disk counts as the one empty disk until it catches up or restarts. */
#define MAY_FAIL (!NEW_CLUSTER || TWO_EMPTY_DISKS || rollback_count || !(HAS_EMPTY_DISK(LEFT) || HAS_EMPTY_DISK(RIGHT)))
#define HAS_EMPTY_DISK(node) (committed[node] == GENESIS && HAS(booted_empty, node))
#define CAN_START(b) (b <= BALLOTS && b > promised[self] && IS_AVAILABLE(b) && \
    (OVERRIDES || IS_QUORUM(ADMITTING(b), WITNESSES_AFTER(committed[self]))))
#define CAN_ASK(mask) (((mask) & eligible) == (mask) && IS_QUORUM(mask, counted))
#define KEEP(mask) OVERRIDES && WITNESSES_AFTER(committed[self]) == OLD_WITNESSES && mask != OLD_WITNESSES -> kept = mask
#define ASK(mask) CAN_ASK(mask) -> quorum = mask

/* Sibling entries are interchangeable unless one changes the witnesses, so ballots 1 and 2 take one each. */
#ifdef WITHOUT_BOOT_ID
#define IS_CANONICAL(bit) true
#else
#define IS_CANONICAL(bit) (OVERRIDES || promised[self] != 2 - (bit) || \
    (committed[self] == GENESIS && OLD_WITNESSES != NEW_WITNESSES))
#endif
#define CAN_PROPOSE(bit) (phase[self] == READY && INDEX(committed[self]) < SLOTS && IS_CANONICAL(bit) && \
    (IS_SERVING || WITNESSES_AFTER(2 * committed[self] + (bit)) == survivors[self]))
#define ACCEPTS(peer) (promised[peer] <= promised[self])
#define LEFT ((self + 1) % 3)
#define RIGHT ((self + 2) % 3)
#define LACKS_COPY(peer) (phase[self] == WITNESSING && (survivors[self] || HAS_BLANKS) && !HAS(holders[self], peer))
#define IS_FIRST_PEER(peer) (first_peer[self] == 1 << peer)
#define PEER_STEPS(peer) \
    :: d_step { phase[self] == PREPARING && !first_peer[self] && ACCEPTS(peer) -> \
                promise(peer, promised[self]); first_peer[self] = 1 << peer } \
    :: d_step { phase[self] == CHECKING && IS_FIRST_PEER(peer) && ACCEPTS(peer) -> \
                confirmed[self] = confirmed[self] | PEER_BIT } \
    :: d_step { phase[self] == RECOVERING && ACCEPTS(peer) && \
                (!needs_all_clouds[self] || (IS_FIRST_PEER(peer) && (ARE_CURRENT(peer) || ARE_NEW(peer)))) -> \
                recover(peer, peer) } \
    :: d_step { HAS_BLANKS && !HAS(current, peer) && ACCEPTS(peer) && MAY_CONFIRM -> confirm_peer(peer) } \
    :: d_step { (phase[self] == REPLICATING || LACKS_COPY(peer)) && ACCEPTS(peer) && \
                INDEX(committed[peer]) <= INDEX(committed[self]) -> replicate(peer) } \
    :: d_step { phase[self] == IDLE && INDEX(committed[peer]) > INDEX(committed[self]) -> catch_up(self, peer) }
#ifdef WITHOUT_ADMISSION_CHECK
#define MAY_ADMIT (phase[self] != IDLE)
#else
#define MAY_ADMIT ((IS_SERVING || (phase[self] == WITNESSING && !survivors[self])) && HAS_CLOUD_QUORUM && IS_CONFIRMED)
#endif
#define MAY_CONFIRM (MAY_ADMIT && (phase[self] == READY || is_new_entry[self]))
#ifdef WITHOUT_PEER_CHECK
#define HAS_PEER_CONFIRMED true
#else
#define HAS_PEER_CONFIRMED (confirmed[self] & PEER_BIT)
#endif
#define WITNESS_STEP(g) \
    :: d_step { phase[self] == PREPARING && HAS(SLOT_WITNESSES, g) && ADMITS(g, promised[self]) -> prepare_witness(g) } \
    :: d_step { phase[self] == CHECKING && HAS(acknowledged[self], g) && ADMITS(g, promised[self]) -> \
                confirmed[self] = confirmed[self] | 1 << g } \
    :: d_step { MAY_SEND_HEADER && HAS(SLOT_WITNESSES & ~acknowledged[self], g) && ADMITS(g, promised[self]) -> \
                request_witness(g) } \
    :: d_step { HAS(blank, g) && ADMITS(g, promised[self]) && MAY_ADMIT -> admit_witness(g) }

active [3] proctype cloud_node() {
    byte self = _pid, ballot, quorum, kept, eligible, counted, partner;
    do
    /* The nodes are interchangeable until one of them has started a ballot. */
    :: atomic {
        (self == 0 || owner[1] + owner[2] + owner[3] > 0) && (CAN_START(1) || CAN_START(2) || CAN_START(3)) ->
        if
        :: CAN_START(1) -> ballot = 1
        :: CAN_START(2) -> ballot = 2
        :: CAN_START(3) -> ballot = 3
        fi;
        if
        :: skip :: KEEP(NEW_WITNESSES) :: KEEP(OTHER_WITNESSES)
        fi;
        eligible = ADMITTING(ballot) & WITNESSES_AFTER(committed[self]);
        counted = (kept -> kept : WITNESSES_AFTER(committed[self]));
        if
        :: STEPWISE -> d_step { promise(self, ballot); owner[ballot] = self + 1; phase[self] = PREPARING }
        :: !STEPWISE ->
           if
           :: ASK(0) :: ASK(1) :: ASK(2) :: ASK(3) :: ASK(4) :: ASK(5) :: ASK(6) :: ASK(7)
           :: ASK(8) :: ASK(9) :: ASK(10) :: ASK(11) :: ASK(12) :: ASK(13) :: ASK(14) :: ASK(15)
           :: else -> ballot = 0
           fi;
           if
           :: HAS_BLANKS && promised[LEFT] < ballot -> partner = LEFT
           :: HAS_BLANKS && promised[RIGHT] < ballot -> partner = RIGHT
           :: else -> ballot = (HAS_BLANKS -> 0 : ballot)
           fi;
           d_step { if :: ballot -> prepare() :: else fi }
        fi;
        ballot = 0; quorum = 0; kept = 0; eligible = 0; counted = 0; partner = 0
    }
    :: d_step {
        phase[self] == RECOVERING && needs_all_clouds[self] && ACCEPTS(LEFT) && ACCEPTS(RIGHT) -> recover(LEFT, RIGHT)
    }
    :: d_step { phase[self] == PREPARING && IS_QUORUM(acknowledged[self], SLOT_WITNESSES) -> phase[self] = CHECKING }
    :: d_step {
        phase[self] == CHECKING && IS_QUORUM(confirmed[self], SLOT_WITNESSES) && HAS_PEER_CONFIRMED -> finish_preparation()
    }
    :: d_step { HAS(booted_empty, self) && MAY_CONFIRM -> booted_empty = booted_empty & ~(1 << self) }
    PEER_STEPS(LEFT)
    PEER_STEPS(RIGHT)
    :: d_step { CAN_PROPOSE(0) -> propose(2 * committed[self]); is_new_entry[self] = HAS_BLANKS }
    :: d_step { CAN_PROPOSE(1) -> propose(2 * committed[self] + 1); is_new_entry[self] = HAS_BLANKS }
    WITNESS_STEP(0)
    WITNESS_STEP(1)
    WITNESS_STEP(2)
    WITNESS_STEP(3)
    :: d_step {
        phase[self] == WITNESSING && IS_QUORUM(acknowledged[self], COUNTED(SLOT_WITNESSES)) &&
        (!HAS_BLANKS || holders[self]) && (!NEEDS_ALL_CLOUDS(acknowledged[self], admitted[self]) || HAS_ALL_HOLDERS) ->
        commit()
    }
    :: d_step {
        IS_SERVING && HAS_CLOUD_QUORUM && IS_CONFIRMED ->
#ifndef AGREEMENT_ONLY
        assert(committed[self] == chosen)  /* Freshness: a confirmed leader holds every committed entry. */
#else
        skip
#endif
    }
    :: d_step {
        PEER_READS && MAY_ANSWER && !HAS(read_answers, self) &&
        INDEX(committed[self]) < INDEX((read_answers -> read_entry : chosen)) -> answer_read()
    }
    :: d_step {
        SNAPSHOTS && snapshot_node == 0 && promised[self] > 0 ->
        snapshot_node = self + 1; snapshot_promised = promised[self];
        snapshot_accepted = accepted[self]; snapshot_committed = committed[self]
    }
    :: d_step { MAY_FAIL && rollback_count < ROLLBACKS && promised[self] > 0 ->
        restore_disk(0, 0, GENESIS); booted_empty = booted_empty | NEW_CLUSTER << self
    }
    :: d_step {
        self == 2 && HAS(booted_empty, self) && promised[self] > 0 && committed[self] == GENESIS && phase[self] == IDLE ->
        booted_empty = booted_empty & ~(1 << self); current = current & ~(1 << self)  /* a restart; one node stands for all */
    }
    :: d_step {
        rollback_count < ROLLBACKS && snapshot_node == self + 1 ->
        restore_disk(snapshot_promised, snapshot_accepted, snapshot_committed)
    }
#ifdef WITHOUT_SIGNATURES
    /* A lying witness attaches the current ballot to an entry that an earlier ballot left behind. */
    :: d_step {
        phase[self] == RECOVERING && accepted[self] > 0 -> named[self] = HEADER(3, ENTRY(accepted[self]))
    }
#endif
    od
}

#ifdef OLD_DISKS
#define KNOWS_OF_LOSS 0
#else
#define KNOWS_OF_LOSS 1
#endif
/* The check that ends phase 1 counts a witness only on the session that carried its promise. */
#ifdef WITHOUT_SAME_SESSION
#define END_SESSION(node, g) skip
#else
#define END_SESSION(node, g) acknowledged[node] = \
    (phase[node] == PREPARING || phase[node] == CHECKING -> acknowledged[node] & ~(1 << g) : acknowledged[node])
#endif
#define WIPE_STEP(g) :: d_step { wipe_count < WIPES && witness_promised[g] > 0 -> \
    wipe_count++; witness_promised[g] = 0; witness_header[g] = 0; blank = blank | KNOWS_OF_LOSS << g; \
    END_SESSION(0, g); END_SESSION(1, g); END_SESSION(2, g) }

active proctype gateway_faults() {
    do
    WIPE_STEP(0)
    WIPE_STEP(1)
    WIPE_STEP(2)
    WIPE_STEP(3)
    od
}
