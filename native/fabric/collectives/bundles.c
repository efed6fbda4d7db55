/* Alltoallv, gatherv and scatterv, in which only the two ends of a block know its size.
 *
 * The sender alone decides whether a block is small. A small block travels in a bundle to a relay, and in a second
 * bundle from there to its receiver. Bundles always pass between the same ranks, even when they are empty. A block that
 * is taken out of a bundle counts as a message straight from its sender. So the receiver waits for small and large
 * blocks in the same way.
 *
 * A rank then waits for relays that it trades nothing with, so only jobs of earlier levels still use bundles.
 */
#include "planner.h"
#include <string.h>

enum { NO_RELAY = -1 };
/* Ordinals are fixed, since a receiver cannot know which blocks come as messages of their own (with ordinal 0). */
enum { TO_RELAY_ORDINAL = 1, FROM_RELAY_ORDINAL };

/* What is in a bundle */

static struct label label_at(const char *at) {
    struct label label;
    return *(struct label *)memcpy(&label, at, sizeof label);
}

void bundle_pack(char *at, struct label label, const char *block) {
    memcpy(at, &label, sizeof label);
    if (label.bytes) memcpy(at + sizeof label, block, label.bytes);
}

const char *bundle_next(struct bundle_reader *reader, int receiver, struct label *label) {
    for (; reader->count; reader->count--, reader->bundle += reader->room, reader->at = 0) {
        while (reader->at + sizeof *label <= reader->room && (*label = label_at(reader->bundle + reader->at)).bytes) {
            const char *block = reader->bundle + reader->at + sizeof *label;
            reader->at += sizeof *label + label->bytes;
            if (reader->at <= reader->room && label->receiver == receiver) return block;
        }
    }
    return NULL;
}

size_t bundle_select(struct bundle_reader reader, int receiver, char *to, size_t room) {
    size_t at = 0;
    struct label label;
    for (const char *block; (block = bundle_next(&reader, receiver, &label)); at += sizeof label + label.bytes) {
        if (at + 2 * sizeof label + label.bytes > room) break;
        bundle_pack(to + at, label, block);
    }
    bundle_pack(to + at, (struct label){0}, NULL);
    return at + sizeof label;
}

/* Plans */

/* One rank's part in the paths of small blocks. The tables are by rank. */
struct relaying {
    int *relay; /* who passes on this rank's block for that rank */
    bool *feeds; /* that rank sends this one a bundle to pass on, */
    int fed_blocks; /* which has up to so many blocks */
    bool *is_served; /* this rank passes a bundle on to that one */
    int *brings; /* that rank passes a bundle on to this one, with up to so many blocks */
};

static void relay_alltoallv(struct planner *p, struct relaying *r) {
    int index = index_in(p->node, p->me);
    int *sizes = temporary(p, p->ranks, sizeof *sizes), *seen = temporary(p, p->ranks, sizeof *seen);
    r->relay = counterparts(p, p->node, p->me);
    EACH (rank) sizes[p->node[rank]]++;
    EACH (rank) {
        bool is_local = p->node[rank] == p->node[p->me];
        r->feeds[rank] = is_local;
        r->fed_blocks += r->relay[rank] == p->me;
        r->is_served[rank] = !is_local && r->relay[rank] == p->me;
        if (!is_local && seen[p->node[rank]]++ == index % sizes[p->node[rank]]) r->brings[rank] = sizes[p->node[rank]];
    }
}

/* In a gatherv or scatterv, the first rank of each node but the root's is its relay. */
static void relay_for_root(struct planner *p, struct relaying *r) {
    int root = p->call->root, own_relay = p->node[p->me];
    bool gathers = p->call->collective == GATHERV;
    EACH (rank) {
        if (p->node[rank] == p->node[root]) continue;
        if (p->me == root && gathers) r->brings[p->node[rank]]++;
        if (p->me == root && !gathers) r->relay[rank] = p->node[rank];
        if (p->me != p->node[rank]) continue;
        r->feeds[gathers ? rank : root] = true;
        r->is_served[gathers ? root : rank] = gathers || rank != p->me;
        r->fed_blocks = gathers ? 1 : r->fed_blocks + 1;
    }
    if (own_relay == p->node[root]) return;
    if (gathers) r->relay[root] = own_relay;
    if (!gathers && p->me != own_relay) r->brings[own_relay] = 1;
}

static size_t room_for(const struct planner *p, int blocks) {
    return blocks * (sizeof(struct label) + p->bundled_bytes) + sizeof(struct label);
}

static bool is_bundled(const struct planner *p, const struct relaying *r, int to) {
    long bytes = p->call->sends[to].bytes;
    return to != p->me && r->relay[to] != NO_RELAY && bytes && bytes <= p->bundled_bytes;
}

