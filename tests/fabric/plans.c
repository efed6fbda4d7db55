/* Runs every rank's plan in one process, with a fold that neither commutes nor associates. Build it with the planner.
 *   plans TRIALS   random calls on random layouts
 *   plans          prints how many messages pass between nodes for 512 ranks on 8: in an allreduce, and in a small
 *                  alltoall. Then how many pairs of ranks on different nodes talk in a small alltoallv, gatherv and
 *                  scatterv whose relays are all there, and the most ranks that one rank sends to in that scatterv */
#include "fabric/collectives/plan.h"
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { MOST = 512 };
struct message { struct message *next; size_t size; int ordinal, crossings; uint8_t mode; char bytes[]; };
struct value { uint64_t word; uint8_t mode; };
static struct message *queues[MOST][MOST];
static int node[MOST], site[MOST];
static struct rank { struct plan plan; char *bases[BASES]; int at, received, crossings; bool is_varied; } ranks[MOST];
static struct tally { long between_nodes, site_bytes; int crossings, pairs, receivers[MOST]; bool talks[MOST][MOST]; } tally;
static bool fills_blocks;
static struct tuning tuning = {8, 8, 4, 256, 4, 4, 8 << 10, 64 << 10, 16 << 10, 512 << 10};

void *pool_alloc(size_t size) { return malloc(size); }
void pool_free(void *block, size_t size) { free(block); }
static long paged_bytes;
void *fresh_pages(size_t size) { return paged_bytes += size, calloc(1, size); }
void pages_free(void *start, size_t size) { paged_bytes -= size, free(start); }

static uint64_t word(int rank, long i) { return (rank * 0x9e3779b97f4a7c15 >> 7) + (i + 77) * 0xbf58476d1ce4e5b9; }
static uint8_t mode_of(int rank) { return word(rank, 0) % 251; }

static struct value fold(struct value from, struct value to) {
    uint8_t mode = MIN(from.mode, to.mode);
    return (struct value){(from.word * 0x9e3779b97f4a7c15 >> 7) + (to.word * 31 ^ to.word >> 29) + mode, mode};
}

/* As MPICH's loops have it, on its first rank. */
static uint64_t wanted_sum(const struct call *call, int size, long i) {
    struct value values[MOST];
    int count = 0, pairs = call->tree == PAIRED ? size - (1 << (31 - __builtin_clz(size))) : 0;
    for (int at = 0; at < size; at++, count++) {
        int rank = call->tree == PAIRED ? at : (at + call->root) % size;
        values[count] = (struct value){word(rank, i), mode_of(rank)};
        if (at < 2 * pairs) at++, values[count] = fold(values[count], (struct value){word(at, i), mode_of(at)});
    }
    for (int mask = 1; mask < count; mask *= 2)
        for (int at = 0; at + mask < count; at += 2 * mask) values[at] = fold(values[at + mask], values[at]);
    return values->word;
}

static struct message *post(int from, int to, int ordinal, const char *bytes, size_t size) {
    struct message *message = malloc(sizeof *message + size);
    *message = (struct message){queues[from][to], size, ordinal};
    memcpy(message->bytes, bytes, size);
    return queues[from][to] = message;
}

static void send_step(int me, const struct step *step) {
    struct rank *r = &ranks[me];
    char *bytes = r->bases[step->to.base] + step->to.at;
    size_t size = step->bytes;
    struct message *message = post(me, step->rank, step->ordinal, bytes, size);
    assert(node[step->relay] == node[me]);
    bool far = site[me] != site[step->rank];
    message->crossings = r->crossings + far;
    if (step->from_mode_at != NO_MODE) message->mode = r->bases[SCRATCH][step->from_mode_at];
    tally.between_nodes += node[me] != node[step->rank], tally.site_bytes += far * size;
    if (node[me] == node[step->rank] || tally.talks[step->relay][step->rank]) return;
    tally.talks[step->relay][step->rank] = true, tally.pairs++, tally.receivers[step->relay]++;
}

static bool receive_step(int me, const struct step *step) {
    struct rank *r = &ranks[me];
    struct message **at = &queues[step->rank][me];
    while (*at && (*at)->ordinal != step->ordinal) at = &(*at)->next;
    struct message *message = *at;
    if (!message) return false;
    assert(r->is_varied ? message->size <= step->bytes : message->size == step->bytes);
    memcpy(r->bases[step->to.base] + step->to.at, message->bytes, message->size);
    if (step->to_mode_at != NO_MODE) r->bases[SCRATCH][step->to_mode_at] = message->mode;
    r->crossings = MAX(r->crossings, message->crossings);
    *at = message->next, free(message);
    return true;
}

