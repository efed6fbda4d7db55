/* A libfabric provider with one reliable endpoint. It takes the place of fi_getinfo and fi_fabric, so the real
 * libfabric never starts: no probing of devices, no threads, and nothing that an image could not hold. */
#include "fabric.h"
#include <rdma/fabric.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_tagged.h>
#include <stdlib.h>
#include <string.h>

enum { INJECT_BYTES = 8192, MAX_QUEUED_COPIES = 1024 };
static int open_endpoints;

/* An address is the peer, plus one because MPICH reads 0 as "not yet known". */
static int peer_at(fi_addr_t address) { return address == FI_ADDR_UNSPEC ? ANY_PEER : (int)address - 1; }

static ssize_t send_message(uint64_t flags, const void *buffer, size_t size, fi_addr_t to, uint64_t tag, uint64_t data,
                            void *context) {
    if (!(flags & FI_COMPLETION) && messages_copied() > MAX_QUEUED_COPIES) return -FI_EAGAIN;
    shim_enter();
    message_send(&(struct op){.context = context, .flags = flags | FI_SEND, .tag = tag, .data = data,
                              .buffer = (char *)buffer, .room = size, .size = size, .peer = peer_at(to)});
    note_send();
    shim_leave();
    return 0;
}

/* A multi-receive buffer takes one message and is handed straight back, so only its first pages are ever touched. */
static ssize_t receive_message(uint64_t flags, void *buffer, size_t room, fi_addr_t from, uint64_t tag, uint64_t ignore,
                               void *context) {
    shim_enter();
    if (flags & FI_PEEK) progress();
    message_receive(&(struct op){.context = context, .flags = flags | FI_RECV, .tag = tag, .ignore = ignore,
                                 .buffer = buffer, .room = room, .peer = peer_at(from)});
    shim_leave();
    return 0;
}

static ssize_t read_completions(char *out, size_t room, bool errors) {
    size_t each = errors ? offsetof(struct fi_cq_err_entry, err_data) : sizeof(struct fi_cq_tagged_entry), count = 0;
    bool received = false;
    shim_enter();
    if (!completion_peek()) progress();
    for (struct op *op; count < room && (op = completion_peek()) && !!op->error == errors; completion_drop()) {
        size_t length = MIN(op->size, op->room);
        struct fi_cq_err_entry entry = {op->context, op->flags & ~(FI_COMPLETION | FI_PEEK | FI_CLAIM), length,
                                        op->buffer, op->data, op->tag, op->size - length, op->error};
        memcpy(out + each * count++, &entry, each);
        if (op->error != FI_ENOMSG) note_completion(op->flags & FI_RECV), received |= !!(op->flags & FI_RECV);
    }
    bool more = completion_peek();
    shim_leave();
    if (received) shim_await_lease();
    return count ? (ssize_t)count : more && !errors ? -FI_EAVAIL : -FI_EAGAIN;
}

static ssize_t cancel(fid_t endpoint, void *context) {
    shim_enter();
    message_cancel(context);
    shim_leave();
    return 0;
}

static int close_endpoint(fid_t endpoint) {
    shim_enter();
    while (messages_copied()) progress(), shim_leave(), shim_enter();
    if (!--open_endpoints) own->phase = AFTER_MPI;
    shim_leave();
    return 0;
}

static int own_name(fid_t endpoint, void *name, size_t *length) {
    size_t room = *length;
    *length = sizeof(int32_t);
    return room < *length ? -FI_ETOOSMALL : (memcpy(name, &(int32_t){own_id()}, *length), 0);
}

static int insert_names(struct fid_av *av, const void *names, size_t count, fi_addr_t *out, uint64_t flags, void *context) {
    for (size_t i = 0; out && i < count; i++) out[i] = peer_of(((const int32_t *)names)[i]) + 1;
    return count;
}

static int look_up_name(struct fid_av *av, fi_addr_t address, void *name, size_t *length) {
    memcpy(name, &(int32_t){id_of(peer_at(address))}, *length = MIN(*length, sizeof(int32_t)));
    return 0;
}

