/* What run.c takes from communicators.c. */
#ifndef TOWLINE_FABRIC_COMMUNICATORS_H
#define TOWLINE_FABRIC_COMMUNICATORS_H
#include "run.h"

struct cached_plan {
    struct plan plan;
    struct call call;
    int users; /* the cache, and each call that is running it */
};

/* For the placement on which the communicator's ranks have agreed by now. */
struct cached_plan *plan_acquire(struct communicator *c, const struct call *call);
void plan_release(struct communicator *c, struct cached_plan *cached);

#endif
