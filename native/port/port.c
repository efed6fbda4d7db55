/* towline-port PROVIDER FABRIC PACKET_BYTES SLOTS PEERS: see port.h. FABRIC may be "any".
 *
 * It asks for the least that every provider has: messages on one reliable endpoint, and manual progress. They are
 * copied through one arena that is registered once, so a device never touches the program's memory. */
#include "port.h"
#include <dlfcn.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_endpoint.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PROVIDER = 1, FABRIC, PACKET_BYTES, SLOTS, PEERS, ARGUMENTS };

struct slot {
    _Alignas(64) struct fi_context2 context; /* the provider's, while it has the slot */
    struct slot *next;
    char *bytes;
};

static struct port port;
static char **settings;
static void *library;
static struct fi_info *info;
static struct fid_fabric *fabric;
static struct fid_domain *domain;
static struct fid_av *addresses;
static struct fid_cq *completions;
static struct fid_ep *endpoint;
static struct fid_mr *region;
static struct slot *slots; /* those that send come first */
static struct slot *filling, *unused, *unposted;

#define FROM_LIBRARY(name) ((typeof(name) *)dlsym(library, #name))
#define FAILS(call) fails(call, #call)

static bool fails(long result, const char *call) {
    if (result < 0 && result != -FI_EAGAIN)
        snprintf(port.problem, sizeof port.problem, "%.*s: %s", (int)strcspn(call, "("), call,
                 FROM_LIBRARY(fi_strerror)(-result));
    return result < 0;
}

static void push(struct slot **list, struct slot *slot) {
    slot->next = *list;
    *list = slot;
}

static bool is_for_receiving(const struct slot *slot) { return slot > slots + port.slots; }

static void take_back(struct slot *slot) {
    push(is_for_receiving(slot) ? &unposted : &unused, slot);
    port.free_slots += !is_for_receiving(slot);
}

static void take_next_to_fill(void) {
    filling = unused;
    unused = unused->next;
    port.packet = filling->bytes;
    port.free_slots--;
}

static long send_packet(long address, long length) {
    if (length <= port.inject_bytes) return -FAILS(fi_inject(endpoint, port.packet, length, address));
    if (!unused || FAILS(fi_send(endpoint, port.packet, length, fi_mr_desc(region), address, filling))) return -1;
    take_next_to_fill();
    return 0;
}

static void post_receives(void) {
    for (struct slot *slot; (slot = unposted); unposted = slot->next)
        if (FAILS(fi_recv(endpoint, slot->bytes, port.packet_bytes, fi_mr_desc(region), FI_ADDR_UNSPEC, slot))) return;
}

/* The layer above finds out whether a packet that matters is lost. An injected one has no slot. */
static void read_error(void) {
    struct fi_cq_err_entry error = {0};
    if (FAILS(fi_cq_readerr(completions, &error, 0))) return;
    fails(-abs(error.err), "a transfer");
    struct slot *slot = error.op_context;
    if (slot >= slots && slot <= slots + 2 * port.slots) take_back(slot);
}

static long poll_port(long unused_a, long unused_b) {
    struct fi_cq_msg_entry entries[MAX_ARRIVALS];
    post_receives();
    long count = fi_cq_read(completions, entries, MAX_ARRIVALS), arrived = 0;
    if (fails(count, "fi_cq_read") && count == -FI_EAVAIL) read_error();
    for (int i = 0; i < count; i++) {
        struct slot *slot = entries[i].op_context;
        if (is_for_receiving(slot)) port.arrivals[arrived++] = (struct iovec){slot->bytes, entries[i].len};
        if (slot) take_back(slot);
    }
    return arrived;
}

static long meet(long name, long address) {
    return fi_av_insert(addresses, (void *)name, 1, (fi_addr_t *)address, 0, NULL) == 1 ? 0 : -1;
}

