/* The collectives that move blocks between ranks, and change none. */
#include "planner.h"

static size_t bytes_from(const struct planner *p, int rank) { return block_of(p, p->call->receives, rank).bytes; }

int *counterparts(struct planner *p, const int *group, int host) {
    int *members = temporary(p, p->ranks, sizeof(int)), *seen = temporary(p, p->ranks, sizeof(int));
    int *result = temporary(p, p->ranks, sizeof(int)), count = members_of(p, group, host, members);
    EACH (rank) result[rank] = members[seen[group[rank]]++ % count];
    return result;
}

/* Other nodes' blocks take longest, so they go first. But a lent block costs its sender nothing. */
static bool goes_late(const struct planner *p, int to, size_t bytes) {
    return p->node[to] == p->node[p->me] && bytes < (size_t)p->tuning->lent_bytes;
}

void send_blocks(struct planner *p, const bool *is_sent) {
    for (int is_late = 0; is_late <= 1; is_late++)
        for (int turn = 1; turn < p->ranks; turn++) {
            int to = (p->me + turn) % p->ranks;
            size_t bytes = is_sent && is_sent[to] ? 0 : block_of(p, p->call->sends, to).bytes;
            if (bytes && goes_late(p, to, bytes) == is_late) send_to(p, to, input_for(p, to), bytes);
        }
    copy(p, input_for(p, p->me), output_of(p, p->me),
         MIN(bytes_from(p, p->me), (size_t)block_of(p, p->call->sends, p->me).bytes));
}

void receive_blocks(struct planner *p) {
    EACH (from)
        if (from != p->me && bytes_from(p, from)) receive_from(p, from, output_of(p, from), bytes_from(p, from));
}

/* Allgather */

/* Places for all blocks, in an order that keeps each group's together. Returns where they begin. */
static struct spot lay_out_by_groups(struct planner *p, size_t total, struct spot *spots) {
    size_t *offsets = temporary(p, p->ranks, sizeof *offsets);
    for (int level = p->top; level; level--) { /* from the offsets of groups to those of their subgroups */
        const int *group = p->levels[level].group, *below = p->levels[level - 1].group;
        size_t *sizes = temporary(p, p->ranks, sizeof *sizes), *next = offsets;
        offsets = temporary(p, p->ranks, sizeof *offsets);
        EACH (rank) sizes[below[rank]] += bytes_from(p, rank);
        EACH (rank) {
            offsets[rank] = next[group[rank]];
            next[group[rank]] += sizes[rank];
        }
    }
    bool as_in_output = true;
    EACH (rank) as_in_output &= offsets[rank] == output_of(p, rank).at;
    struct spot all = as_in_output ? p->output : scratch(p, total);
    EACH (rank) spots[rank] = after(all, offsets[rank]);
    return all;
}

static void plan_small_allgather(struct planner *p, size_t total) {
    struct spot *spots = temporary(p, p->ranks, sizeof *spots);
    choose_owners(p);
    struct spot all = lay_out_by_groups(p, total, spots);
    copy(p, (struct spot){INPUT}, spots[p->me], bytes_from(p, p->me));
    for (int level = 1; level <= p->top; level++) {
        const int *below = p->levels[level - 1].group, leader = p->levels[level].group[p->me];
        size_t *sizes = temporary(p, p->ranks, sizeof *sizes);
        EACH (rank) sizes[below[rank]] += bytes_from(p, rank);
        if (p->levels[level].swaps) {
            swap_blocks(p, level, sizes, spots);
        } else if (p->me == leader) {
            EACH (from)
                if (from != leader && length_of(passes(p, level, from, leader)))
                    receive_from(p, from, spots[from], sizes[from]);
            wait_for_all(p);
        } else if (below[p->me] == p->me) {
            send_to(p, leader, spots[p->me], sizes[p->me]);
        }
    }
    for (int level = p->top - p->levels[p->top].swaps; level; level--) {
        int leader = p->levels[level].group[p->me];
        EACH (to)
            if (to != p->me && length_of(passes(p, level, to, p->me))) send_to(p, to, all, total);
        if (p->me == leader || !length_of(passes(p, level, p->me, leader))) continue;
        receive_from(p, leader, all, total);
        wait_for_all(p);
    }
    EACH (rank) copy(p, spots[rank], output_of(p, rank), bytes_from(p, rank));
}

/* A block goes to one rank of each site, from there to one of each node, and from there to all. */
static void plan_large_allgather(struct planner *p) {
    int *holder = temporary(p, p->ranks, sizeof *holder); /* of each block, in this rank's group */
    EACH (rank) holder[rank] = rank;
    copy(p, (struct spot){INPUT}, output_of(p, p->me), bytes_from(p, p->me));
    for (int level = p->top; level; level--) {
        const int *group = p->levels[level].group, *below = p->levels[level - 1].group;
        const int *near = counterparts(p, below, p->me);
        EACH (block) {
            if (near[holder[block]] == p->me && holder[block] != p->me)
                receive_from(p, holder[block], output_of(p, block), bytes_from(p, block));
        }
        for (int turn = 1; turn < p->ranks; turn++) {
            int other = (below[p->me] + turn) % p->ranks;
            if (below[other] != other || group[other] != group[p->me]) continue;
            int to = level > 1 ? counterparts(p, below, other)[p->me] : other;
            EACH (block)
                if (holder[block] == p->me) send_to(p, to, output_of(p, block), bytes_from(p, block));
        }
        EACH (block) holder[block] = near[holder[block]];
        wait_for_all(p);
    }
}

