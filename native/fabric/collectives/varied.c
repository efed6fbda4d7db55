/* Alltoallv, gatherv and scatterv, in which only the two ends of a block know its size. As in the libraries, a rank
 * waits only for those that it trades with. So these calls have no trees, and only the relays of transport/relays.c. */
#include "planner.h"

/* A small block for another node of the site goes through its receiver's counterpart on the sender's node. */
static void hand_to_relays(struct planner *p, bool *is_sent) {
    const struct call *call = p->call;
    const int *relay = counterparts(p, p->node, p->me);
    bool expects_blocks = false, awaits_its_receivers = true;
    EACH (to) {
        if (p->node[to] == p->node[p->me] || p->site[to] != p->site[p->me]) continue;
        bool is_small = call->sends[to].bytes && call->sends[to].bytes <= p->bundled_bytes;
        is_sent[to] = is_small && relay[to] != p->me;
        expects_blocks |= is_small && relay[to] == p->me;
        awaits_its_receivers &= call->collective != ALLTOALLV || relay[to] != p->me || call->receives[to].bytes;
    }
    bool is_beside_root = p->node[call->root] == p->node[p->me] && call->root != p->me;
    p->plan.is_relay = call->collective == SCATTERV ? is_beside_root : expects_blocks && awaits_its_receivers;
    add_step(p, MEET, p->me, p->output, p->output, 0)->ordinal = HAS_ENTERED;
    EACH (turn) {
        int to = (p->me + turn) % p->ranks;
        is_sent[to] &= awaits_its_receivers; /* or the call is sparse, and has few relays */
        if (is_sent[to]) send_to(p, to, input_for(p, to), call->sends[to].bytes)->relay = relay[to];
    }
    EACH (turn) {
        int other = (p->me + turn) % p->ranks;
        if (other == p->me || (p->plan.is_relay && expects_blocks && p->node[other] == p->node[p->me]))
            add_step(p, MEET, other, p->output, p->output, 0)->ordinal = HAS_HANDED_OVER;
    }
}

void plan_varied(struct planner *p) {
    p->plan.is_large = true;
    p->plan.spares_receiver = p->call->collective == GATHERV;
    bool *is_sent = temporary(p, p->ranks, sizeof *is_sent);
    if (p->call->may_relay && p->spans_nodes && p->tuning->relayed_bytes) hand_to_relays(p, is_sent);
    send_blocks(p, is_sent);
    receive_blocks(p);
}
