/* An alltoall between nodes sends fewer messages, the smaller its blocks are. */
#include "planner.h"

/* Small blocks */

/* Each rank gives its blocks to the members of its node that are their receivers' counterparts. Returns what this rank
 * then has: a row from each member, with a block for each rank whose counterpart it is. */
static struct spot sort_within_node(struct planner *p, const int *counterpart, const int *load) {
    size_t each = p->call->count, row_bytes = load[p->me] * each;
    int *members = temporary(p, p->ranks, sizeof *members);
    int local = members_of(p, p->node, p->me, members), index = index_in(p->node, p->me);
    struct spot table = scratch(p, local * row_bytes);
    for (int i = 0; i < local; i++)
        if (i != index) receive_from(p, members[i], after(table, i * row_bytes), row_bytes);
    for (int turn = 1; turn <= local; turn++) {
        int to = members[(index + turn) % local], packed_blocks = 0;
        struct spot packed = to == p->me ? after(table, index * row_bytes) : scratch(p, load[to] * each);
        EACH (rank)
            if (counterpart[rank] == to) copy(p, input_for(p, rank), after(packed, packed_blocks++ * each), each);
        if (to != p->me) send_to(p, to, packed, packed_blocks * each);
    }
    wait_for_all(p);
    return table;
}

/* Each rank then gets one message from each other node. */
static void plan_alltoall_by_nodes(struct planner *p) {
    size_t each = p->call->count;
    int *counterpart = counterparts(p, p->node, p->me), *load = temporary(p, p->ranks, sizeof *load);
    int *members = temporary(p, p->ranks, sizeof *members);
    int local = members_of(p, p->node, p->me, members), index = index_in(p->node, p->me), column = 0;
    EACH (rank) load[counterpart[rank]]++;
    struct spot table = sort_within_node(p, counterpart, load);
    struct spot *next = temporary(p, p->ranks, sizeof *next); /* by node: where its next member's block is */
    EACH (node) {
        if (p->node[node] != node || node == p->node[p->me]) continue;
        int count = members_of(p, p->node, node, members);
        bool are_adjacent = members[count - 1] - node == count - 1;
        next[node] = are_adjacent ? output_of(p, node) : scratch(p, count * each);
        receive_from(p, members[index % count], next[node], count * each);
    }
    EACH (to) {
        if (counterpart[to] != p->me) continue;
        struct spot packed = scratch(p, local * each);
        for (int i = 0; i < local; i++)
            copy(p, after(table, (i * load[p->me] + column) * each), after(packed, i * each), each);
        if (to == p->me)
            next[p->node[to]] = packed;
        else
            send_to(p, to, packed, local * each);
        column++;
    }
    wait_for_all(p);
    EACH (from) {
        copy(p, next[p->node[from]], output_of(p, from), each);
        next[p->node[from]].at += each;
    }
}

/* Tiny blocks. Each node sends one message to each other node, through one of its ranks: the relay. */

struct other_node {
    int first, ranks, relay; /* `relay` is the rank of this node that talks to that node */
    size_t row_bytes; /* a block for each of its ranks, or from each */
    struct spot table; /* at the relay: a row for each rank of this node */
    struct spot own_row;
};

struct pairing {
    struct other_node *others;
    int other_count;
    int *members, local, index; /* of this rank's node */
};

static struct pairing pairing_of(struct planner *p) {
    struct pairing pairing = {temporary(p, p->ranks, sizeof *pairing.others), 0, temporary(p, p->ranks, sizeof(int))};
    pairing.local = members_of(p, p->node, p->me, pairing.members);
    pairing.index = index_in(p->node, p->me);
    EACH (node) {
        if (p->node[node] != node || node == p->node[p->me]) continue;
        int ranks = members_of(p, p->node, node, p->members), relay = relay_for(p, p->node, p->node[p->me], node);
        pairing.others[pairing.other_count++] = (struct other_node){node, ranks, relay, ranks * p->call->count};
    }
    return pairing;
}

#define EACH_OTHER(other) \
    for (struct other_node *other = pairing->others; other < pairing->others + pairing->other_count; other++)

static void make_table(struct planner *p, const struct pairing *pairing, struct other_node *other) {
    bool is_relay = other->relay == p->me;
    other->table = scratch(p, (is_relay ? pairing->local : 1) * other->row_bytes);
    other->own_row = after(other->table, is_relay ? pairing->index * other->row_bytes : 0);
}

/* Between the relay's table and the other ranks' own rows. */
static void pass_rows(struct planner *p, const struct pairing *pairing, const struct other_node *other, bool to_relay) {
    if (other->relay != p->me) (to_relay ? send_to : receive_from)(p, other->relay, other->own_row, other->row_bytes);
    for (int i = 0; other->relay == p->me && i < pairing->local; i++) {
        struct spot row = after(other->table, i * other->row_bytes);
        if (i != pairing->index) (to_relay ? receive_from : send_to)(p, pairing->members[i], row, other->row_bytes);
    }
}

/* The table is sent transposed, so that it arrives with a row for each receiver. */
static void swap_tables(struct planner *p, const struct pairing *pairing, struct other_node *other) {
    size_t each = p->call->count;
    int local = pairing->local, blocks = local * other->ranks;
    int partner = relay_for(p, p->node, other->first, p->node[p->me]);
    struct spot sent = scratch(p, blocks * each);
    for (int at = 0; at < blocks; at++)
        copy(p, after(other->table, (at % local * other->ranks + at / local) * each), after(sent, at * each), each);
    send_to(p, partner, sent, blocks * each);
    make_table(p, pairing, other);
    receive_from(p, partner, other->table, blocks * each);
}

static void plan_alltoall_by_node_pairs(struct planner *p, const struct pairing *pairing) {
    size_t each = p->call->count;
    EACH_OTHER(other) {
        make_table(p, pairing, other);
        members_of(p, p->node, other->first, p->members);
        for (int i = 0; i < other->ranks; i++)
            copy(p, input_for(p, p->members[i]), after(other->own_row, i * each), each);
        pass_rows(p, pairing, other, true);
    }
    wait_for_all(p);
    EACH_OTHER(other)
    if (other->relay == p->me) swap_tables(p, pairing, other);
    EACH (rank) {
        if (rank == p->me || p->node[rank] != p->node[p->me]) continue;
        send_to(p, rank, input_for(p, rank), each);
        receive_from(p, rank, output_of(p, rank), each);
    }
    copy(p, input_for(p, p->me), output_of(p, p->me), each);
    wait_for_all(p);
    EACH_OTHER(other) pass_rows(p, pairing, other, false);
    wait_for_all(p);
    EACH_OTHER(other) {
        members_of(p, p->node, other->first, p->members);
        for (int i = 0; i < other->ranks; i++)
            copy(p, after(other->own_row, i * each), output_of(p, p->members[i]), each);
    }
}

void plan_alltoall(struct planner *p) {
    if (p->spans_nodes && p->fullest_node * p->fullest_node * p->call->count <= p->tuning->node_pair_bytes) {
        struct pairing pairing = pairing_of(p);
        plan_alltoall_by_node_pairs(p, &pairing);
    } else if (bundles_blocks(p)) {
        plan_alltoall_by_nodes(p);
    } else {
        p->plan.is_large = true;
        send_blocks(p, NULL);
        receive_blocks(p);
    }
}
