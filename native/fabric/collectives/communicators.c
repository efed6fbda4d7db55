/* A communicator's layout, and the plans that it has made for that. */
#include "communicators.h"
#include <string.h>

void plan_release(struct communicator *c, struct cached_plan *cached) {
    if (!cached || --cached->users) return;
    plan_free(&cached->plan);
    if (cached->call.receives) pool_free((void *)cached->call.receives, c->layout.ranks * sizeof(struct block));
    pool_free(cached, sizeof *cached);
}

static void forget_plans(struct communicator *c) {
    for (int i = 0; i < CACHED_PLANS; i++) {
        plan_release(c, c->plans[i]);
        c->plans[i] = NULL;
    }
}

static void lay_out(struct communicator *c, int generation) {
    const struct placement *placement = placement_of(generation);
    size_t table_bytes = 2 * placement->nodes * sizeof(int);
    int *first_on_node = memset(pool_alloc(table_bytes), -1, table_bytes),
        *first_at_site = first_on_node + placement->nodes;
    for (int rank = 0; rank < c->layout.ranks; rank++) {
        struct place place = placement->places[c->peers[rank]];
        if (first_on_node[place.node] < 0) first_on_node[place.node] = rank;
        if (first_at_site[place.site] < 0) first_at_site[place.site] = rank;
        c->layout.node[rank] = first_on_node[place.node];
        c->layout.site[rank] = first_at_site[place.site];
    }
    pool_free(first_on_node, table_bytes);
    c->layout.tuning = &placement->tuning;
    c->generation = generation;
    forget_plans(c);
}

struct communicator *communicator_new(int ranks, int me, int *peers, uint32_t context) {
    struct communicator *c = pool_alloc(sizeof *c);
    int *tables = pool_alloc(2 * ranks * sizeof *tables);
    *c = (struct communicator){{ranks, me, tables, tables + ranks}, peers, context};
    lay_out(c, 0);
    return c;
}

void communicator_free(struct communicator *c) {
    forget_plans(c);
    pool_free(c->layout.node, 2 * c->layout.ranks * sizeof(int));
    pool_free(c->peers, c->layout.ranks * sizeof(int));
    pool_free(c, sizeof *c);
}

static bool is_same_call(const struct call *a, const struct call *b, int ranks) {
    if (a->collective != b->collective || a->count != b->count || a->extent != b->extent) return false;
    if (a->root != b->root || a->tree != b->tree || !a->receives != !b->receives) return false;
    if (a->has_fixed_shape != b->has_fixed_shape || a->stays_whole != b->stays_whole) return false;
    return !a->receives || !memcmp(a->receives, b->receives, ranks * sizeof *a->receives);
}

static struct cached_plan *new_plan(struct communicator *c, const struct call *call) {
    struct cached_plan *cached = pool_alloc(sizeof *cached);
    *cached = (struct cached_plan){plan_for(&c->layout, call), *call, .users = 1};
    cached->call.sends = cached->call.receives = NULL;
    return cached;
}

struct cached_plan *plan_acquire(struct communicator *c, const struct call *call) {
    if (c->agreed_generation != c->generation) lay_out(c, c->agreed_generation);
    if (is_varied(call->collective))
        return new_plan(c, call); /* comparing the blocks with a cached plan's would take as long as planning */
    uint64_t hash = ((call->count * 31 + call->extent) * 31 + call->root) * 8 + call->collective;
    struct cached_plan **entry = &c->plans[(hash * 0x9e3779b97f4a7c15 >> 32) % CACHED_PLANS];
    if (!*entry || !is_same_call(&(*entry)->call, call, c->layout.ranks)) {
        plan_release(c, *entry);
        *entry = new_plan(c, call);
        size_t bytes = c->layout.ranks * sizeof *call->receives;
        if (call->receives) (*entry)->call.receives = memcpy(pool_alloc(bytes), call->receives, bytes);
    }
    (*entry)->users++;
    return *entry;
}
