/*
 * Incarnations: the bootstrap of a log, and restores after the loss of every cloud disk.
 *
 * Ballots are sequential here, because a restore needs the promises of all three cloud nodes, and
 * quorum_log.pml covers concurrent ones. Header h is the h-th that was signed, so h is also its ballot. Each
 * header reaches any subset of its witnesses, and the cloud disks may be lost after any of them. Any
 * certificate that the authority has ever signed may be presented at any time.
 *
 * OLD_AUTHORITY: the authority's count returns to 1 at any time.
 * OVERRIDE: one restore needs only one gateway, and new gateways take the place of the others.
 * WIPES: any gateways lose their disks, and are blank until a running log admits them. Without a quorum of
 * admitted ones, a restore needs every witness.
 * REVOCATIONS: the running cluster sends each entry's revocation list to any gateways, and acknowledges it once a
 * quorum has it. A change of witnesses is such an entry too, and until its acknowledgment nothing is promised.
 * HIDDEN_HEADER: a restore may ignore its highest header as a replaced key's. It still needs that header's
 * witnesses, unless a quorum says that the key was replaced. The gateways in LIARS say so falsely.
 * FORGED_HEADER: a restore also counts a header that a replaced cloud key signed, with any witnesses.
 * REPLACED_KEY: an entry replaces the key of gateway 1, whose old machine may answer a restore in its place.
 * LIST_CONTENT: each entry revokes a key, and a restore takes the list of its highest header.
 */

#ifndef HEADERS
#define HEADERS 4
#endif

#ifndef LIARS
#define LIARS 4
#endif

/* A witness set is one bit, and a list of sets is a mask. The quorums {0, 1} and {3, 4} are disjoint. */
#define FIRST_SET 1   /* gateways 0, 1, 2 */
#define SECOND_SET 2  /* gateways 2, 3, 4 */
#define HAS(mask, bit) ((mask) >> (bit) & 1)
#define MEMBERS(sets) (HAS(sets, 0) * 7 | HAS(sets, 1) * 28)
#define HAS_TWO(mask, first) (HAS(mask, first) + HAS(mask, first + 1) + HAS(mask, first + 2) >= 2)
#define ARE_QUORUMS(mask, sets) ((!HAS(sets, 0) || HAS_TWO(mask, 0)) && (!HAS(sets, 1) || HAS_TWO(mask, 2)))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define FIRST_INDEX(number) (((number) - 1) << 3)
#define RANK(h) (entry_index[h] << 4 | (h))

#if defined(WITHOUT_HEADER_WITNESSES)
#define REQUIRED_SETS next_witnesses[backup]
#elif defined(WITHOUT_NEXT_WITNESSES)
#define REQUIRED_SETS (witnesses[highest] + (witnesses[highest] == 0) * next_witnesses[highest])
#elif defined(WITHOUT_SLOT_WITNESSES)
#define REQUIRED_SETS next_witnesses[highest]
#else
#define REQUIRED_SETS (witnesses[highest] | next_witnesses[highest] | hidden_sets)
#endif

/* The lowest number that the cloud nodes accept. */
#if defined(WITHOUT_WITNESSED_INDEX)
#define MIN_NUMBER ((MAX(entry_index[backup], cloud_index) >> 3) + 2)
#else
#define MIN_NUMBER ((MAX(entry_index[highest], cloud_index) >> 3) + (IS_INDEX_UNUSED -> 1 : 2))
#endif

/* A restore that its running proposer has not committed leaves its index to the next one. */
#ifdef WITHOUT_RUNNING_PROPOSER
#define IS_INDEX_UNUSED (entry_index[highest] > 0 && (entry_index[highest] & 7) == 0)
#else
#define IS_INDEX_UNUSED (is_abandoned && entry_index[highest] <= cloud_index)
#endif

byte entry_index[HEADERS + 2], witnesses[HEADERS + 2];
byte next_witnesses[HEADERS + 2] = FIRST_SET;
byte stored[5];

/* `last` is the latest committed header, and bit h of `committed` is set if a backup may end with h. */
byte count, last, committed = 1, backup, highest, answered, gateway;
bool is_running = true;

/* The authority has signed `issued` last. Bit n of `usable` is set if certificate n names the running boots.
 * `cloud_index` is the highest index on the cloud disks. Incarnation 1 has just started the log. */
byte issued = 1, usable = 2, cloud_index, number;

/* A list is named by its entry's index. `learned` is the latest that a restore has received, and `heard` the
 * highest index of any answer. */
byte listed[5], acknowledged, learned, heard;
byte hidden_sets, blank;
bool has_overridden, is_partial, is_proposed, is_abandoned;

#ifdef REPLACED_KEY
/* Bit h of `naming` is set if header h names the replacement. */
byte naming, old_stored;
bool is_replaced, is_old_machine;
#define ANSWERED_HEADER(g) (g == 1 && is_old_machine -> old_stored : stored[g])
#ifdef WITHOUT_REPLACED_KEY
#define NAMES_REPLACEMENT HAS(naming, backup)
#else
#define NAMES_REPLACEMENT (HAS(naming, backup) || HAS(naming, highest))
#endif
#else
#define ANSWERED_HEADER(g) stored[g]
#endif