static bool find_provider(void) {
    struct fi_info *hints = FROM_LIBRARY(fi_dupinfo)(NULL);
    hints->caps = FI_MSG;
    hints->mode = FI_CONTEXT | FI_CONTEXT2;
    hints->ep_attr->type = FI_EP_RDM;
    hints->domain_attr->threading = FI_THREAD_DOMAIN;
    hints->domain_attr->control_progress = hints->domain_attr->data_progress = FI_PROGRESS_MANUAL;
    hints->domain_attr->resource_mgmt = FI_RM_ENABLED;
    hints->domain_attr->mr_mode = FI_MR_LOCAL | FI_MR_ALLOCATED | FI_MR_VIRT_ADDR | FI_MR_PROV_KEY | FI_MR_ENDPOINT;
    hints->fabric_attr->prov_name = settings[PROVIDER];
    hints->fabric_attr->name = strcmp(settings[FABRIC], "any") ? settings[FABRIC] : NULL;
    return !fails(FROM_LIBRARY(fi_getinfo)(FI_VERSION(1, 11), NULL, NULL, 0, hints, &info), "fi_getinfo");
}

static bool open_endpoint(void) {
    struct fi_av_attr book = {.type = info->domain_attr->av_type, .count = atol(settings[PEERS])};
    struct fi_cq_attr queue = {.size = 8 * port.slots + 1024, .format = FI_CQ_FORMAT_MSG, .wait_obj = FI_WAIT_NONE};
    return !(fails(FROM_LIBRARY(fi_fabric)(info->fabric_attr, &fabric, NULL), "fi_fabric") ||
             FAILS(fi_domain(fabric, info, &domain, NULL)) || FAILS(fi_av_open(domain, &book, &addresses, NULL)) ||
             FAILS(fi_cq_open(domain, &queue, &completions, NULL)) ||
             FAILS(fi_endpoint(domain, info, &endpoint, NULL)) || FAILS(fi_ep_bind(endpoint, &addresses->fid, 0)) ||
             FAILS(fi_ep_bind(endpoint, &completions->fid, FI_TRANSMIT | FI_RECV)) || FAILS(fi_enable(endpoint)) ||
             FAILS(fi_getname(&endpoint->fid, port.name, &(size_t){sizeof port.name})));
}

static bool register_arena(void) {
    size_t count = 2 * port.slots + 1, stride = (port.packet_bytes + 63) & -64, bytes = count * stride;
    char *arena = mmap(NULL, bytes + count * sizeof *slots, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (arena == MAP_FAILED) return !fails(-FI_ENOMEM, "mmap");
    if (FAILS(fi_mr_reg(domain, arena, bytes, FI_SEND | FI_RECV, 0, 1, 0, &region, NULL))) return false;
    if (info->domain_attr->mr_mode & FI_MR_ENDPOINT)
        if (FAILS(fi_mr_bind(region, &endpoint->fid, 0)) || FAILS(fi_mr_enable(region))) return false;
    slots = (struct slot *)(arena + bytes);
    for (size_t i = 0; i < count; i++) {
        slots[i].bytes = arena + i * stride;
        take_back(&slots[i]);
    }
    return true;
}

static long open_port(long unused_a, long unused_b) {
    library = dlopen("libfabric.so.1", RTLD_NOW);
    if (!library) snprintf(port.problem, sizeof port.problem, "%s", dlerror());
    if (!library || !find_provider() || !open_endpoint() || !register_arena()) return -1;
    port.inject_bytes = info->tx_attr->inject_size;
    take_next_to_fill();
    post_receives();
    return 0;
}

/* A region that is bound to the endpoint must be closed before it, and any other after it. */
static long close_port(long unused_a, long unused_b) {
    bool is_bound = info->domain_attr->mr_mode & FI_MR_ENDPOINT;
    struct fid *first = is_bound ? &region->fid : &endpoint->fid, *second = is_bound ? &endpoint->fid : &region->fid;
    struct fid *all[] = {first, second, &completions->fid, &addresses->fid, &domain->fid, &fabric->fid};
    for (size_t i = 0; i < sizeof all / sizeof *all; i++)
        if (FAILS(fi_close(all[i]))) return -1;
    return 0;
}

int main(int argc, char **argv) {
    if (argc != ARGUMENTS) return 2;
    settings = argv;
    port = (struct port){open_port, close_port, meet, send_packet, poll_port};
    port.packet_bytes = atol(argv[PACKET_BYTES]);
    port.slots = atol(argv[SLOTS]);
    return syscall(SYS_pause, &port);
}