/* The bundle for this rank itself goes to `own_bundle`. */
static void send_to_relays(struct planner *p, const struct relaying *r, struct spot own_bundle) {
    size_t *sizes = temporary(p, p->ranks, sizeof *sizes);
    struct spot *ends = temporary(p, p->ranks, sizeof *ends);
    EACH (to) {
        if (r->relay[to] == NO_RELAY) continue;
        sizes[r->relay[to]] = sizes[r->relay[to]] ?: sizeof(struct label);
        if (is_bundled(p, r, to)) sizes[r->relay[to]] += sizeof(struct label) + p->call->sends[to].bytes;
    }
    EACH (relay)
        if (sizes[relay]) ends[relay] = relay == p->me ? own_bundle : scratch(p, sizes[relay]);
    EACH (to) {
        if (!is_bundled(p, r, to)) continue;
        struct block block = p->call->sends[to];
        add_step(p, PACK, to, (struct spot){INPUT, block.at}, ends[r->relay[to]], block.bytes);
        ends[r->relay[to]].at += sizeof(struct label) + block.bytes;
    }
    for (int turn = 1; turn <= p->ranks; turn++) {
        int relay = (p->me + turn) % p->ranks;
        if (!sizes[relay]) continue;
        add_step(p, PACK, relay, ends[relay], ends[relay], 0);
        struct spot start = {SCRATCH, ends[relay].at + sizeof(struct label) - sizes[relay]};
        if (relay != p->me) send_to(p, relay, start, sizes[relay])->ordinal = TO_RELAY_ORDINAL;
    }
}

static void open_bundles(struct planner *p, struct spot first, int count, size_t room) {
    add_step(p, OPEN, p->me, first, first, 0)->bundles = (struct bundles){count, room};
}

static void pass_on(struct planner *p, const struct relaying *r) {
    struct bundles fed = {0, room_for(p, r->fed_blocks)};
    EACH (from) fed.count += r->feeds[from];
    struct spot first = scratch(p, fed.count * fed.room), next = first, own_bundle = first;
    EACH (from) {
        if (!r->feeds[from]) continue;
        if (from == p->me)
            own_bundle = next;
        else
            receive_from(p, from, next, fed.room)->ordinal = TO_RELAY_ORDINAL;
        next.at += fed.room;
    }
    send_to_relays(p, r, own_bundle);
    if (!fed.count) return;
    wait_for_all(p);
    for (int turn = 1; turn < p->ranks; turn++) {
        int to = (p->me + turn) % p->ranks;
        if (!r->is_served[to]) continue;
        struct step *step = add_step(p, SEND, to, first, scratch(p, room_for(p, fed.count)), room_for(p, fed.count));
        step->ordinal = FROM_RELAY_ORDINAL;
        step->bundles = fed;
    }
    open_bundles(p, first, fed.count, fed.room);
}

static void receive_from_relays(struct planner *p, const struct relaying *r) {
    struct spot *spots = temporary(p, p->ranks, sizeof *spots);
    bool any = false;
    EACH (from) {
        if (!r->brings[from]) continue;
        spots[from] = scratch(p, room_for(p, r->brings[from]));
        receive_from(p, from, spots[from], room_for(p, r->brings[from]))->ordinal = FROM_RELAY_ORDINAL;
        any = true;
    }
    if (any) wait_for_all(p);
    EACH (from)
        if (r->brings[from]) open_bundles(p, spots[from], 1, room_for(p, r->brings[from]));
}

void plan_varied(struct planner *p) {
    struct relaying r = {memset(temporary(p, p->ranks, sizeof(int)), NO_RELAY, p->ranks * sizeof(int)),
                         .feeds = temporary(p, p->ranks, sizeof(bool)),
                         .is_served = temporary(p, p->ranks, sizeof(bool)),
                         .brings = temporary(p, p->ranks, sizeof(int))};
    bool *is_in_bundle = temporary(p, p->ranks, sizeof *is_in_bundle);
    p->plan.is_large = true;
    p->plan.spares_receiver = p->call->collective == GATHERV;
    p->plan.has_bundles = p->spans_nodes && !p->call->avoids_bundles;
    if (p->plan.has_bundles) (p->call->collective == ALLTOALLV ? relay_alltoallv : relay_for_root)(p, &r);
    int messages_saved = 0;
    EACH (to) {
        is_in_bundle[to] = is_bundled(p, &r, to);
        messages_saved += (is_in_bundle[to] && p->node[to] != p->node[p->me]) - r.is_served[to];
    }
    p->plan.bundles_pay = messages_saved > 0;
    pass_on(p, &r);
    send_blocks(p, is_in_bundle);
    receive_from_relays(p, &r);
    receive_blocks(p);
}