#ifdef LIST_CONTENT
/* Bit r of revoked[h] is the key that header r revoked. The bounds are those of `unknown_indexes`. */
byte revoked[HEADERS + 2], unknown_start[HEADERS + 2], unknown_stop[HEADERS + 2];
#ifdef WITHOUT_UNKNOWN_INDEXES
#define LACKS_BACKUP false
#else
#define LACKS_BACKUP (unknown_start[highest] < entry_index[backup] && entry_index[backup] < unknown_stop[highest])
#endif
#endif

inline sign_header(new_index, slot_sets, next_set) {
    count++;
    entry_index[count] = new_index; witnesses[count] = slot_sets; next_witnesses[count] = next_set;
    cloud_index = entry_index[count]; is_abandoned = false
}

/* The latest header continues the state of header `parent`. */
inline inherit_state(parent) {
#ifdef REPLACED_KEY
    naming = naming | HAS(naming, parent) << count;
#endif
#ifdef LIST_CONTENT
    revoked[count] = revoked[parent] | (entry_index[count] > entry_index[parent] && witnesses[count]) << count;
    unknown_start[count] = unknown_start[parent]; unknown_stop[count] = unknown_stop[parent];
#endif
    skip
}

inline send_header(sets) {
    answered = 0;
    for (gateway : 0 .. 4) {
        if
        :: HAS(MEMBERS(sets), gateway) ->
            answered = answered | 1 << gateway;
            stored[gateway] = (RANK(count) > RANK(stored[gateway]) -> count : stored[gateway])
        :: skip
        fi
    }
}

inline run_phase_2() {
    send_header(witnesses[count]);
    is_running = ARE_QUORUMS(answered, witnesses[count]);
    if
    :: is_running ->
        assert(entry_index[count] > entry_index[last]);  /* Agreement: no index is committed twice. */
#ifdef REVOCATIONS
        acknowledged = (witnesses[count] == next_witnesses[count] -> acknowledged : 0);
#endif
        last = count; committed = committed | 1 << count;
#ifndef AGREEMENT_ONLY
        for (gateway : 0 .. 4) {
            highest = RANK(stored[gateway]) > RANK(last);
            assert(highest == 0)  /* Availability: no abandoned header makes the next leader wait. */
        }
#endif
    :: else
    fi;
    answered = 0
}

inline lose_cloud_disks() {
    is_running = false; cloud_index = 0; is_abandoned = false;
#ifndef WITHOUT_BOOT_IDS
    usable = 0
#endif
}

/* The operator presents any earlier certificate. If the cloud nodes refuse it, the authority signs the next. */
inline select_incarnation() {
    select(number : 1 .. HEADERS + 1);
    if
    :: HAS(usable, number) && number >= MIN_NUMBER
    :: else ->
        number = MAX(MIN_NUMBER, issued + 1); usable = usable | 1 << number;
#ifndef WITHOUT_AUTHORITY_COUNT
        issued = number
#endif
    fi
}

