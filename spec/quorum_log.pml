/*
 * The witnessed quorum log: three cloud nodes, four gateways, several slots, changes of witnesses, overrides,
 * and disks that roll back. spec/check verifies it, and shows that removing any one rule gives a counterexample.
 *
 * A step delivers one request and its reply. Steps are optional and interleave freely, which covers lost and
 * delayed messages, pauses and partitions. Two reductions keep the search exhaustive: phase 1 reaches its
 * witnesses in one step, and a proposer's messages do not outlive it. Elections are left out: any node may
 * start any unused ballot at any time. GENESIS stands for any committed entry, so no witness starts blank.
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
/* A quorum that needs a blank witness also needs the third cloud node. */
#define IS_INFORMED(mask) (!WIPES || IS_QUORUM(mask, WITNESSES_AFTER(committed[self])))
#define NEEDS_ALL_CLOUDS(mask, admitted_mask) \
    (survivors[self] -> !IS_HALF(mask, WITNESSES_AFTER(committed[self])) : !IS_INFORMED(admitted_mask))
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

#define HAS_CLOUD_QUORUM (IS_INFORMED(ADMITTING(promised[self]) & ~blank) -> \
    ACCEPTS(LEFT) || ACCEPTS(RIGHT) : ACCEPTS(LEFT) && ACCEPTS(RIGHT))
#ifdef WITHOUT_WITNESSED_READS
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED IS_QUORUM(ADMITTING(promised[self]), COUNTED(WITNESSES_AFTER(committed[self])))
#endif

mtype = { IDLE, RECOVERING, READY, REPLICATING, WITNESSING };

/* Disks. */
byte promised[3], accepted[3], committed[3] = GENESIS;
byte witness_promised[4], witness_header[4];
byte blank;  /* The witnesses that have lost their disk, and that no leader has admitted since. */
byte snapshot_node, snapshot_promised, snapshot_accepted, snapshot_committed;

/* A proposer's memory. Its ballot is promised[node]. */
mtype phase[3] = IDLE;
byte named[3], acknowledged[3], admitted[3];
/* The gateways that an override keeps, and the peers that hold the entry where all may be needed. */
byte survivors[3], holders[3];
bool needs_all_clouds[3];

/* History, for the bounds and the assertions. */
byte owner[4], rollback_count, wipe_count, chosen = GENESIS;

hidden byte highest, entry, w;

inline stop_proposer(node) {
    phase[node] = IDLE; named[node] = 0; acknowledged[node] = 0; admitted[node] = 0;
    survivors[node] = 0; holders[node] = 0; needs_all_clouds[node] = false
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
    accepted[node] = (INDEX(ENTRY(accepted[node])) > INDEX(e) -> accepted[node] : 0)
}

inline catch_up(node, source) {
    if
    :: INDEX(committed[source]) > INDEX(committed[node]) ->
        if
        :: phase[node] != RECOVERING -> stop_proposer(node)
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
    accepted[self] = HEADER(promised[self], e); phase[self] = REPLICATING
}

/* Phase 1 at the witnesses: they get the committed entry's header and return any later one. */
inline prepare() {
    promise(self, ballot);
    owner[ballot] = self + 1;
    phase[self] = RECOVERING;
    survivors[self] = kept;
    needs_all_clouds[self] = NEEDS_ALL_CLOUDS(quorum, quorum & ~blank);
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
        :: INDEX(entry) <= INDEX(committed[self]) -> phase[self] = READY; named[self] = 0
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
    holders[self] = (survivors[self] || blank -> holders[self] | 1 << peer : holders[self]);
    phase[self] = WITNESSING
}

inline request_witness(gateway) {
    store_header(gateway, promised[self], ENTRY(accepted[self]));
    acknowledged[self] = acknowledged[self] | 1 << gateway;
    admitted[self] = (WIPES -> admitted[self] | 1 << gateway & ~blank : 0)
}

