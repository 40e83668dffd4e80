/*
 * Recovery and fencing of the replicated store.
 *
 * A silo boot (WRITER) appends one ledger entry while its successor (READER) fences and reads.
 * Stores crash, lose their disks and are cloned. A spare is a new disk or, if the replaced process
 * still runs, a clone. Two properties are checked:
 *
 *   is_durable   An acknowledged entry, and a completed fence, are held by the latest voting
 *                incarnations of a majority of slots.
 *   is_replayed  If the append and the read both succeed, the read contains the entry.
 *
 * Abstractions: a request and its reply are one step, and any number of steps may separate the
 * requests of one operation. A per-slot counter numbers the incarnations. The simulation covers
 * delayed replies, the choice of incarnations, paging and checkpoints.
 */

#ifndef SLOTS
#define SLOTS 3
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
#ifndef USE_VECTORS
#define USE_VECTORS 1 /* 0: clients count the votes of superseded incarnations. */
#endif
#ifndef CHECK_FENCES
#define CHECK_FENCES 1 /* 0: stores acknowledge appends of a fenced boot. */
#endif
#ifndef COPY_FENCES
#define COPY_FENCES 1 /* 0: recovery copies only records. */
#endif
#ifndef DISCARD_ALL
#define DISCARD_ALL 1 /* 0: a new incarnation discards only its own slot's coverage. */
#endif
#ifndef LOSE_MAJORITY
#define LOSE_MAJORITY 0 /* 1: any number of slots start on new disks, and none is cloned. */
#endif
#ifndef NEED_CONSENT
#define NEED_CONSENT 1 /* 0: a majority of new disks votes without the members' consent. */
#endif
#ifndef USE_READER
#define USE_READER 1 /* 0: check only the entry's durability, in far fewer states. */
#endif

#define MAJORITY (SLOTS / 2 + 1)
#define CLONE SLOTS /* The index of the second process of slot 0. */
#define SLOT_OF(process) (process % SLOTS)
#define WRITER 0
#define READER 1

typedef Store {
    bool is_running, is_operational, has_entry, has_fence;
    byte vector[SLOTS];
    bool is_covered[SLOTS], was_operational[SLOTS], was_new[SLOTS];
}
typedef Client {
    bool is_complete;
    byte vector[SLOTS];
    bool has_vote[SLOTS];
}
/* History variables: the greatest incarnation of a slot that has voted, and what it held. */
typedef Voter {
    byte incarnation;
    bool has_entry, has_fence;
}

Store stores[SLOTS + 1];
Client clients[2];
Voter voters[SLOTS];
bool is_damaged[SLOTS];
bool has_read_entry;
byte fault_count;
hidden byte slot, total, other_total, new_total, is_changed, is_durable, is_replayed, lower;
hidden byte sort_pass, spare;
hidden int keys[SLOTS], spare_key;

inline discard_coverage(p) {
    for (slot : 0 .. SLOTS - 1) {
        stores[p].is_covered[slot] = false;
        stores[p].was_operational[slot] = false;
        stores[p].was_new[slot] = false
    }
}

/* Coverage counts only under the vector with which it was requested. */
inline merge_vector(p, q) {
    is_changed = false;
    for (slot : 0 .. SLOTS - 1) {
        if
        :: stores[q].vector[slot] > stores[p].vector[slot] ->
            stores[p].vector[slot] = stores[q].vector[slot];
            is_changed = true;
            stores[p].is_covered[slot] = false;
            stores[p].was_operational[slot] = false;
            stores[p].is_running = stores[p].is_running && slot != SLOT_OF(p)
        :: else
        fi
    }
    if
    :: is_changed && DISCARD_ALL -> discard_coverage(p)
    :: else
    fi
}

inline boot_store(p, loses_disk) {
    fault_count++;
    total = stores[p].vector[SLOT_OF(p)];
    if
    :: SLOT_OF(p) == 0 && stores[CLONE - p].vector[0] > total -> total = stores[CLONE - p].vector[0]
    :: else
    fi;
    if
    :: loses_disk ->
        is_damaged[SLOT_OF(p)] = true;
        stores[p].has_entry = false;
        stores[p].has_fence = false;
        for (slot : 0 .. SLOTS - 1) { stores[p].vector[slot] = 0 }
    :: else
    fi;
    stores[p].vector[SLOT_OF(p)] = total + 1;
    stores[p].is_running = true;
    stores[p].is_operational = false;
    discard_coverage(p)
}

