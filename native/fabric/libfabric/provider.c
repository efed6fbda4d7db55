/* The provider's description of itself, and its libfabric objects. There is one object of each kind. */
#include "provider.h"
#include <stdlib.h>
#include <string.h>

enum { INJECT_BYTES = 8192, QUEUE_ENTRIES = 1 << 16 };

int succeed() { return 0; }

int unsupported() { return -FI_ENOSYS; }

/* Addresses. A process's name is its id. */

static int own_name(fid_t endpoint, void *name, size_t *length) {
    size_t room = *length;
    *length = sizeof(int32_t);
    if (room < *length) return -FI_ETOOSMALL;
    memcpy(name, &(int32_t){own_id()}, *length);
    return 0;
}

static int insert_names(struct fid_av *av, const void *names, size_t count, fi_addr_t *out, uint64_t flags,
                        void *context) {
    fabric_enter();
    for (size_t i = 0; out && i < count; i++) out[i] = peer_of(((const int32_t *)names)[i]) + 1;
    fabric_leave();
    return count;
}

static int look_up_name(struct fid_av *av, fi_addr_t address, void *name, size_t *length) {
    fabric_enter();
    int32_t id = id_of(peer_at(address));
    fabric_leave();
    *length = MIN(*length, sizeof id);
    memcpy(name, &id, *length);
    return 0;
}

/* Objects */

static int close_endpoint(fid_t endpoint) {
    for (bool closed = false; !closed;) {
        fabric_enter();
        closed = !messages_copied() && network_has_finished();
        if (closed)
            transport_close();
        else
            progress();
        fabric_leave();
    }
    return 0;
}

static struct fid_av av = {FID(AV, succeed),
                           OPS(fi_ops_av, .insert = insert_names, .remove = succeed, .lookup = look_up_name)};
static struct fid_cq queue = {FID(CQ, succeed), &completion_calls};
static struct fid_cntr counter = {FID(CNTR, succeed), &counter_calls};
static struct fid_ep endpoint = {FID(EP, close_endpoint),
                                 OPS(fi_ops_ep, .cancel = cancel_receive, .getopt = unsupported, .setopt = succeed),
                                 OPS(fi_ops_cm, .getname = own_name),
                                 .msg = &untagged_calls,
                                 .rma = &rma_calls,
                                 .tagged = &tagged_calls};

static int open_endpoint(struct fid_domain *domain, struct fi_info *info, struct fid_ep **out, void *context) {
    fabric_enter();
    transport_open();
    fabric_leave();
    *out = &endpoint;
    return 0;
}

static int open_av(struct fid_domain *domain, struct fi_av_attr *attributes, struct fid_av **out, void *context) {
    *out = &av;
    return attributes->name ? -FI_ENOSYS : 0;
}

static int open_queue(struct fid_domain *domain, struct fi_cq_attr *attributes, struct fid_cq **out, void *context) {
    *out = &queue;
    return 0;
}

/* The MPI library counts from 0, also when the program starts MPI a second time through sessions. */
static int open_counter(struct fid_domain *domain, struct fi_cntr_attr *attributes, struct fid_cntr **out,
                        void *context) {
    fabric_enter();
    accesses_restart_count();
    fabric_leave();
    *out = &counter;
    return 0;
}

static struct fid_domain domain = {FID(DOMAIN, succeed),
                                   OPS(fi_ops_domain, .av_open = open_av, .cq_open = open_queue,
                                       .endpoint = open_endpoint, .cntr_open = open_counter, .scalable_ep = unsupported,
                                       .stx_ctx = unsupported),
                                   &region_calls};

static int open_domain(struct fid_fabric *fabric, struct fi_info *info, struct fid_domain **out, void *context) {
    *out = &domain;
    return 0;
}

static struct fid_fabric fabric = {FID(FABRIC, succeed), OPS(fi_ops_fabric, .domain = open_domain)};

struct fid_fabric *provider_fabric(void) {
    return &fabric;
}

/* Padded with zeros, because the MPI library was built with newer headers and so with longer structs. */
#define PADDED(type, ...) memcpy(calloc(1, 1024), &(struct type){__VA_ARGS__}, sizeof(struct type))

int describe_provider(uint32_t version, uint64_t wanted, struct fi_info **out) {
    uint64_t caps =
        FI_MSG | FI_TAGGED | FI_SEND | FI_RECV | FI_MULTI_RECV | FI_DIRECTED_RECV | FI_LOCAL_COMM | FI_REMOTE_COMM;
    bool has_rma = shim_level() >= SINCE_REMOTE_ACCESS;
    if (has_rma) caps |= FI_RMA | FI_READ | FI_WRITE | FI_REMOTE_READ | FI_REMOTE_WRITE;
    if (wanted & ~caps) return -FI_ENODATA;
    *out = PADDED(
        fi_info, .caps = caps, .mode = FI_CONTEXT,
        .tx_attr = PADDED(fi_tx_attr, .caps = caps, .msg_order = FI_ORDER_SAS, .inject_size = INJECT_BYTES,
                          .size = QUEUE_ENTRIES, .iov_limit = 1, .rma_iov_limit = has_rma),
        .rx_attr = PADDED(fi_rx_attr, .caps = caps, .msg_order = FI_ORDER_SAS, .size = QUEUE_ENTRIES, .iov_limit = 1),
        .ep_attr = PADDED(fi_ep_attr, .type = FI_EP_RDM, .max_msg_size = 1L << 46, .mem_tag_format = ~0UL,
                          .tx_ctx_cnt = 1, .rx_ctx_cnt = 1),
        .domain_attr = PADDED(
            fi_domain_attr, .name = strdup("towline"), .threading = FI_THREAD_DOMAIN, .av_type = FI_AV_TABLE,
            .control_progress = FI_PROGRESS_MANUAL, .data_progress = FI_PROGRESS_MANUAL, .resource_mgmt = FI_RM_ENABLED,
            .mr_mode = has_rma ? FI_MR_VIRT_ADDR | FI_MR_PROV_KEY : 0, .mr_key_size = 8, .cq_data_size = 8, .cq_cnt = 1,
            .ep_cnt = 1, .tx_ctx_cnt = 1, .rx_ctx_cnt = 1, .max_ep_tx_ctx = 1, .max_ep_rx_ctx = 1),
        .fabric_attr =
            PADDED(fi_fabric_attr, .name = strdup("towline"), .prov_name = strdup("towline"), .api_version = version));
    return 0;
}

/* openmpi/provider.c has its own of these two. */

EXPORT __attribute__((weak)) int fi_fabric(struct fi_fabric_attr *attributes, struct fid_fabric **out, void *context) {
    *out = provider_fabric();
    return 0;
}

EXPORT __attribute__((weak)) int fi_getinfo(uint32_t version, const char *host, const char *service, uint64_t flags,
                                            const struct fi_info *hints, struct fi_info **out) {
    return describe_provider(version, hints ? hints->caps : 0, out);
}