/* The rest fits libfabric's tables of calls to the functions above. */
typedef struct fid_ep *EP;
typedef const void *IN;
#define FIRST(m) (m)->iov_count ? (m)->msg_iov->iov_base : NULL, (m)->iov_count ? (m)->msg_iov->iov_len : 0
#define TRACKED FI_TAGGED | FI_COMPLETION
static ssize_t m_recvmsg(EP e, const struct fi_msg *m, uint64_t f) { return receive_message(FI_MSG | (f & FI_MULTI_RECV), FIRST(m), FI_ADDR_UNSPEC, 0, 0, m->context); }
static ssize_t m_send(EP e, IN b, size_t n, void *d, fi_addr_t a, void *c) { return send_message(FI_MSG | FI_COMPLETION, b, n, a, 0, 0, c); }
static ssize_t m_inject(EP e, IN b, size_t n, fi_addr_t a) { return send_message(FI_MSG, b, n, a, 0, 0, NULL); }
static ssize_t t_recv(EP e, void *b, size_t n, void *d, fi_addr_t a, uint64_t t, uint64_t i, void *c) { return receive_message(FI_TAGGED, b, n, a, t, i, c); }
static ssize_t t_recvmsg(EP e, const struct fi_msg_tagged *m, uint64_t f) { return receive_message(FI_TAGGED | (f & (FI_PEEK | FI_CLAIM)), FIRST(m), m->addr, m->tag, m->ignore, m->context); }
static ssize_t t_send(EP e, IN b, size_t n, void *d, fi_addr_t a, uint64_t t, void *c) { return send_message(TRACKED, b, n, a, t, 0, c); }
static ssize_t t_senddata(EP e, IN b, size_t n, void *d, uint64_t x, fi_addr_t a, uint64_t t, void *c) { return send_message(TRACKED | FI_REMOTE_CQ_DATA, b, n, a, t, x, c); }
static ssize_t t_sendmsg(EP e, const struct fi_msg_tagged *m, uint64_t f) { return send_message(TRACKED | (f & FI_REMOTE_CQ_DATA), FIRST(m), m->addr, m->tag, m->data, m->context); }
static ssize_t t_inject(EP e, IN b, size_t n, fi_addr_t a, uint64_t t) { return send_message(FI_TAGGED, b, n, a, t, 0, NULL); }
static ssize_t t_injectdata(EP e, IN b, size_t n, uint64_t x, fi_addr_t a, uint64_t t) { return send_message(FI_TAGGED | FI_REMOTE_CQ_DATA, b, n, a, t, x, NULL); }
static ssize_t cq_read(struct fid_cq *q, void *out, size_t n) { return read_completions(out, n, false); }
static ssize_t cq_readerr(struct fid_cq *q, struct fi_cq_err_entry *out, uint64_t f) { return read_completions((char *)out, 1, true); }
static int succeed() { return 0; }
static int unsupported() { return -FI_ENOSYS; }

#define OPS(type, ...) &(struct type){sizeof(struct type), __VA_ARGS__}
#define FID(class, on_close) {FI_CLASS_##class, NULL, OPS(fi_ops, .close = on_close, .bind = succeed, .control = succeed, .ops_open = unsupported)}
static struct fid_av av = {FID(AV, succeed), OPS(fi_ops_av, .insert = insert_names, .remove = succeed, .lookup = look_up_name)};
static struct fid_cq cq = {FID(CQ, succeed), OPS(fi_ops_cq, .read = cq_read, .readerr = cq_readerr)};
static struct fid_cntr counter = {FID(CNTR, succeed)}; /* MPICH opens one even without RMA */
static struct fid_ep endpoint = {
    FID(EP, close_endpoint), OPS(fi_ops_ep, .cancel = cancel, .getopt = unsupported, .setopt = succeed),
    OPS(fi_ops_cm, .getname = own_name), OPS(fi_ops_msg, .recvmsg = m_recvmsg, .send = m_send, .inject = m_inject),
    .tagged = OPS(fi_ops_tagged, .recv = t_recv, .recvmsg = t_recvmsg, .send = t_send, .senddata = t_senddata,
                  .sendmsg = t_sendmsg, .inject = t_inject, .injectdata = t_injectdata)};