active proctype cloud() {
    do
    :: atomic {
        count < HEADERS && is_running ->
        if
        :: sign_header(entry_index[last] + 1, next_witnesses[last], FIRST_SET)
        :: sign_header(entry_index[last] + 1, next_witnesses[last], SECOND_SET)
        fi;
        inherit_state(last);
        run_phase_2()
    }
    /* Phase 1 of a new leader sends the header of the committed entry. */
    :: atomic {
        count < HEADERS && is_running ->
        sign_header(entry_index[last], 0, next_witnesses[last]);
        inherit_state(last);
        send_header(next_witnesses[last]);
        answered = 0
    }
    :: atomic { count < HEADERS -> lose_cloud_disks() }
#ifdef OLD_AUTHORITY
    :: issued = 1
#endif
#ifdef REPLACED_KEY
    :: atomic {
        count < HEADERS && is_running && !is_replaced && next_witnesses[last] == FIRST_SET ->
        sign_header(entry_index[last] + 1, FIRST_SET, FIRST_SET);
        naming = naming | 1 << count;
        run_phase_2();
        if
        :: is_running -> is_replaced = true; old_stored = stored[1]; stored[1] = last
        :: else
        fi
    }
#endif
#ifdef REVOCATIONS
    :: atomic {
        is_running ->
        for (gateway : 0 .. 4) {
            if
            :: HAS(MEMBERS(next_witnesses[last]), gateway) ->
                answered = answered | 1 << gateway; listed[gateway] = entry_index[last]
            :: skip
            fi
        }
#ifdef WITHOUT_LIST_QUORUM
        acknowledged = entry_index[last];
#else
        acknowledged = (ARE_QUORUMS(answered, next_witnesses[last]) -> entry_index[last] : acknowledged);
#endif
        answered = 0
    }
#endif
#ifdef OVERRIDE
    :: atomic {
        count < HEADERS && !is_running && !has_overridden ->
        has_overridden = true;
        select(gateway : 0 .. 4);
        highest = stored[gateway];
        select_incarnation();
        sign_header(FIRST_INDEX(number), FIRST_SET, FIRST_SET);
        assert(entry_index[count] > entry_index[last]);
        last = count; committed = committed | 1 << count; is_running = true; highest = 0; number = 0;
        for (gateway : 0 .. 4) {
            stored[gateway] = count
        }
    }
#endif
#ifdef WIPES
    :: atomic {
        count < HEADERS ->
        select(gateway : 0 .. 4);
        stored[gateway] = 0; blank = blank | 1 << gateway; gateway = 5
    }
    :: atomic {
        count < HEADERS && is_running && blank ->
        select(gateway : 0 .. 4);
        if
        :: HAS(blank & MEMBERS(next_witnesses[last]), gateway) -> stored[gateway] = last; blank = blank ^ 1 << gateway
        :: else
        fi;
        gateway = 5
    }
    /* Empty cloud nodes and blank gateways commit entry 1, but only under certificate 1. */
    :: atomic {
#ifndef WITHOUT_BOOTSTRAP
        HAS(usable, 1) &&
#endif
        count < HEADERS && !is_running && cloud_index == 0 && ARE_QUORUMS(blank, FIRST_SET) ->
        sign_header(1, FIRST_SET, FIRST_SET);
        run_phase_2()
    }
#endif
    :: atomic {
        count < HEADERS && !is_running ->
        select(backup : 0 .. last);
        highest = backup;
#ifdef REPLACED_KEY
        if
        :: is_replaced -> is_old_machine = true
        :: skip
        fi;
#endif
        for (gateway : 0 .. 4) {
            if
            :: answered = answered | 1 << gateway;
               highest = (RANK(ANSWERED_HEADER(gateway)) > RANK(highest) -> ANSWERED_HEADER(gateway) : highest);
               learned = MAX(listed[gateway], learned)
            :: skip
            fi
        }
        heard = entry_index[highest];
#ifdef REPLACED_KEY
        answered = (is_old_machine && NAMES_REPLACEMENT -> answered & ~2 : answered);
        is_old_machine = false;
#endif
#ifdef HIDDEN_HEADER
        if
        :: !has_overridden && HAS(committed, backup) && ARE_QUORUMS(answered, REQUIRED_SETS) ->
            has_overridden = true;
#ifndef WITHOUT_HIDDEN_WITNESSES
            hidden_sets = (ARE_QUORUMS(answered & LIARS, REQUIRED_SETS) -> 0 : REQUIRED_SETS);
#endif
            select(gateway : 0 .. 4);
            highest = stored[gateway]
        :: skip
        fi;
#endif
#ifdef FORGED_HEADER
        highest = HEADERS + 1; entry_index[highest] = entry_index[backup] + 1;
        next_witnesses[highest] = SECOND_SET;
#endif
#ifndef WITHOUT_BLANK_CHECK
        is_partial = !ARE_QUORUMS(answered & ~blank, REQUIRED_SETS);
#endif
        if
        :: HAS(committed, backup) && ARE_QUORUMS(answered, REQUIRED_SETS) &&
                (!is_partial || (MEMBERS(REQUIRED_SETS) & ~answered) == 0) ->
            assert(heard >= entry_index[last] || is_partial);  /* Freshness: a full quorum has seen the last entry. */
            assert(learned >= acknowledged);  /* No acknowledged revocation is lost. */
            learned = 0;
            select_incarnation();
            sign_header(FIRST_INDEX(number), REQUIRED_SETS, next_witnesses[backup]);
            gateway = (entry_index[highest] > entry_index[backup] -> highest : backup);
            inherit_state(gateway);
#ifdef LIST_CONTENT
            revoked[count] = revoked[count] | (LACKS_BACKUP -> revoked[backup] : 0);
            unknown_start[count] = (is_partial -> entry_index[backup] : unknown_start[count]);
            unknown_stop[count] = (is_partial -> entry_index[count] : unknown_stop[count]);
            learned = revoked[backup] & ~revoked[count];
            assert(learned == 0);  /* No revocation of the backup is undone. */
#endif
#ifdef WITHOUT_INHERITED_SETS
            witnesses[count] = (witnesses[highest] + (witnesses[highest] == 0) * next_witnesses[highest]);
#endif
            is_proposed = true
        :: else
        fi;
        backup = 0; highest = 0; learned = 0; heard = 0; hidden_sets = 0; answered = 0; number = 0;
        is_partial = false; gateway = 5
    }
    /* Many sets of answers give the same header. Spin stores this state, and so explores its phase 2 once. */
    atomic {
        if
        :: is_proposed -> is_proposed = false; run_phase_2(); highest = 0; is_abandoned = !is_running
        :: else
        fi
    }
    od
}