void plan_allgather(struct planner *p) {
    size_t total = 0;
    EACH (rank) total += bytes_from(p, rank);
    p->plan.is_large = total >= (size_t)p->tuning->large_allgather_bytes;
    make_levels(p, total);
    if (p->plan.is_large)
        plan_large_allgather(p);
    else
        plan_small_allgather(p, total);
}

/* Gather and scatter. Small blocks of another node travel in one message, between its first rank and the root. */

/* The rank with which the root exchanges the block of `rank`. */
static int bundler_of(const struct planner *p, int rank) {
    return bundles_blocks(p) && p->node[rank] != p->node[p->call->root] ? p->node[rank] : rank;
}

/* Each bundle's size, by bundler. */
static size_t *bundle_sizes(struct planner *p) {
    size_t *sizes = temporary(p, p->ranks, sizeof *sizes);
    EACH (rank) sizes[bundler_of(p, rank)] += p->call->count;
    return sizes;
}

/* At the root: where each rank's block is within its bundle. A bundle of adjacent ranks lies in the caller's buffer. */
static struct spot *bundled_spots(struct planner *p, enum base base, const size_t *sizes) {
    struct spot *spots = temporary(p, p->ranks, sizeof *spots), *next = temporary(p, p->ranks, sizeof *next);
    int *last = temporary(p, p->ranks, sizeof *last);
    EACH (rank) last[bundler_of(p, rank)] = rank;
    EACH (rank) {
        bool are_adjacent = sizes[rank] == (size_t)(last[rank] - rank + 1) * p->call->count;
        if (sizes[rank])
            next[rank] = are_adjacent ? (struct spot){base, rank * p->call->count} : scratch(p, sizes[rank]);
        spots[rank] = next[bundler_of(p, rank)];
        next[bundler_of(p, rank)].at += p->call->count;
    }
    return spots;
}

void plan_gather(struct planner *p) {
    size_t each = p->call->count, *sizes = bundle_sizes(p);
    int root = p->call->root;
    struct spot own = {INPUT};
    p->plan.is_large = p->plan.spares_receiver = true;
    if (p->me == root) {
        struct spot *spots = bundled_spots(p, OUTPUT, sizes);
        EACH (from)
            if (from != root && sizes[from]) receive_from(p, from, spots[from], sizes[from]);
        copy(p, own, spots[root], each);
        wait_for_all(p);
        EACH (rank) copy(p, spots[rank], output_of(p, rank), each);
    } else if (sizes[p->me] > each) {
        struct spot bundle = scratch(p, sizes[p->me]);
        int members = 1;
        copy(p, own, bundle, each);
        EACH (from)
            if (from != p->me && bundler_of(p, from) == p->me)
                receive_from(p, from, after(bundle, members++ * each), each);
        wait_for_all(p);
        send_to(p, root, bundle, sizes[p->me]);
    } else {
        send_to(p, sizes[p->me] ? root : bundler_of(p, p->me), own, each);
    }
}

/* By bundler: the rank of the root's node that sends that bundler's message. The root passes it the bytes first. */
static int *scatterers(struct planner *p, const size_t *sizes) {
    int root = p->call->root, *senders = counterparts(p, p->node, root);
    EACH (to) {
        bool is_near = p->node[to] != p->node[root] && p->site[to] == p->site[root];
        if (!is_near || !sizes[to] || (long)sizes[to] > p->tuning->relayed_bytes)
            senders[to] = root;
        else if (bundles_blocks(p))
            senders[to] = relay_for(p, p->node, root, to);
    }
    return senders;
}

static void scatter_from_root(struct planner *p, const size_t *sizes, const int *senders) {
    struct spot *spots = bundled_spots(p, INPUT, sizes);
    EACH (rank) copy(p, input_for(p, rank), spots[rank], p->call->count);
    EACH (to)
        if (senders[to] != p->me) send_to(p, senders[to], spots[to], sizes[to]);
    for (int is_late = 0; is_late <= 1; is_late++) {
        EACH (to)
            if (to != p->me && sizes[to] && senders[to] == p->me && goes_late(p, to, sizes[to]) == is_late)
                send_to(p, to, spots[to], sizes[to]);
    }
    copy(p, spots[p->me], p->output, p->call->count);
}

void plan_scatter(struct planner *p) {
    size_t each = p->call->count, *sizes = bundle_sizes(p);
    const int *senders = scatterers(p, sizes);
    p->plan.is_large = true;
    if (p->me == p->call->root) return scatter_from_root(p, sizes, senders);
    EACH (to) {
        if (senders[to] != p->me) continue;
        struct spot relayed = scratch(p, sizes[to]);
        receive_from(p, p->call->root, relayed, sizes[to]);
        wait_for_all(p);
        send_to(p, to, relayed, sizes[to]);
    }
    if (sizes[p->me] > each) {
        struct spot bundle = scratch(p, sizes[p->me]);
        int members = 1;
        receive_from(p, senders[p->me], bundle, sizes[p->me]);
        wait_for_all(p);
        EACH (to)
            if (to != p->me && bundler_of(p, to) == p->me) send_to(p, to, after(bundle, members++ * each), each);
        copy(p, bundle, p->output, each);
    } else {
        receive_from(p, sizes[p->me] ? senders[p->me] : bundler_of(p, p->me), p->output, each);
    }
}