inline boot_with_empty_disk(p) {
    total = 0;
    for (slot : 0 .. SLOTS - 1) { total = total + (is_damaged[slot] || slot == SLOT_OF(p)) }
    if
    :: (LOSE_MAJORITY -> p != CLONE : 2 * total < SLOTS) -> boot_store(p, true)
    :: else
    fi
}

inline complete_recovery(p) {
    total = 0;
    other_total = 0;
    new_total = LOSE_MAJORITY && is_damaged[SLOT_OF(p)];
    for (slot : 0 .. SLOTS - 1) {
        new_total = new_total + stores[p].was_new[slot];
        total = total + stores[p].is_covered[slot];
        other_total = other_total + stores[p].was_operational[slot]
    }
    if
    :: (total == SLOTS - 1 || other_total >= MAJORITY) && !(NEED_CONSENT && new_total >= MAJORITY) ->
        stores[p].is_operational = true;
        is_damaged[SLOT_OF(p)] = SLOT_OF(p) == 0 && stores[CLONE].vector[0] > 0;
        discard_coverage(p)
    :: else
    fi
}

/* Store p copies from store q, for recovery or for background repair. */
inline synchronize_stores(p, q) {
    merge_vector(q, p);
    if
    :: stores[q].is_running ->
        merge_vector(p, q);
        stores[p].has_entry = stores[p].has_entry || (stores[q].has_entry && !is_changed);
        stores[p].has_fence = stores[p].has_fence || (stores[q].has_fence && COPY_FENCES);
        if
        :: !is_changed && !stores[p].is_operational ->
            stores[p].is_covered[SLOT_OF(q)] = true;
            stores[p].was_operational[SLOT_OF(q)] = stores[q].is_operational;
            stores[p].was_new[SLOT_OF(q)] = LOSE_MAJORITY && is_damaged[SLOT_OF(q)];
            complete_recovery(p)
        :: else
        fi
    :: else
    fi
}

inline count_vote(c, p) {
    for (slot : 0 .. SLOTS - 1) {
        if
        :: USE_VECTORS && stores[p].vector[slot] > clients[c].vector[slot] ->
            clients[c].vector[slot] = stores[p].vector[slot];
            clients[c].has_vote[slot] = false
        :: else
        fi
    }
    if
    :: stores[p].vector[SLOT_OF(p)] >= clients[c].vector[SLOT_OF(p)] ->
        clients[c].has_vote[SLOT_OF(p)] = true
    :: else
    fi;
    total = 0;
    for (slot : 0 .. SLOTS - 1) { total = total + clients[c].has_vote[slot] }
    if
    :: total >= MAJORITY ->
        clients[c].is_complete = true;
        for (slot : 0 .. SLOTS - 1) {
            clients[c].vector[slot] = 0;
            clients[c].has_vote[slot] = false
        }
    :: else
    fi
}

#define CAN_VOTE(p) (stores[p].is_running && stores[p].is_operational)

inline check_properties(p) {
    if
    :: CAN_VOTE(p) && stores[p].vector[SLOT_OF(p)] >= voters[SLOT_OF(p)].incarnation ->
        voters[SLOT_OF(p)].incarnation = stores[p].vector[SLOT_OF(p)];
        voters[SLOT_OF(p)].has_entry = stores[p].has_entry;
        voters[SLOT_OF(p)].has_fence = stores[p].has_fence
    :: else
    fi;
    total = 0;
    other_total = 0;
    for (slot : 0 .. SLOTS - 1) {
        total = total + voters[slot].has_entry;
        other_total = other_total + voters[slot].has_fence
    }
    is_durable = (!clients[WRITER].is_complete || total >= MAJORITY) &&
        (!clients[READER].is_complete || other_total >= MAJORITY);
    is_replayed = !clients[WRITER].is_complete || !clients[READER].is_complete || has_read_entry;
    assert(is_durable);
    assert(is_replayed)
}

