/* Collects a plan's steps. */
#include "planner.h"
#include <string.h>

enum { FIRST_STEPS = 16, SCRATCH_ALIGNMENT = 64, MOST_POOLED_RANKS = 512 };
struct temporary {
    struct temporary *next;
    size_t bytes;
};

/* The pool would keep nearly 1 KB for each rank. That is worth it only for plans that are made anew at every call. */
static bool uses_pool(const struct planner *p) {
    return p->ranks <= MOST_POOLED_RANKS || is_varied(p->call->collective);
}

void *temporary(struct planner *p, size_t count, size_t each) {
    size_t bytes = sizeof(struct temporary) + count * each;
    struct temporary *block = uses_pool(p) ? memset(pool_alloc(bytes), 0, bytes) : fresh_pages(bytes);
    *block = (struct temporary){p->temporaries, bytes};
    p->temporaries = block;
    return block + 1;
}

struct spot scratch(struct planner *p, size_t bytes) {
    struct spot spot = {SCRATCH, p->plan.scratch_bytes};
    p->plan.scratch_bytes += (bytes + SCRATCH_ALIGNMENT - 1) & -SCRATCH_ALIGNMENT;
    return spot;
}

void plan_free(struct plan *plan) {
    if (plan->room) pool_free(plan->steps, plan->room * sizeof *plan->steps);
}

struct step *add_step(struct planner *p, int verb, int rank, struct spot from, struct spot to, size_t bytes) {
    struct plan *plan = &p->plan;
    if (plan->count == plan->room) {
        int room = MAX(2 * plan->room, FIRST_STEPS);
        struct step *steps = pool_alloc(room * sizeof *steps);
        if (plan->count) memcpy(steps, plan->steps, plan->count * sizeof *steps);
        plan_free(plan);
        plan->steps = steps;
        plan->room = room;
    }
    plan->steps[plan->count] = (struct step){verb, rank, p->me, 0, from, to, bytes, NO_MODE, NO_MODE};
    return &plan->steps[plan->count++];
}

struct step *send_to(struct planner *p, int rank, struct spot from, size_t bytes) {
    return add_step(p, SEND, rank, from, from, bytes);
}

struct step *receive_from(struct planner *p, int rank, struct spot to, size_t bytes) {
    return add_step(p, RECEIVE, rank, to, to, bytes);
}

void copy(struct planner *p, struct spot from, struct spot to, size_t bytes) {
    if (!bytes || (from.base == to.base && from.at == to.at)) return;
    struct step *last = p->plan.count ? &p->plan.steps[p->plan.count - 1] : NULL;
    bool continues = last && last->verb == COPY && last->from.base == from.base && last->to.base == to.base &&
                     last->from.at + last->bytes == from.at && last->to.at + last->bytes == to.at;
    if (continues)
        last->bytes += bytes;
    else
        add_step(p, COPY, 0, from, to, bytes);
}

void wait_for_all(struct planner *p) {
    for (int at = p->plan.count - 1; at >= 0 && p->plan.steps[at].verb != WAIT; at--) {
        if (p->plan.steps[at].verb != SEND && p->plan.steps[at].verb != RECEIVE) continue;
        add_step(p, WAIT, 0, p->output, p->output, 0);
        return;
    }
}

static void number_messages(struct planner *p) {
    int(*counts)[2] = temporary(p, p->ranks, sizeof *counts);
    for (struct step *step = p->plan.steps; step < p->plan.steps + p->plan.count; step++)
        if (step->verb == SEND || step->verb == RECEIVE) step->ordinal = counts[step->rank][step->verb == SEND]++;
}

static void survey(struct planner *p) {
    int *node_sizes = temporary(p, p->ranks, sizeof *node_sizes);
    EACH (rank) {
        p->spans_nodes |= p->node[rank] != 0;
        p->spans_sites |= p->site[rank] != 0;
        node_sizes[p->node[rank]]++;
        p->fullest_node = MAX(p->fullest_node, node_sizes[p->node[rank]]);
    }
    p->bundled_bytes = MIN(p->tuning->bundled_block_bytes, p->tuning->bundle_bytes / p->fullest_node);
    p->members = temporary(p, p->ranks, sizeof *p->members);
}

struct plan plan_for(const struct layout *layout, const struct call *call) {
    static void (*const MAKERS[])(struct planner *) = {
        [ALLREDUCE] = plan_reduction, [REDUCE] = plan_reduction,  [BROADCAST] = plan_broadcast,
        [ALLGATHER] = plan_allgather, [ALLTOALL] = plan_alltoall, [GATHER] = plan_gather,
        [SCATTER] = plan_scatter,     [ALLTOALLV] = plan_varied,  [GATHERV] = plan_varied,
        [SCATTERV] = plan_varied};
    struct planner planner = {.call = call,
                              .tuning = layout->tuning,
                              .ranks = layout->ranks,
                              .me = layout->me,
                              .node = layout->node,
                              .site = layout->site,
                              .output = {OUTPUT}};
    struct planner *p = &planner;
    survey(p);
    scratch(p, 1); /* at OWN_MODE_AT */
    MAKERS[call->collective](p);
    wait_for_all(p);
    if (!is_varied(call->collective)) number_messages(p);
    for (struct temporary *block; (block = p->temporaries); (uses_pool(p) ? pool_free : pages_free)(block, block->bytes))
        p->temporaries = block->next;
    return p->plan;
}
