/* What the program towline-port offers as a lower half: packets over one endpoint of the site's libfabric. They arrive
 * once and whole, or not at all, and in any order. Shared with pilot/fabric/network/port.py. */
#ifndef TOWLINE_PORT_H
#define TOWLINE_PORT_H
#include "half.h"
#include <sys/uio.h>

enum { PORT_NAME_BYTES = 128, PORT_PROBLEM_BYTES = 256, MAX_ARRIVALS = 16 };

/* Each function returns less than 0 if it fails. */
struct port {
    half_function *open, *close;
    half_function *meet; /* (another port's name, where to put its address) */
    half_function *send; /* (address, length) of `packet`. It may work later if it fails */
    half_function *poll; /* returns the number of `arrivals`, which are valid until the next poll */
    char *packet;
    long packet_bytes;
    long inject_bytes; /* a longer packet needs a slot, until it has left */
    long slots, free_slots;
    struct iovec arrivals[MAX_ARRIVALS];
    char name[PORT_NAME_BYTES];
    char problem[PORT_PROBLEM_BYTES]; /* the newest error */
};

#endif
