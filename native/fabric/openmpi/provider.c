/* The provider as Open MPI wants it: two endpoints with a queue each, and locking of its own. */
#include "openmpi.h"
#include <string.h>

static struct fi_ops_domain plain;
static struct fid_ep endpoints[2];
static int times_open[2];
static struct fi_ops endpoint_calls;
static int (*plain_close)(fid_t endpoint);

static int close_once(fid_t endpoint) {
    int *times = &times_open[(struct fid_ep *)endpoint - endpoints];
    if (!*times) return 0;
    --*times;
    return plain_close(endpoint);
}

/* While the tool interface is open, MPI_Finalize leaves the endpoints open. The rank would not count as finalized. */
void after_finalize(void) {
    for (int i = 0; i < 2; i++)
        while (times_open[i]) close_once(&endpoints[i].fid);
}

static int open_queue(struct fid_domain *domain, struct fi_cq_attr *attributes, struct fid_cq **out, void *context) {
    *out = attributes->format == FI_CQ_FORMAT_CONTEXT ? &access_queue : &message_queue;
    return 0;
}

static int open_endpoint(struct fid_domain *domain, struct fi_info *info, struct fid_ep **out, void *context) {
    bool is_for_accesses = info->caps & FI_ATOMIC;
    int error = plain.endpoint(domain, info, out, context);
    if (error) return error;
    *out = memcpy(&endpoints[is_for_accesses], *out, sizeof **out);
    times_open[is_for_accesses]++;
    endpoint_calls = *(*out)->fid.ops;
    plain_close = endpoint_calls.close;
    endpoint_calls.close = close_once;
    (*out)->fid.ops = &endpoint_calls;
    if (is_for_accesses)
        open_accesses(*out);
    else
        watch_acknowledgements(*out);
    return 0;
}

EXPORT int fi_fabric(struct fi_fabric_attr *attributes, struct fid_fabric **out, void *context) {
    struct fid_domain *domain;
    *out = provider_fabric();
    if (plain.size) return 0;
    (*out)->ops->domain(*out, NULL, &domain, NULL); /* there is only one */
    plain = *domain->ops;
    domain->ops->cq_open = open_queue;
    domain->ops->endpoint = open_endpoint;
    offer_accesses(domain);
    return 0;
}

EXPORT int fi_getinfo(uint32_t version, const char *host, const char *service, uint64_t flags,
                      const struct fi_info *hints, struct fi_info **out) {
    uint64_t wanted = hints ? hints->caps : 0;
    int error = describe_provider(version, wanted & ~FI_ATOMIC, out);
    if (error) return error;
    struct fi_info *info = *out;
    if (hints && hints->domain_attr && hints->domain_attr->threading == FI_THREAD_SAFE) {
        fabric_expect_threads();
        info->domain_attr->threading = FI_THREAD_SAFE;
    }
    info->caps |= wanted & FI_ATOMIC;
    info->tx_attr->op_flags = FI_DELIVERY_COMPLETE;
    info->tx_attr->inject_size = 0; /* an injected send is complete at once, so credits could not hold back a flood */
    if (!(wanted & FI_RMA)) info->domain_attr->mr_mode = 0;
    return 0;
}

/* Open MPI offers its memory hooks with this, which would start the real libfabric. */
EXPORT int fi_open(uint32_t version, const char *name, void *attributes, size_t size, uint64_t flags, struct fid **out,
                   void *context) {
    return -FI_ENOSYS;
}
