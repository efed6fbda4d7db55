/* What MPICH's probes show to the provider, and one probe that is kept from seeing anything.
 *
 * MPICH 5 probes a communicator as it frees it, and ends the job if a message is left. Earlier versions and Intel MPI
 * let that pass, and programs count on it. A message may arrive at any moment up to that probe, and a delete callback
 * may still receive it. So it is the probe itself that drops such messages, unless the program is MPICH 5's own. */
#include "fabric/libfabric/provider.h"
#include "mpich.h"

enum { TAG_BITS = 31, CONTEXT_BITS = 20, MPI_ANY_TAG = -1 };

static struct fi_ops_tagged plain;
static __thread bool program_probes;
static __thread uint64_t last_ignored_bits;

static ssize_t receive_described(struct fid_ep *ep, const struct fi_msg_tagged *message, uint64_t flags) {
    bool takes_any = message->addr == FI_ADDR_UNSPEC && message->ignore & 1;
    if (!takes_any || (flags & (FI_PEEK | FI_CLAIM)) != FI_PEEK) return plain.recvmsg(ep, message, flags);
    last_ignored_bits = message->ignore;
    if (!frees_under_way || program_probes || origin() == SAME) return plain.recvmsg(ep, message, flags);
    fabric_enter();
    messages_discard(&(struct op){.tag = message->tag, .ignore = message->ignore, .peer = ANY_PEER});
    fabric_leave();
    struct fi_msg_tagged for_nothing = *message;
    for_nothing.tag = UINT64_MAX;
    return plain.recvmsg(ep, &for_nothing, flags);
}

__attribute__((constructor)) static void watch_probes(void) {
    plain = tagged_calls;
    tagged_calls.recvmsg = receive_described;
}

#define FOR_PROGRAM(call) \
    ({ \
        program_probes = true; \
        int error = call; \
        program_probes = false; \
        error; \
    })
REPLACES(Iprobe, FOR_PROGRAM(LIBRARY(MPI_Iprobe, a, b, c, d, e)))
REPLACES(Probe, WHILE_BLOCKING(FOR_PROGRAM(LIBRARY(MPI_Probe, a, b, c, d))))

/* Settings such as MPIR_CVAR_CH4_OFI_TAG_BITS move the context within the word, or keep the word from the provider. */
bool shows_contexts(void) {
    LIBRARY(MPI_Iprobe, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &(int){0}, MPI_STATUS_IGNORE);
    return __builtin_ctzll(~last_ignored_bits) == TAG_BITS;
}

uint64_t context_in(uint64_t matched_word) { return matched_word >> TAG_BITS & ((1 << CONTEXT_BITS) - 1); }
