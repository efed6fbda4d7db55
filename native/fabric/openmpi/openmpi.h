/* What only Open MPI needs. Its own library runs over the provider. These files take the place of mpich/ in
 * libtowline-openmpi.so. */
#ifndef TOWLINE_FABRIC_OPENMPI_H
#define TOWLINE_FABRIC_OPENMPI_H
#include "fabric/libfabric/provider.h"

#define NEEDS_MPICH \
    "with Open MPI, a job cannot spawn, connect, publish names or use sessions. Build the program with MPICH"

/* libfabric/provider.c */
struct fid_fabric *provider_fabric(void);
int describe_provider(uint32_t version, uint64_t wanted, struct fi_info **out);

/* objects.c */
bool is_version_4(void);
const char *class_name_of(const void *object);
const void *first_field_of(const void *object);
/* The size of that part of the object which the named class, or its own, declares. */
size_t size_as(const void *object, const char *class_name);

/* library.c. The caller frees the type, unless it is MPI_PACKED. */
struct plain_bytes {
    int count;
    long type;
};
struct plain_bytes describe_bytes(long bytes);

/* matched.c. For each matched receive that has ended. */
void unpack_matched(void *bytes, size_t length);

/* threads.c. The second is only for a read that has found something. */
void before_reading_messages(void);
void after_reading_messages(void);

/* completions.c. Open MPI has one queue for messages, and one for accesses to windows. */
extern struct fid_cq message_queue, access_queue;
/* Reports an access. Call it between fabric_enter and fabric_leave. */
void access_is_done(void *context);
/* Moves the transport's completions to those queues, and carries out the atomic operations among them. */
void sort_completions(void);

/* accesses.c */
void offer_accesses(struct fid_domain *domain);
void open_accesses(struct fid_ep *endpoint);
/* For the completion of an untagged message, which is about an atomic operation. */
void serve_atomic(int peer);
/* For a lock that the program holds, since another thread may release that. */
void forget_newest_lock(void);

/* acknowledgements.c. All but the first are called between fabric_enter and fabric_leave. */
void watch_acknowledgements(struct fid_ep *endpoint);
void note_claimed(const struct op *message);
void acknowledge_claimed(void);
bool owes_acknowledgements(void);

#endif
