/* Forms the levels of groups, chooses who owns what in each, and moves finished data between them. */
#include "planner.h"

int members_of(const struct planner *p, const int *group, int rank, int *members) {
    int count = 0;
    EACH (other)
        if (group[other] == group[rank]) members[count++] = other;
    return count;
}

int index_in(const int *group, int rank) {
    int index = 0;
    for (int other = group[rank]; other < rank; other++) index += group[other] == group[rank];
    return index;
}

/* Adds `wanted` as a level. Where it would join more than `fan` subgroups, levels in between join them a few at a time.
 */
static void add_levels(struct planner *p, const int *wanted, long fan) {
    for (bool joins = true; joins;) {
        const int *below = p->levels[p->top].group;
        int *group = temporary(p, p->ranks, sizeof *group);
        struct {
            int subgroups, seen, newest;
        } *wholes = temporary(p, p->ranks, sizeof *wholes);
        joins = false;
        EACH (rank) wholes[wanted[rank]].subgroups += below[rank] == rank;
        EACH (rank) {
            __typeof__(wholes) whole = &wholes[wanted[rank]];
            if (below[rank] == rank) {
                int parts = (whole->subgroups + fan - 1) / fan, part_size = (whole->subgroups + parts - 1) / parts;
                if (whole->seen++ % part_size == 0) whole->newest = rank;
            }
            group[rank] = below[rank] == rank ? whole->newest : group[below[rank]];
            joins |= group[rank] != below[rank];
        }
        if (joins) p->levels[++p->top].group = group;
    }
}

void make_levels(struct planner *p, size_t bytes) {
    int *alone = temporary(p, p->ranks, sizeof *alone), *all = temporary(p, p->ranks, sizeof *all);
    EACH (rank) alone[rank] = rank;
    p->levels[0].group = alone;
    long small_fan = bytes < (size_t)p->tuning->medium_bytes ? p->tuning->node_fan : p->tuning->medium_node_fan;
    add_levels(p, p->node, p->plan.is_large ? p->tuning->large_node_fan : small_fan);
    add_levels(p, p->site, p->plan.is_large ? p->ranks : p->tuning->site_fan);
    add_levels(p, all, p->ranks);
}

static bool has_root(const struct planner *p, int level, int rank) {
    return p->levels[level].group[rank] == p->levels[level].group[p->call->root];
}

int leader_of(const struct planner *p, int level, int rank) {
    return has_root(p, level, rank) ? p->call->root : p->levels[level].group[rank];
}

/* Slices the vector among the owners of a group's subgroups, so that each owner keeps a part of the range that it had.
 */
static void slice(struct planner *p, int level, int group, int *owners) {
    const struct range *had = p->levels[level - 1].owns;
    long count = p->call->count, units = (count + SLICE_UNIT - 1) / SLICE_UNIT;
    int found = 0, below = 0;
    EACH (rank) { /* in the order of the middles of their ranges */
        if (p->levels[level].group[rank] != group || !length_of(had[rank])) continue;
        below += p->levels[level - 1].group[rank] == group;
        int at = found++;
        for (; at && had[owners[at - 1]].low + had[owners[at - 1]].high > had[rank].low + had[rank].high; at--)
            owners[at] = owners[at - 1];
        owners[at] = rank;
    }
    long slices = MIN(MIN(found, units), (long)bytes_of(p, count) / p->tuning->slice_bytes);
    if (slices > below) slices -= slices % below; /* so that a slice has one source in each subgroup */
    /* In an allreduce the slices go to the subgroups in turn, which spreads the traffic over the nodes. */
    long turns = p->call->collective == ALLREDUCE ? found / slices : 1;
    for (long i = 0; i < slices; i++)
        p->levels[level].owns[owners[i * found / slices + i % turns]] =
            (struct range){units * i / slices * SLICE_UNIT, MIN(units * (i + 1) / slices * SLICE_UNIT, count)};
}

/* If the owners swap data, no result has to be sent back down, but each owner sends a message to every other. */
static bool top_swaps(const struct planner *p) {
    int subgroups = 0;
    EACH (rank) subgroups += p->levels[p->top - 1].group[rank] == rank;
    if (p->plan.is_large) return p->spans_sites || (p->spans_nodes && subgroups == 2);
    return p->spans_nodes || subgroups <= p->tuning->node_swappers;
}

void choose_owners(struct planner *p) {
    int *room = temporary(p, p->ranks, sizeof *room);
    for (int level = 0; level <= p->top; level++) {
        struct level *here = &p->levels[level];
        here->owns = temporary(p, p->ranks, sizeof *here->owns);
        here->swaps = level && level == p->top && top_swaps(p);
        EACH (rank) {
            if (here->swaps) {
                if (p->call->collective != REDUCE || has_root(p, level - 1, rank))
                    here->owns[rank] = here[-1].owns[rank];
            } else if (!level || !p->plan.is_large) {
                if (leader_of(p, level, rank) == rank) here->owns[rank] = (struct range){0, p->call->count};
            } else if (here->group[rank] == rank) {
                slice(p, level, rank, room);
            }
        }
    }
}

