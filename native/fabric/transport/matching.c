/* Messages that wait for a receive, and receives that wait for a message. The oldest that fits is always taken.
 *
 * A tagged one is in its peer's queue, so that a search passes over nothing of other peers. It is also in one list of
 * all peers', for wildcards and cancels. Parcels have no wildcards, and the MPI library's untagged messages are few. */
#include "messages.h"

struct by_age {
    struct op *oldest, *newest;
};

static struct by_age all_posted, all_unexpected;
static struct queue posted_wildcards, posted_untagged, unexpected_untagged;
static uint64_t receives_posted;

static bool is_listed_by_age(const struct op *op) { return (op->flags & (FI_TAGGED | IS_PARCEL)) == FI_TAGGED; }

static void list_as_newest(struct by_age *list, struct op *op) {
    op->older = list->newest;
    op->newer = NULL;
    *(op->older ? &op->older->newer : &list->oldest) = op;
    list->newest = op;
}

static void unlist(struct by_age *list, const struct op *op) {
    *(op->older ? &op->older->newer : &list->oldest) = op->newer;
    *(op->newer ? &op->newer->older : &list->newest) = op->older;
}

static struct op **place_in(struct queue *queue, const struct op *op) {
    struct op **at = &queue->head;
    while (*at != op) at = &(*at)->next;
    return at;
}

bool matches(const struct op *receive, const struct op *message) {
    return (receive->peer == ANY_PEER || receive->peer == message->peer) &&
           !((receive->tag ^ message->tag) & ~receive->ignore);
}

/* Messages */

static struct queue *unexpected_like(const struct op *op) {
    if (op->flags & IS_PARCEL) return &peers[op->peer].unexpected_parcels;
    return op->flags & FI_TAGGED ? &peers[op->peer].unexpected_tagged : &unexpected_untagged;
}

struct op *oldest_unexpected(void) { return all_unexpected.oldest; }

void add_unexpected(struct op *message) {
    push(unexpected_like(message), message);
    if (is_listed_by_age(message)) list_as_newest(&all_unexpected, message);
}

struct op *find_unexpected(const struct op *receive) {
    bool is_wildcard = receive->peer == ANY_PEER && is_listed_by_age(receive);
    struct op *message = is_wildcard ? all_unexpected.oldest : unexpected_like(receive)->head;
    while (message && !matches(receive, message)) message = is_wildcard ? message->newer : message->next;
    return message;
}

struct op *pull_unexpected(struct op *message) {
    struct queue *queue = unexpected_like(message);
    if (is_listed_by_age(message)) unlist(&all_unexpected, message);
    return pull(queue, place_in(queue, message));
}

/* Receives */

static struct queue *posted_like(const struct op *op) {
    if (op->flags & IS_PARCEL) return &peers[op->peer].posted_parcels;
    if (!(op->flags & FI_TAGGED)) return &posted_untagged;
    return op->peer == ANY_PEER ? &posted_wildcards : &peers[op->peer].posted_tagged;
}

void add_posted(struct op *receive) {
    receive->serial = receives_posted++;
    push(posted_like(receive), receive);
    if (is_listed_by_age(receive)) list_as_newest(&all_posted, receive);
}

static struct op *pull_posted(struct op *receive) {
    struct queue *queue = posted_like(receive);
    if (is_listed_by_age(receive)) unlist(&all_posted, receive);
    return pull(queue, place_in(queue, receive));
}

/* The queue of the message's peer and that of the wildcards are searched as one, in the order of posting. */
struct op *pull_posted_for(const struct op *message) {
    struct op *named = posted_like(message)->head, *wildcard = is_listed_by_age(message) ? posted_wildcards.head : NULL;
    while (named || wildcard) {
        struct op **older = !wildcard || (named && named->serial < wildcard->serial) ? &named : &wildcard;
        if (matches(*older, message)) return pull_posted(*older);
        *older = (*older)->next;
    }
    return NULL;
}

struct op *pull_by_context(struct queue *queue, void *context) {
    for (struct op **at = &queue->head; *at; at = &(*at)->next)
        if ((*at)->context == context) return pull(queue, at);
    return NULL;
}

struct op *pull_posted_by_context(void *context) {
    for (struct op *receive = all_posted.oldest; receive; receive = receive->newer)
        if (receive->context == context) return pull_posted(receive);
    return pull_by_context(&posted_untagged, context);
}
