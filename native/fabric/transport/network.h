/* The file `network.RANK`, which a rank shares with its proxy if it is to use a libfabric provider. The rank reports
 * there, and the proxy decides. Shared with pilot/fabric/network/rank_file.py. */
#ifndef TOWLINE_FABRIC_NETWORK_H
#define TOWLINE_FABRIC_NETWORK_H
#include "port/port.h"
#include <stdint.h>

enum { MAX_LINKS = 128 };
enum port_state { PORT_UNUSED, PORT_OPENING, PORT_OPEN, PORT_FAILED };

/* To one rank on another node. */
struct link {
    /* The proxy writes these. */
    int64_t peer;
    uint64_t secret; /* the peer's */
    uint64_t greets; /* the peer has its link already, so this rank speaks first */
    _Atomic uint64_t has_gone; /* the peer has ended, so nothing need reach it */
    _Atomic uint64_t unneeded; /* the peer has left MPI after so many packets were sent, so it waits for none of them */
    char name[PORT_NAME_BYTES];
    /* The rank writes these. All but the first count packets of the stream. */
    uint64_t sent_bytes, sent, confirmed, refused;
    uint64_t is_proven; /* a packet of full size has passed each way */
};

/* From PORT_OPENING until its process ends, the rank holds a lock on the file. */
struct network_file {
    /* The proxy writes these. */
    uint64_t secret; /* a packet without it is dropped. It is drawn anew for each step of each incarnation */
    _Atomic uint64_t orders; /* at each change the rank takes up new links, and asks for what is unconfirmed */
    _Atomic uint64_t link_count;
    _Atomic int64_t hand_over; /* a new number: the parked rank is to fill `drained.RANK` */
    /* The rank writes these. */
    _Atomic int64_t handed_over; /* that number, or minus it if the file could not be filled */
    _Atomic uint64_t state;
    uint64_t pid;
    uint64_t calls; /* twice those of the port, and one more during a call */
    uint64_t unread_bytes; /* of the records that it would hand over */
    uint64_t is_finishing;
    char name[PORT_NAME_BYTES], problem[PORT_PROBLEM_BYTES];
    struct link links[MAX_LINKS];
    char command[]; /* for shim_half_start */
};

/* How much of the check one rank has seen of another. */
enum { HEARD_NOTHING, HEARD_GREETING, HEARD_CHECK };

struct packet {
    uint64_t secret;
    uint64_t sent; /* how many STREAM packets the sender had sent before this one */
    uint64_t received; /* how many it has got from the receiver, without a gap */
    uint32_t epoch, sender;
    uint32_t length; /* of the bytes that follow */
    enum { STREAM, STATUS, QUESTION /* asks for a STATUS once all `sent` have come */, CHECK } kind : 16;
    uint16_t heard;
    char bytes[];
};

#endif
