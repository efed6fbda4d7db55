/* The layers of the library, from the top: provider.c (what MPICH calls), messages.c (matching and credits) and
 * carriers.c (a byte stream for each pair of ranks). The last two are used only between shim_enter and
 * shim_leave, and by one thread at a time, which MPICH sees to. */
#ifndef TOWLINE_FABRIC_H
#define TOWLINE_FABRIC_H
#include "image/syscall.h"
#include "node.h"
#include "shim.h"
#include <dlfcn.h>
#include <stdbool.h>
#include <sys/uio.h>

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
/* The function that this library's own `name` hides. */
#define NEXT(name) ({ static __typeof__(name) *next; next ? next : (next = dlsym(RTLD_NEXT, #name)); })

/* pmi.c */
/* In a `before` or `after` step, each MPI program is a world of one, as it is when started without mpiexec. */
bool is_alone(void);
int own_id(void);
void complain(const char *cause);
_Noreturn void die(const char *cause);

/* memory.c */
/* Not malloc, whose lock a parked thread may hold. `size` must be the same in both calls. */
void *take(size_t size);
void give_back(void *block, size_t size);

/* guests.c. A process has an id: its rank, or a guest's number as in protocol/guests.py. A `peer` is an index. */
enum { FIRST_GUEST = 1 << 30, GUESTS_PER_RANK = 1 << 13, MAX_GUESTS_MET = 1 << 14 };
extern int guests_met;
static inline int home_of(int id) { return id < FIRST_GUEST ? id : (id - FIRST_GUEST) / GUESTS_PER_RANK; }
int peer_of(int id);
int id_of(int peer);
/* Of a guest on this node. Null once it has ended. */
struct mailbox *guest_mailbox(int peer);
void guests_unmap(bool all);

/* carriers.c */
extern struct node *node;
extern struct mailbox *own;
void carriers_open(void);
bool is_remote(int peer);
/* Null if there is no such file. */
void *map_run_file(const char *name, int number, size_t *size);
/* Returns how much of the two pieces was taken. */
size_t carrier_write(int peer, const struct iovec pieces[2]);
bool carriers_read(void);
/* A stream moves to a direct socket at a mark that its reader passes to `socket_follows`. */
bool socket_is_offered(int peer);
void socket_take(int peer, uint64_t epoch);
void socket_follows(int peer, uint64_t epoch);
/* Cuts may happen meanwhile. */
void carriers_sleep(int64_t ns);
void tell_proxy(const char *what, long number);

/* messages.c */
enum { ANY_PEER = -1 };
struct op { /* a send, a receive, or a message that has begun to arrive */
    struct op *next;
    void *context;
    uint64_t flags, tag, ignore, data; /* as in libfabric */
    char *buffer;
    size_t room, size, moved;
    uint64_t ticket; /* the op at the other end */
    int peer, kind, error;
    bool owns_buffer, matched;
};
void messages_open(void);
void messages_meet(int peer);
void message_send(const struct op *send);
void message_receive(const struct op *receive);
void message_cancel(void *context);
/* Writes what has been held up. True if anything moved. */
bool messages_write(void);
bool messages_are_held_up(void);
/* Makes room for senders that have been held back for long. */
void messages_relieve(void);
/* How many sends that MPICH takes for done have not left yet. */
size_t messages_copied(void);
struct op *completion_peek(void);
void completion_drop(void);
void stream_read(int peer, const char *bytes, size_t length);
/* Where the stream's next bytes will go, if a carrier wants to put them there itself. */
struct iovec stream_destination(int peer);

/* tickets.c */
uint64_t ticket_for(struct op *op);
/* Null if there is none. */
struct op *ticket_holder(uint64_t ticket);
void ticket_end(uint64_t ticket);

/* waiting.c */
extern __thread bool in_blocking_call;
int64_t now_ns(void); /* goes on from a cut */
/* One round of reading and writing. If rounds keep finding nothing, it yields the core or sleeps. */
void progress(void);
void note_send(void);
void note_completion(bool received);
void note_call_end(void);

#endif