static int open_endpoint(struct fid_domain *domain, struct fi_info *info, EP *out, void *context) {
    shim_enter();
    if (!node) carriers_open(), messages_open();
    open_endpoints++, own->phase = IN_MPI;
    shim_leave();
    return *out = &endpoint, 0;
}

static int open_av(struct fid_domain *d, struct fi_av_attr *a, struct fid_av **out, void *c) { return *out = &av, a->name ? -FI_ENOSYS : 0; }
static int open_cq(struct fid_domain *d, struct fi_cq_attr *a, struct fid_cq **out, void *c) { return *out = &cq, 0; }
static int open_counter(struct fid_domain *d, struct fi_cntr_attr *a, struct fid_cntr **out, void *c) { return *out = &counter, 0; }
static struct fid_domain domain = {
    FID(DOMAIN, succeed),
    OPS(fi_ops_domain, .av_open = open_av, .cq_open = open_cq, .endpoint = open_endpoint, .cntr_open = open_counter,
        .scalable_ep = unsupported, .stx_ctx = unsupported),
    OPS(fi_ops_mr, .reg = unsupported, .regv = unsupported, .regattr = unsupported)};
static int open_domain(struct fid_fabric *f, struct fi_info *i, struct fid_domain **out, void *c) { return *out = &domain, 0; }
static struct fid_fabric fabric = {FID(FABRIC, succeed), OPS(fi_ops_fabric, .domain = open_domain)};

EXPORT int fi_fabric(struct fi_fabric_attr *attributes, struct fid_fabric **out, void *context) { return *out = &fabric, 0; }

/* Padded with zeros, because MPICH was built with newer headers and so with longer structs. */
#define PADDED(type, ...) memcpy(calloc(1, 1024), &(struct type){__VA_ARGS__}, sizeof(struct type))

/* MPICH emulates what is not offered here, RMA and atomics included, with messages. */
EXPORT int fi_getinfo(uint32_t version, const char *host, const char *service, uint64_t flags, const struct fi_info *hints,
                      struct fi_info **out) {
    uint64_t caps = FI_MSG | FI_TAGGED | FI_SEND | FI_RECV | FI_MULTI_RECV | FI_DIRECTED_RECV | FI_LOCAL_COMM | FI_REMOTE_COMM;
    if (hints && hints->caps & ~caps) return -FI_ENODATA;
    *out = PADDED(fi_info, .caps = caps, .mode = FI_CONTEXT,
        .tx_attr = PADDED(fi_tx_attr, .caps = caps, .msg_order = FI_ORDER_SAS, .inject_size = INJECT_BYTES, .size = 1 << 16, .iov_limit = 1),
        .rx_attr = PADDED(fi_rx_attr, .caps = caps, .msg_order = FI_ORDER_SAS, .size = 1 << 16, .iov_limit = 1),
        .ep_attr = PADDED(fi_ep_attr, .type = FI_EP_RDM, .max_msg_size = 1L << 46, .mem_tag_format = ~0UL, .tx_ctx_cnt = 1, .rx_ctx_cnt = 1),
        .domain_attr = PADDED(fi_domain_attr, .name = strdup("towline"), .threading = FI_THREAD_DOMAIN, .av_type = FI_AV_TABLE,
            .control_progress = FI_PROGRESS_MANUAL, .data_progress = FI_PROGRESS_MANUAL, .resource_mgmt = FI_RM_ENABLED,
            .mr_key_size = 8, .cq_data_size = 8, .cq_cnt = 1, .ep_cnt = 1, .tx_ctx_cnt = 1, .rx_ctx_cnt = 1,
            .max_ep_tx_ctx = 1, .max_ep_rx_ctx = 1),
        .fabric_attr = PADDED(fi_fabric_attr, .name = strdup("towline"), .prov_name = strdup("towline"), .api_version = version));
    return 0;
}
