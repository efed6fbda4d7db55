/* Stands in front of the real libfabric, and misbehaves as the file $FI_TEST_FAULT says, while that exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <rdma/fi_endpoint.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define REAL(name) ((typeof(name) *)dlsym(dlopen("/usr/lib/x86_64-linux-gnu/libfabric.so.1", RTLD_NOW), #name))
static struct fi_ops_fabric real_fabric, our_fabric;
static struct fi_ops_domain real_domain, our_domain;
static struct fi_ops_msg real_msg, our_msg;
static struct fi_ops_cq real_cq, our_cq;

static int fault_is(const char *name) {
    char text[32] = "";
    int fd = open(getenv("FI_TEST_FAULT"), O_RDONLY);
    if (fd < 0) return 0;
    read(fd, text, sizeof text - 1);
    close(fd);
    return !strcmp(text, name);
}

/* A packet with another secret is as good as lost. */
static void before_sending(const void *bytes, size_t size) {
    if (fault_is("lose") || (size > 2000 && fault_is("lose large"))) ++*(char *)bytes;
    if (fault_is("crash")) *(volatile int *)0 = 0;
    if (fault_is("abort") || (fault_is("needs loopback") && !getenv("PSM3_NIC_LOOPBACK"))) abort();
    while (fault_is("hang")) usleep(10000);
}

static ssize_t send_packet(struct fid_ep *ep, const void *bytes, size_t size, void *key, fi_addr_t to, void *context) {
    before_sending(bytes, size);
    return real_msg.send(ep, bytes, size, key, to, context);
}

static ssize_t inject(struct fid_ep *ep, const void *bytes, size_t size, fi_addr_t to) {
    before_sending(bytes, size);
    ssize_t error = real_msg.inject(ep, bytes, size, to);
    if (!error && fault_is("shuffle") && rand() % 4 == 0) real_msg.inject(ep, bytes, size, to);
    return error;
}

static ssize_t read_completions(struct fid_cq *cq, void *out, size_t room) {
    struct fi_cq_msg_entry *entries = out, first;
    ssize_t count = real_cq.read(cq, out, room);
    if (count > 1 && fault_is("shuffle")) first = entries[0], entries[0] = entries[count - 1], entries[count - 1] = first;
    return count;
}

static int open_queue(struct fid_domain *domain, struct fi_cq_attr *attr, struct fid_cq **cq, void *context) {
    int error = real_domain.cq_open(domain, attr, cq, context);
    if (!error) our_cq = real_cq = *(*cq)->ops, our_cq.read = read_completions, (*cq)->ops = &our_cq;
    return error;
}

static int open_endpoint(struct fid_domain *domain, struct fi_info *info, struct fid_ep **ep, void *context) {
    int error = real_domain.endpoint(domain, info, ep, context);
    if (!error) our_msg = real_msg = *(*ep)->msg, our_msg.send = send_packet, our_msg.inject = inject, (*ep)->msg = &our_msg;
    return error;
}

static int open_domain(struct fid_fabric *fabric, struct fi_info *info, struct fid_domain **domain, void *context) {
    int error = real_fabric.domain(fabric, info, domain, context);
    if (error) return error;
    our_domain = real_domain = *(*domain)->ops, our_domain.endpoint = open_endpoint, our_domain.cq_open = open_queue;
    (*domain)->ops = &our_domain;
    return 0;
}

/* As real providers do, it takes signals, prints, starts a thread, and keeps memory and descriptors for ever. */
static void take_liberties(void) {
    for (int number = 1; number < 32; number++) signal(number, (sighandler_t)abort);
    fputs("a provider's complaint\n", stderr);
    pthread_create(&(pthread_t){0}, 0, (void *(*)(void *))pause, 0);
    open("/dev/null", O_RDONLY);
    char *state = mmap(0, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    sprintf(state, "device state %d", 6 * 7);
    sprintf(malloc(100), "device state %d", 6 * 7);
}

int fi_fabric(struct fi_fabric_attr *attr, struct fid_fabric **fabric, void *context) {
    int error = fault_is("refuse") ? -FI_ENODEV : REAL(fi_fabric)(attr, fabric, context);
    if (fault_is("liberties")) take_liberties();
    if (!error) our_fabric = real_fabric = *(*fabric)->ops, our_fabric.domain = open_domain, (*fabric)->ops = &our_fabric;
    return error;
}

int fi_getinfo(uint32_t version, const char *node, const char *service, uint64_t flags, const struct fi_info *hints,
               struct fi_info **info) {
    return REAL(fi_getinfo)(version, node, service, flags, hints, info);
}

struct fi_info *fi_dupinfo(const struct fi_info *info) { return REAL(fi_dupinfo)(info); }

const char *fi_strerror(int error) { return REAL(fi_strerror)(error); }