static bool advance(int me) {
    struct rank *r = &ranks[me];
    int began = r->at;
    for (; r->at < r->plan.count; r->at++) {
        struct step *step = &r->plan.steps[r->at];
        uint64_t *from = (void *)(r->bases[step->from.base] + step->from.at), *to = (void *)(r->bases[step->to.base] + step->to.at);
        uint8_t *modes = (void *)r->bases[SCRATCH];
        assert(step->to.base != INPUT || step->verb == SEND);
        if (step->verb == COPY) memmove(to, from, step->bytes);
        if (step->verb == SEND) send_step(me, step);
        for (size_t i = 0; step->verb == FOLD && i < step->bytes / 8; i++)
            to[i] = fold((struct value){from[i], modes[step->from_mode_at]}, (struct value){to[i], modes[step->to_mode_at]}).word;
        if (step->verb == FOLD) modes[step->to_mode_at] = MIN(modes[step->to_mode_at], modes[step->from_mode_at]);
        for (; step->verb == WAIT && r->received < r->at; r->received++)
            if (r->plan.steps[r->received].verb == RECEIVE && !receive_step(me, &r->plan.steps[r->received])) return r->at > began;
    }
    return r->at > began;
}

/* In a varied call. A receiver gives room for a whole block wherever it gets anything. */
static long bytes_sent(const struct call *call, int from, int to) {
    if ((call->collective == GATHERV && to != call->root) || (call->collective == SCATTERV && from != call->root)) return 0;
    if (fills_blocks) return call->count;
    return 8 * ((word(from * MOST + to, call->count) >> 20) % (call->count / 8 + 1));
}

static struct plan plan_of(int size, int me, struct call call) {
    struct block sends[MOST], receives[MOST];
    for (int rank = 0; is_varied(call.collective) && rank < size; rank++) {
        sends[rank] = (struct block){rank * call.count, bytes_sent(&call, me, rank)};
        receives[rank] = (struct block){rank * call.count, bytes_sent(&call, rank, me) ? call.count : 0};
        call.sends = sends, call.receives = receives;
    }
    return plan_for(&(struct layout){size, me, node, site, &tuning}, &call);
}

static uint64_t wanted_word(const struct call *call, int me, long count, long i, const uint64_t *sums) {
    uint64_t untouched = word(me, i);
    bool is_root = me == call->root;
    if (is_varied(call->collective))
        return i % count * 8 < bytes_sent(call, i / count, me) ? word(i / count, me * count + i % count) : untouched;
    if (call->receives && i % count * 8 >= call->receives[i / count].bytes) return untouched;
    if (call->collective == ALLGATHER || (call->collective == GATHER && is_root)) return word(i / count, i % count);
    if (call->collective == ALLTOALL) return word(i / count, me * count + i % count);
    if (call->collective == SCATTER && i < count) return word(call->root, me * count + i);
    if (call->collective == BROADCAST) return word(call->root, i);
    return call->collective == ALLREDUCE || (call->collective == REDUCE && is_root) ? sums[i] : untouched;
}

static void run(int size, struct call call) {
    long count = call.count * call.extent / 8, words = count * (call.collective >= ALLGATHER ? size : 1);
    tally = (struct tally){0};
    for (int me = 0; me < size; me++) {
        struct plan plan = plan_of(size, me, call);
        ranks[me] = (struct rank){plan, {malloc(8 * words), malloc(8 * words), memset(malloc(plan.scratch_bytes), 0x55, plan.scratch_bytes)},
                                  .is_varied = is_varied(call.collective)};
        ranks[me].bases[SCRATCH][OWN_MODE_AT] = mode_of(me);
        for (long i = 0; i < words; i++) ((uint64_t *)ranks[me].bases[INPUT])[i] = word(me, i);
        memcpy(ranks[me].bases[OUTPUT], ranks[me].bases[INPUT], 8 * words);
    }
    for (bool moved = true; moved;) {
        moved = false;
        for (int me = 0; me < size; me++) moved |= advance(me);
    }
    uint64_t *sums = malloc(8 * count);
    for (long i = 0; call.collective <= REDUCE && i < count; i++) sums[i] = wanted_sum(&call, size, i);
    for (int me = 0; me < size; me++) {
        assert(ranks[me].at == ranks[me].plan.count);
        for (int to = 0; to < size; to++) assert(!queues[me][to]);
        for (long i = 0; i < words; i++) assert(((uint64_t *)ranks[me].bases[OUTPUT])[i] == wanted_word(&call, me, count, i, sums));
        tally.crossings = MAX(tally.crossings, ranks[me].crossings);
        for (int base = 0; base < BASES; base++) free(ranks[me].bases[base]);
        plan_free(&ranks[me].plan);
    }
    free(sums);
}