inline commit() {
    entry = ENTRY(accepted[self]);
    assert(IS_PREFIX(entry, chosen) || IS_PREFIX(chosen, entry));  /* Agreement: the log never forks. */
    chosen = MAX(chosen, entry);
    phase[self] = RECOVERING;
    acknowledged[self] = 0; admitted[self] = 0; holders[self] = 0;
    named[self] = (INDEX(ENTRY(named[self])) > INDEX(entry) -> named[self] : 0);
    set_committed(self, entry)
}

inline restore_disk(old_promised, old_accepted, old_committed) {
    rollback_count++;
    stop_proposer(self);
    promised[self] = old_promised; accepted[self] = old_accepted; committed[self] = old_committed
}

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
#define PEER_STEPS(peer) \
    :: d_step { phase[self] == RECOVERING && !needs_all_clouds[self] && ACCEPTS(peer) -> recover(peer, peer) } \
    :: d_step { (phase[self] == REPLICATING || (holders[self] && !HAS(holders[self], peer))) && ACCEPTS(peer) && \
                INDEX(committed[peer]) <= INDEX(committed[self]) -> replicate(peer) } \
    :: d_step { phase[self] == IDLE && INDEX(committed[peer]) > INDEX(committed[self]) -> catch_up(self, peer) }
#ifdef WITHOUT_ADMISSION_CHECK
#define MAY_ADMIT (phase[self] != IDLE)
#else
#define MAY_ADMIT (IS_SERVING && HAS_CLOUD_QUORUM && IS_CONFIRMED)
#endif
#define WITNESS_STEP(g) \
    :: d_step { MAY_SEND_HEADER && HAS(SLOT_WITNESSES & ~acknowledged[self], g) && ADMITS(g, promised[self]) -> \
                request_witness(g) } \
    :: d_step { HAS(blank, g) && ADMITS(g, promised[self]) && MAY_ADMIT -> \
                store_header(g, promised[self], committed[self]); blank = blank & ~(1 << g) }

active [3] proctype cloud_node() {
    byte self = _pid, ballot, quorum, kept, eligible, counted;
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
        :: if
           :: ASK(0) :: ASK(1) :: ASK(2) :: ASK(3) :: ASK(4) :: ASK(5) :: ASK(6) :: ASK(7)
           :: ASK(8) :: ASK(9) :: ASK(10) :: ASK(11) :: ASK(12) :: ASK(13) :: ASK(14) :: ASK(15)
           fi;
           d_step { prepare() }
        :: else
        fi;
        ballot = 0; quorum = 0; kept = 0; eligible = 0; counted = 0
    }
    :: d_step {
        phase[self] == RECOVERING && needs_all_clouds[self] && ACCEPTS(LEFT) && ACCEPTS(RIGHT) -> recover(LEFT, RIGHT)
    }
    PEER_STEPS(LEFT)
    PEER_STEPS(RIGHT)
    :: d_step { CAN_PROPOSE(0) -> propose(2 * committed[self]) }
    :: d_step { CAN_PROPOSE(1) -> propose(2 * committed[self] + 1) }
    WITNESS_STEP(0)
    WITNESS_STEP(1)
    WITNESS_STEP(2)
    WITNESS_STEP(3)
    :: d_step {
        phase[self] == WITNESSING && IS_QUORUM(acknowledged[self], COUNTED(SLOT_WITNESSES)) &&
        (!NEEDS_ALL_CLOUDS(acknowledged[self], admitted[self]) || COUNT(holders[self]) == 2) -> commit()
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
        SNAPSHOTS && snapshot_node == 0 && promised[self] > 0 ->
        snapshot_node = self + 1; snapshot_promised = promised[self];
        snapshot_accepted = accepted[self]; snapshot_committed = committed[self]
    }
    :: d_step { rollback_count < ROLLBACKS && promised[self] > 0 -> restore_disk(0, 0, GENESIS) }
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
#define WIPE_STEP(g) :: d_step { wipe_count < WIPES && witness_promised[g] > 0 -> \
    wipe_count++; witness_promised[g] = 0; witness_header[g] = 0; blank = blank | KNOWS_OF_LOSS << g }

active proctype gateway_faults() {
    do
    WIPE_STEP(0)
    WIPE_STEP(1)
    WIPE_STEP(2)
    WIPE_STEP(3)
    od
}
