/* Gives random messages, receives and cancels to matching.c, and to one plain list that is searched from its start. */
#include "fabric/transport/matching.c"
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>

enum { PEERS = 5, TAGS = 4, STEPS = 20000 };
struct peer *peers;
static struct op ops[STEPS];
static enum { GONE, MESSAGE, RECEIVE } waits_as[STEPS];

static struct op *oldest_partner(int step, bool is_receive) {
    for (int i = 0; i < step; i++) {
        const struct op *receive = &ops[is_receive ? step : i], *message = &ops[is_receive ? i : step];
        bool fits = receive->flags == message->flags && (receive->ignore || receive->tag == message->tag) &&
                    (receive->peer == ANY_PEER || receive->peer == message->peer);
        if (waits_as[i] == (is_receive ? MESSAGE : RECEIVE) && fits) return &ops[i];
    }
    return NULL;
}

static void cancel_any_before(int step) {
    int index = step - rand() % 50;
    if (index < 0 || ops[index].flags & IS_PARCEL) return;
    assert(pull_posted_by_context(&ops[index]) == (waits_as[index] == RECEIVE ? &ops[index] : NULL));
    if (waits_as[index] == RECEIVE) waits_as[index] = GONE;
}

int main(int argc, char **argv) {
    const uint64_t kinds[] = {FI_TAGGED, FI_TAGGED, FI_TAGGED, 0, FI_TAGGED | IS_PARCEL};
    int matched = 0;
    srand(atoi(argv[1]));
    peers = calloc(PEERS, sizeof *peers);
    for (int step = 0; step < STEPS; step++) {
        bool is_receive = rand() % 100 < (step / 300 % 2 ? 75 : 25); /* each side is ahead in turn */
        struct op *op = &ops[step];
        *op = (struct op){.context = op, .flags = kinds[rand() % 5], .tag = rand() % TAGS, .peer = rand() % PEERS};
        if (is_receive && rand() % 4 == 0) op->ignore = UINT64_MAX;
        if (is_receive && rand() % 4 == 0 && !(op->flags & IS_PARCEL)) op->peer = ANY_PEER;
        struct op *found = is_receive ? find_unexpected(op) : pull_posted_for(op);
        assert(found == oldest_partner(step, is_receive));
        if (found) {
            if (is_receive) pull_unexpected(found);
            waits_as[found - ops] = GONE;
            matched++;
        } else {
            (is_receive ? add_posted : add_unexpected)(op);
            waits_as[step] = is_receive ? RECEIVE : MESSAGE;
        }
        if (step % 10 == 0) cancel_any_before(step);
    }
    printf("%d\n", matched);
}