#define SWAP(a, b) spare = a; a = b; b = spare
#define SWAP_ITEMS(array) SWAP(array[lower], array[lower + 1])
#define SWAP_FIELDS(array, field) SWAP(array[lower].field, array[lower + 1].field)

/* Exchange the slots `lower` and `lower + 1` throughout the state. */
inline swap_slots() {
    for (slot : 0 .. SLOTS) {
        SWAP_ITEMS(stores[slot].vector);
        SWAP_ITEMS(stores[slot].is_covered);
        SWAP_ITEMS(stores[slot].was_new);
        SWAP_ITEMS(stores[slot].was_operational)
    }
    for (slot : WRITER .. READER) {
        SWAP_ITEMS(clients[slot].vector);
        SWAP_ITEMS(clients[slot].has_vote)
    }
    for (slot : 0 .. SLOTS - 1) {
        SWAP_FIELDS(stores, vector[slot]);
        SWAP_FIELDS(stores, is_covered[slot]);
        SWAP_FIELDS(stores, was_new[slot]);
        SWAP_FIELDS(stores, was_operational[slot])
    }
    SWAP_FIELDS(stores, is_running);
    SWAP_FIELDS(stores, is_operational);
    SWAP_FIELDS(stores, has_entry);
    SWAP_FIELDS(stores, has_fence);
    SWAP_FIELDS(voters, incarnation);
    SWAP_FIELDS(voters, has_entry);
    SWAP_FIELDS(voters, has_fence);
    SWAP_ITEMS(is_damaged)
}

/* Symmetry reduction. Slots other than 0 are interchangeable, so any sort key is sound. */
inline sort_slots() {
    for (lower : 1 .. SLOTS - 1) {
        keys[lower] = stores[lower].has_entry + 2 * stores[lower].has_fence +
            4 * clients[WRITER].has_vote[lower] + 8 * clients[READER].has_vote[lower] +
            16 * stores[lower].is_operational + 32 * stores[lower].vector[0];
        for (slot : 0 .. SLOTS) {
            keys[lower] = keys[lower] + 128 * stores[lower].vector[SLOT_OF(slot)] +
                1024 * (1 + 2 * (slot == 0) + 8 * (slot == CLONE)) *
                (stores[slot].is_covered[lower] + stores[slot].was_operational[lower]) +
                65536 * stores[slot].vector[lower]
        }
    }
    for (sort_pass : 2 .. SLOTS - 1) {
        for (lower : 1 .. SLOTS - sort_pass) {
            if
            :: keys[lower] < keys[lower + 1] ->
                spare_key = keys[lower];
                keys[lower] = keys[lower + 1];
                keys[lower + 1] = spare_key;
                swap_slots()
            :: else
            fi
        }
    }
}

init {
    byte first, second;
    d_step {
        for (slot : 0 .. SLOTS - 1) {
            stores[slot].is_running = true;
            stores[slot].is_operational = true
        }
        skip
    }
    do
    :: atomic {
        select (first : 0 .. SLOTS);
        if
        :: CAN_VOTE(first) && !clients[WRITER].is_complete &&
            !(CHECK_FENCES && stores[first].has_fence) ->
            d_step { stores[first].has_entry = true; count_vote(WRITER, first); skip }
        :: USE_READER && CAN_VOTE(first) && !clients[READER].is_complete ->
            d_step {
                stores[first].has_fence = true;
                has_read_entry = has_read_entry || stores[first].has_entry;
                count_vote(READER, first);
                skip
            }
        :: fault_count < FAULTS && first != CLONE -> d_step { boot_store(first, false); skip }
        :: fault_count < FAULTS -> d_step { boot_with_empty_disk(first); skip }
        :: true ->
            select (second : 0 .. SLOTS);
            if
            :: stores[first].is_running && stores[second].is_running &&
                SLOT_OF(first) != SLOT_OF(second) ->
                d_step { synchronize_stores(first, second); skip }
            :: else
            fi
        fi;
        skip;
        d_step { check_properties(first); sort_slots(); first = 0; second = 0 }
    }
    od
}