/* Returns the number of sites. */
static int place_at_random(int size) {
    int nodes = 1 + rand() % 12, sites = 1 + rand() % 3, scattered = rand() % 2, numbers[MOST], sites_used = 0;
    for (int rank = 0, number = 0; rank < size; rank++) {
        numbers[rank] = number = scattered ? rand() % nodes : number + (rand() % size < nodes);
        for (node[rank] = 0; numbers[node[rank]] != number;) node[rank]++;
        for (site[rank] = 0; numbers[site[rank]] * 7 % sites != number * 7 % sites;) site[rank]++;
        sites_used += site[rank] == rank;
    }
    return sites_used;
}

static void try_at_random(int size) {
    int sites = place_at_random(size), collective = rand() % (SCATTERV + 1);
    tuning = (struct tuning){2 + rand() % 8, 2 + rand() % 8, 2 + rand() % 4, 64, 2 << rand() % 5, rand() % 6, 64 << rand() % 6, 128 << rand() % 6, 8 << rand() % 8,
                             8 << rand() % 14, .node_pair_bytes = 8 << rand() % 14, 8 << rand() % 10, 8 << rand() % 8};
    long count = 1 + rand() % (1 << rand() % (collective < ALLGATHER ? 12 : 6));
    bool has_root = collective != ALLREDUCE && collective != ALLGATHER && collective != ALLTOALL;
    struct call call = {collective, has_root ? rand() % size : 0, collective == REDUCE && rand() % 2 ? BINOMIAL : PAIRED, 8, count};
    if (collective > REDUCE) call.extent = 1, call.count = 8 * count;
    struct block blocks[MOST];
    for (int rank = 0; rank < size; rank++) blocks[rank] = (struct block){rank * call.count, 8 * (rand() % (count + 1))};
    if (collective == ALLGATHER && rand() % 2) call.receives = blocks;
    call.may_relay = is_varied(collective) && rand() % 4, call.may_go_in_parts = rand() % 4;
    run(size, call);
    assert(tally.crossings <= 1);
    assert(collective != BROADCAST || tally.site_bytes == call.count * (sites - 1));
}

/* Above 512 ranks the planner takes pages of its own, which must not end up in the pool. */
static void plan_for_many(enum collective collective) {
    enum { MANY = 576 };
    int nodes[MANY], sites[MANY] = {0};
    for (int rank = 0; rank < MANY; rank++) nodes[rank] = rank / 64 * 64;
    struct call call = {collective, .extent = collective > REDUCE ? 1 : 8, .count = 4000000, .may_go_in_parts = true};
    struct plan plan = plan_for(&(struct layout){MANY, 0, nodes, sites, &tuning}, &call);
    assert(plan.count && !paged_bytes);
    plan_free(&plan);
}

int main(int argc, char **argv) {
    for (int collective = ALLREDUCE; argc > 1 && !is_varied(collective); collective++) plan_for_many(collective);
    for (int trial = 0; argc > 1 && trial < atoi(argv[1]); trial++) try_at_random(2 + rand() % (trial % 50 ? 40 : 200));
    if (argc > 1) return 0;
    for (int rank = 0; rank < MOST; rank++) node[rank] = rank / 64 * 64;
    run(MOST, (struct call){ALLREDUCE, .extent = 8, .count = 1});
    printf("%ld", tally.between_nodes);
    tuning.bundled_block_bytes = 64, tuning.node_pair_bytes = 64 << 10;
    run(MOST, (struct call){ALLTOALL, .extent = 1, .count = 8}), printf(" %ld", tally.between_nodes);
    tuning.relayed_bytes = 1 << 20, fills_blocks = true;
    for (int collective = ALLTOALLV; collective <= SCATTERV; collective++)
        run(MOST, (struct call){collective, .extent = 1, .count = 64, .may_relay = true}), printf(" %d", tally.pairs);
    int most = 0;
    for (int rank = 0; rank < MOST; rank++) most = MAX(most, tally.receivers[rank]);
    printf(" %d", most);
}
