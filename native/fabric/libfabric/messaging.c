/* Sends, receives and the completion queue. */
#include "provider.h"
#include <string.h>

/* Marks a receive from any source. libfabric leaves the top bits to providers. */
#define WILDCARD (1ULL << 63)
#define TRACKED (FI_TAGGED | FI_COMPLETION)

struct wildcard_hooks wildcard_hooks;
__thread uint64_t last_peeked_tag;
int (*on_poll)(void);

bool (*holds_send_back)(const struct op *send);

/* A send never fails with "try again". MPICH injects only answers to what the program asked for, and while it retries
 * an answer it handles no other request, so two ranks that flood each other would both stop. */
static ssize_t send_message(uint64_t flags, const void *buffer, size_t size, fi_addr_t to, uint64_t tag, uint64_t data,
                            void *context) {
    struct op send = {.context = context,
                      .flags = flags | FI_SEND,
                      .tag = tag,
                      .data = data,
                      .buffer = (char *)buffer,
                      .room = size,
                      .size = size,
                      .peer = peer_at(to)};
    fabric_enter();
    if (!holds_send_back || !holds_send_back(&send)) message_send(&send);
    note_send();
    fabric_leave();
    return 0;
}

static ssize_t receive_message(uint64_t flags, struct iovec into, fi_addr_t from, uint64_t tag, uint64_t ignore,
                               void *context) {
    fabric_enter();
    if (flags & FI_PEEK) {
        last_peeked_tag = tag;
        progress();
    }
    if (flags == FI_TAGGED && from == FI_ADDR_UNSPEC && wildcard_hooks.posted) {
        flags |= WILDCARD;
        wildcard_hooks.posted(context);
    }
    message_receive(&(struct op){.context = context,
                                 .flags = flags | FI_RECV,
                                 .tag = tag,
                                 .ignore = ignore,
                                 .buffer = into.iov_base,
                                 .room = into.iov_len,
                                 .peer = peer_at(from)});
    fabric_leave();
    return 0;
}

ssize_t cancel_receive(fid_t endpoint, void *context) {
    fabric_enter();
    message_cancel(context);
    fabric_leave();
    return 0;
}

bool report_completion(const struct op *op, char *out, size_t index) {
    size_t length = MIN(op->size, op->room), left = op->size - length;
    uint64_t flags = op->flags & ~(FI_COMPLETION | FI_PEEK | FI_CLAIM | FI_INJECT | WILDCARD);
    struct fi_cq_err_entry entry = {op->context, flags, length, op->buffer, op->data, op->tag, left, op->error};
    memcpy(out + index * ENTRY_BYTES(op->error), &entry, ENTRY_BYTES(op->error));
    if (op->error == FI_ENOMSG) return false;
    note_completion(op->peer, !(op->flags & FI_RECV) ? 0 : op->flags & FI_TAGGED ? 1 : 2);
    return op->flags & FI_RECV;
}

/* Reads the completions at the head of the queue that are errors, or those that are not. */
static ssize_t read_completions(char *out, size_t room, bool errors) {
    size_t count = 0;
    fabric_enter();
    if (!completion_peek()) progress();
    bool delivers = accesses_have_delivered();
    for (struct op *op; count < room && (op = completion_peek()) && !!op->error == errors; completion_drop()) {
        if (op->flags & WILDCARD) wildcard_hooks.reported(op->context);
        delivers |= report_completion(op, out, count++);
    }
    bool more = completion_peek();
    fabric_leave();
    if (delivers) shim_await_lease();
    return count ? (ssize_t)count : more && !errors ? -FI_EAVAIL : -FI_EAGAIN;
}

/* The rest fits libfabric's tables of calls to the functions above. */

/* A multi-receive buffer takes one message and is handed straight back, so only its first pages are ever touched. */
static ssize_t untagged_recvmsg(struct fid_ep *ep, const struct fi_msg *message, uint64_t flags) {
    return receive_message(FI_MSG | (flags & FI_MULTI_RECV), ONLY_PIECE(message), FI_ADDR_UNSPEC, 0, 0,
                           message->context);
}

static ssize_t untagged_send(struct fid_ep *ep, const void *bytes, size_t size, void *desc, fi_addr_t to,
                             void *context) {
    return send_message(FI_MSG | FI_COMPLETION, bytes, size, to, 0, 0, context);
}

static ssize_t untagged_inject(struct fid_ep *ep, const void *bytes, size_t size, fi_addr_t to) {
    return send_message(FI_MSG, bytes, size, to, 0, 0, NULL);
}

static ssize_t tagged_recv(struct fid_ep *ep, void *bytes, size_t room, void *desc, fi_addr_t from, uint64_t tag,
                           uint64_t ignore, void *context) {
    return receive_message(FI_TAGGED, (struct iovec){bytes, room}, from, tag, ignore, context);
}

static ssize_t tagged_recvmsg(struct fid_ep *ep, const struct fi_msg_tagged *message, uint64_t flags) {
    return receive_message(FI_TAGGED | (flags & (FI_PEEK | FI_CLAIM)), ONLY_PIECE(message), message->addr, message->tag,
                           message->ignore, message->context);
}

static ssize_t tagged_send(struct fid_ep *ep, const void *bytes, size_t size, void *desc, fi_addr_t to, uint64_t tag,
                           void *context) {
    return send_message(TRACKED, bytes, size, to, tag, 0, context);
}

static ssize_t tagged_senddata(struct fid_ep *ep, const void *bytes, size_t size, void *desc, uint64_t data,
                               fi_addr_t to, uint64_t tag, void *context) {
    return send_message(TRACKED | FI_REMOTE_CQ_DATA, bytes, size, to, tag, data, context);
}

static ssize_t tagged_sendmsg(struct fid_ep *ep, const struct fi_msg_tagged *message, uint64_t flags) {
    struct iovec from = ONLY_PIECE(message);
    return send_message(TRACKED | (flags & FI_REMOTE_CQ_DATA), from.iov_base, from.iov_len, message->addr, message->tag,
                        message->data, message->context);
}

static ssize_t tagged_inject(struct fid_ep *ep, const void *bytes, size_t size, fi_addr_t to, uint64_t tag) {
    return send_message(FI_TAGGED, bytes, size, to, tag, 0, NULL);
}

static ssize_t tagged_injectdata(struct fid_ep *ep, const void *bytes, size_t size, uint64_t data, fi_addr_t to,
                                 uint64_t tag) {
    return send_message(FI_TAGGED | FI_REMOTE_CQ_DATA, bytes, size, to, tag, data, NULL);
}

static ssize_t read_successes(struct fid_cq *queue, void *out, size_t room) {
    if (on_poll) on_poll();
    return read_completions(out, room, false);
}

static ssize_t read_error(struct fid_cq *queue, struct fi_cq_err_entry *out, uint64_t flags) {
    return read_completions((char *)out, 1, true);
}

struct fi_ops_msg untagged_calls = {sizeof untagged_calls, .recvmsg = untagged_recvmsg, .send = untagged_send,
                                    .inject = untagged_inject};
struct fi_ops_tagged tagged_calls = {
    sizeof tagged_calls,         .recv = tagged_recv,       .recvmsg = tagged_recvmsg, .send = tagged_send,
    .senddata = tagged_senddata, .sendmsg = tagged_sendmsg, .inject = tagged_inject,   .injectdata = tagged_injectdata};
struct fi_ops_cq completion_calls = {sizeof completion_calls, .read = read_successes, .readerr = read_error};
