/* What the transport offers: tagged messages, and reads and writes of another process's memory. All of its state is in
 * the process's image or in its streams, so a cut may fall between any two calls. Call it only between fabric_enter
 * and fabric_leave. A `peer` is an index: the ranks come first, and then the spawned processes as they are met. */
#ifndef TOWLINE_FABRIC_TRANSPORT_H
#define TOWLINE_FABRIC_TRANSPORT_H
#include "fabric/fabric.h"

enum { ANY_PEER = -1, NO_PEER = -2 };

/* A send, a receive, an access, or a message that has begun to arrive. Callers fill in the fields up to `peer`. */
struct op {
    void *context;
    uint64_t flags, tag, ignore, data; /* as in libfabric. Of an access, `tag` is the address and `data` the key */
    char *buffer;
    size_t room, size;
    int peer;
    int kind, error;
    bool owns_buffer, matched, blocks_sender;
    bool has_borrowed_room; /* from `limits.growth_bytes`, until it is matched */
    size_t moved;
    union {
        uint64_t ticket; /* the op at the other end */
        uint64_t serial; /* of a receive that waits: how many were posted before it */
    };
    char *lent_at; /* where its sender keeps the bytes, if they may be read from there */
    struct op *next;
    struct op *older, *newer; /* see matching.c */
};
_Static_assert(sizeof(struct op) <= 128, "an op fits the pool's smallest block");

/* The peer that this thread's MPI_Send goes to. */
enum { NOT_SENDING = -1, ABOUT_TO_SEND = -2 };
extern __thread int sending_to;
extern __thread bool is_in_receive; /* MPI_Recv, whose source `message_receive` then passes to the function below */
/* This thread's blocking call cannot end before each of these peers has made a further call. */
void depend_on(const int *peers, int count);

/* The proxy fails a job if one of its processes exits between these two. They may be called again, and nest. */
void transport_open(void);
void transport_close(void);
bool transport_was_opened(void);
bool is_remote(int peer);

/* network.c */
/* What a provider still has is lost when its process ends. So poll until this is true, before `transport_close`. */
bool network_has_finished(void);

/* spawned.c */
/* Ends the process if the job can have no such id. */
int peer_of(int id);
int id_of(int peer);

/* sending.c, receiving.c. These two copy the op. A send without FI_COMPLETION also has its bytes copied. */
void message_send(const struct op *send);
void message_receive(const struct op *receive);
/* Completes a receive with FI_ECANCELED. False if it has been matched, and so completes as usual. */
bool message_cancel(void *context);
/* Keeps a receive from being matched, so that a later message_cancel is sure to succeed. False if it is too late. */
bool message_withdraw(void *context);
/* Drops the tagged messages that have come and that `receive` would match. */
void messages_discard(const struct op *receive);
/* How many sends and writes were copied and reported as done, but have not left yet. */
size_t messages_copied(void);
struct op *completion_peek(void);
void completion_drop(void);

/* accesses.c. Only from SINCE_REMOTE_ACCESS on. An access is carried out when its target next polls. */
/* Returns the key with which peers may read and write this memory. */
uint64_t region_open(void *start, size_t size);
void region_close(uint64_t key);
/* `flags` has FI_READ or FI_WRITE, and FI_INJECT to copy the bytes at once. Only FI_COMPLETION gives a completion. */
void access_begin(const struct op *access);
/* How many of this process's accesses have been carried out. */
uint64_t accesses_finished(void);
void accesses_restart_count(void);
/* True if accesses have changed this process's memory since the last call. */
bool accesses_have_delivered(void);

/* standby.c */
/* Has a thread poll in the program's place while a region or the network is open.
 * Not between fabric_enter and fabric_leave. */
void start_standing_by(void);
/* If set, that thread calls it after each poll. */
extern void (*on_standby_poll)(void);

/* parcels.c. A parcel is a message between two ranks that the MPI library never sees. No two that are under way between
 * a pair may have the same tag. Only from SINCE_OWN_COLLECTIVES on. */
enum { SMALL_PARCEL_BYTES = 2000 };
enum { ORDINAL_BITS = 20, CALL_BITS = 44 }; /* a tag has an ordinal, above it a call's number, and then a context */

struct receipt {
    uint64_t note; /* what the sender gave beside the bytes */
    size_t size;
    enum { NOT_POSTED, UNDER_WAY, ENDED_UNSEEN, ENDED_SEEN /* for the caller's use */ } state;
};

struct parcel {
    int peer;
    uint64_t tag;
    char *buffer;
    size_t size;
    struct receipt *receipt; /* zeros at first. The receipt must stay in place until the parcel has ended */
    int relay; /* of a send: the peer that takes it if that is a relay in this call, or the sender itself */
};

/* With `may_lend`, a large parcel within a node is lent: the receiver copies it straight from the sender's buffer. */
void parcel_send(const struct parcel *parcel, uint64_t note, bool may_lend);
/* Posts a receive, which is optional. Whoever awaits a parcel must call `parcel_look` until it has ended. */
void parcel_receive(const struct parcel *parcel);
void parcel_look(const struct parcel *parcel);
/* Delivers a parcel that came in a small ring, and not in the peer's stream. */
void whole_parcel_arrives(int peer, uint64_t tag, uint64_t note, const void *bytes, size_t size);
/* Call it for all awaited peers before looking for any, so that the cache misses overlap. */
void parcel_prefetch(int peer, size_t size);

/* relays.c. `tag` is the call's first. After an open that has succeeded, poll until the close does. */
bool relay_open(uint64_t tag);
bool relay_close(void);
/* Waits until a peer on this node has reached that tag, or the deadline. If the peer is this rank, says that it has. */
void meet_at_stage(int peer, uint64_t stage, int64_t deadline_ns);

/* waiting.c */
/* One round of reading and writing. If rounds keep finding nothing, it yields the core or sleeps. */
void progress(void);
/* One round that never sleeps, and reads no socket but that of `peer`, which may also be ANY_PEER or NO_PEER.
 * False if the MPI library should have a turn. */
bool progress_for(int peer);
/* If set, it is called now and then while a thread keeps calling sched_yield from `caller`, and never polls. */
extern void (*on_spinning)(void *caller);
extern bool has_one_caller; /* the MPI library lets in one thread at a time */
void note_send(void);
/* `crossings`: how often a message passed between two processes for the completed op. 0 for a send, and 2 for a
 * request's answer. */
void note_completion(int peer, int crossings);
/* Put these around an MPI call that blocks, since only there may `progress` sleep. They nest, and need no fabric_enter.
 */
void blocking_call_begins(void);
void blocking_call_ends(void);

/* run_dir.c */
void tell_proxy(const char *what, long number);

#endif