struct range passes(const struct planner *p, int level, int from, int to) {
    const struct level *here = &p->levels[level];
    if (here->group[from] != here->group[to]) return (struct range){0};
    return (struct range){MAX(here[-1].owns[from].low, here->owns[to].low),
                          MIN(here[-1].owns[from].high, here->owns[to].high)};
}

/* Swapping */

int relay_for(struct planner *p, const int *group, int from, int to) {
    if (p->node[from] == p->node[to] || p->site[from] != p->site[to]) return from;
    int earlier = 0;
    for (int rank = 0; rank < group[to]; rank++) earlier += group[rank] == rank && rank != group[from];
    int count = members_of(p, p->node, from, p->members);
    return p->members[(index_in(p->node, from) + count - earlier % count) % count];
}

struct link {
    int other; /* leader */
    int near, far; /* the relays at this end and at that one */
    struct spot arrives_at;
};

/* The links of this rank's leader that this rank has a part in. Returns how many. */
static int find_links(struct planner *p, int level, int leader, struct link *links) {
    const int *below = p->levels[level - 1].group;
    int count = 0;
    for (int turn = 1; turn < p->ranks; turn++) {
        int other = (leader + turn) % p->ranks;
        if (!length_of(p->levels[level - 1].owns[other])) continue;
        int near = relay_for(p, below, leader, other);
        if (p->me == leader || p->me == near)
            links[count++] = (struct link){other, near, relay_for(p, below, other, leader)};
    }
    return count;
}

void swap_blocks(struct planner *p, int level, const size_t *sizes, const struct spot *spots) {
    struct link *links = temporary(p, p->ranks, sizeof *links);
    int leader = leader_of(p, level - 1, p->me), count = find_links(p, level, leader, links);
    struct spot ours = spots[leader];
    if (!count) return;
    if (p->me == leader) {
        bool *has_it = temporary(p, p->ranks, sizeof *has_it);
        has_it[leader] = true;
        for (struct link *link = links; link < links + count; link++) {
            if (!has_it[link->near]) send_to(p, link->near, ours, sizes[leader]);
            has_it[link->near] = true;
        }
    } else {
        ours = scratch(p, sizes[leader]);
        receive_from(p, leader, ours, sizes[leader]);
        wait_for_all(p);
    }
    for (struct link *link = links; link < links + count; link++)
        if (link->near == p->me) send_to(p, link->far, ours, sizes[leader]);
    for (struct link *link = links; link < links + count; link++) {
        link->arrives_at = p->me == leader ? spots[link->other] : scratch(p, sizes[link->other]);
        receive_from(p, link->near == p->me ? link->far : link->near, link->arrives_at, sizes[link->other]);
    }
    wait_for_all(p);
    for (struct link *link = links; p->me != leader && link < links + count; link++)
        send_to(p, leader, link->arrives_at, sizes[link->other]);
}

/* Spreading */

/* The part of the output that travels between these two, where `lower` owns it below the level and `upper` at it. */
static struct range travels(const struct planner *p, int level, int lower, int upper, bool upwards) {
    bool from_root = has_root(p, level - 1, lower);
    if (p->call->collective == REDUCE && !from_root) return (struct range){0};
    /* The root has it all, and its buffer may be read-only. */
    if (p->call->collective == BROADCAST && (from_root != upwards || (upwards && upper == p->call->root)))
        return (struct range){0};
    return passes(p, level, lower, upper);
}

static void spread(struct planner *p, int level, bool upwards) {
    bool receives = false;
    for (int turn = 1; turn < p->ranks; turn++) {
        int from = (p->me + p->ranks - turn) % p->ranks;
        struct range range = upwards ? travels(p, level, from, p->me, true) : travels(p, level, p->me, from, false);
        if (!length_of(range)) continue;
        receive_from(p, from, after(p->output, bytes_of(p, range.low)), bytes_of(p, length_of(range)));
        receives = true;
    }
    for (int turn = 1; turn < p->ranks; turn++) {
        int to = (p->me + turn) % p->ranks;
        struct range range = upwards ? travels(p, level, p->me, to, true) : travels(p, level, to, p->me, false);
        if (length_of(range)) send_to(p, to, after(p->output, bytes_of(p, range.low)), bytes_of(p, length_of(range)));
    }
    if (receives) wait_for_all(p);
}

void come_down(struct planner *p) {
    for (int level = p->top; level; level--)
        if (!p->levels[level].swaps) spread(p, level, false);
}

void plan_broadcast(struct planner *p) {
    p->plan.is_large = !p->call->stays_whole && p->call->count >= large_broadcast_bytes(p->tuning);
    make_levels(p, p->call->has_fixed_shape ? 0 : p->call->count);
    choose_owners(p);
    for (int level = 1; level <= p->top; level++) spread(p, level, true);
    come_down(p);
}
