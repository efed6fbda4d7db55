/* A libfabric provider with one reliable endpoint. It takes the place of fi_getinfo and fi_fabric, so the real
 * libfabric never starts: no probing of devices, no threads, and nothing that an image could not hold. */
#ifndef TOWLINE_FABRIC_PROVIDER_H
#define TOWLINE_FABRIC_PROVIDER_H
#include "fabric/transport/transport.h"
#include <rdma/fabric.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>

/* One of libfabric's tables of functions. */
#define OPS(type, ...) \
    &(struct type) { sizeof(struct type), __VA_ARGS__ }
#define FID(class, on_close) \
    { \
        FI_CLASS_##class, NULL, \
            OPS(fi_ops, .close = on_close, .bind = succeed, .control = succeed, .ops_open = unsupported) \
    }
int succeed();
int unsupported();

/* An address is the peer, plus one because MPICH reads 0 as "not yet known". */
static inline int peer_at(fi_addr_t address) { return address == FI_ADDR_UNSPEC ? ANY_PEER : (int)address - 1; }

/* The provider takes at most one piece of memory in a call. */
#define ONLY_PIECE(message) ((message)->iov_count ? *(message)->msg_iov : (struct iovec){0})

/* messaging.c */
extern struct fi_ops_msg untagged_calls;
extern struct fi_ops_tagged tagged_calls;
extern struct fi_ops_cq completion_calls;
#define ENTRY_BYTES(error) (error ? offsetof(struct fi_cq_err_entry, err_data) : sizeof(struct fi_cq_tagged_entry))
bool report_completion(const struct op *op, char *out, size_t index); /* returns whether it delivers a message */
ssize_t cancel_receive(fid_t endpoint, void *context);
/* If set, it sees each send first, between fabric_enter and fabric_leave. True if it will make that send itself. */
extern bool (*holds_send_back)(const struct op *send);

/* For the code of one MPI library that must know what becomes of its receives from any source. Both run between
 * fabric_enter and fabric_leave, and `reported` just before the library gets the completion. */
extern struct wildcard_hooks {
    void (*posted)(void *context);
    void (*reported)(void *context);
} wildcard_hooks;

/* If set, it is called before the library reads its completions, and outside fabric_enter. */
extern int (*on_poll)(void);

/* The tag of this thread's last FI_PEEK. */
extern __thread uint64_t last_peeked_tag;

/* rma.c */
extern struct fi_ops_rma rma_calls;
extern struct fi_ops_mr region_calls;
extern struct fi_ops_cntr counter_calls;

#endif
