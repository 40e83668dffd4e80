/*
 * The conditional takeover of a silo's standby.
 *
 * The primary revokes the standby's ticket, and then acknowledges a write that the standby lacks.
 * The standby fences the primary, lists the ledger, and serves unless it has seen the revocation.
 * The property is that the standby never serves without an acknowledged write.
 *
 * Abstractions: stores keep what they have voted for, which store.pml checks, and repair each other
 * at any time. Any number of steps may separate the requests of one operation.
 */

#ifndef SLOTS
#define SLOTS 3
#endif
#ifndef CHECK_TICKET
#define CHECK_TICKET 1 /* 0: the standby lists the ledger only before its fence. */
#endif
#ifndef CONFIRM_REVOCATION
#define CONFIRM_REVOCATION 1 /* 0: the primary reads no fence after its revocation. */
#endif

#define MAJORITY (SLOTS / 2 + 1)
#define PRIMARY 0
#define STANDBY 1
#define CAN_ASK(client, expected) (phases[client] == expected && !(votes[client] & 1 << slot))

mtype = { REVOKING, CONFIRMING, ACKNOWLEDGED, PRECHECKING, FENCING, LISTING, SERVING, PASSIVE };

bool has_revocation[SLOTS], has_fence[SLOTS];
mtype phases[2];
byte votes[2], vote_counts[2];

inline count_vote(client, next) {
    votes[client] = votes[client] | 1 << slot;
    vote_counts[client]++;
    if
    :: vote_counts[client] >= MAJORITY ->
        phases[client] = next;
        votes[client] = 0;
        vote_counts[client] = 0
    :: else
    fi
}

inline vote_unless(is_refused, client, next) {
    if
    :: is_refused -> phases[client] = PASSIVE
    :: else -> count_vote(client, next)
    fi
}

init {
    byte slot, other;
    phases[PRIMARY] = REVOKING;
    phases[STANDBY] = PRECHECKING;
    do
    :: atomic {
        select (slot : 0 .. SLOTS - 1);
        if
        :: CAN_ASK(PRIMARY, REVOKING) ->
            has_revocation[slot] = has_revocation[slot] || !has_fence[slot];
            vote_unless(has_fence[slot], PRIMARY, (CONFIRM_REVOCATION -> CONFIRMING : ACKNOWLEDGED))
        :: CAN_ASK(PRIMARY, CONFIRMING) -> vote_unless(has_fence[slot], PRIMARY, ACKNOWLEDGED)
        :: CAN_ASK(STANDBY, PRECHECKING) -> vote_unless(has_revocation[slot], STANDBY, FENCING)
        :: CAN_ASK(STANDBY, FENCING) -> has_fence[slot] = true; count_vote(STANDBY, LISTING)
        :: CAN_ASK(STANDBY, LISTING) ->
            vote_unless(CHECK_TICKET && has_revocation[slot], STANDBY, SERVING)
        :: true ->
            select (other : 0 .. SLOTS - 1);
            has_revocation[slot] = has_revocation[slot] || has_revocation[other];
            has_fence[slot] = has_fence[slot] || has_fence[other]
        fi;
        assert(phases[PRIMARY] != ACKNOWLEDGED || phases[STANDBY] != SERVING);
        slot = 0;
        other = 0
    }
    od
}
