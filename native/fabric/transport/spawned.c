/* The spawned processes that this process has met. Each gets the next index after the ranks' in the tables of peers.
 * Its mailbox is a file of its own, which the proxy makes before it starts and removes when it has ended. */
#include "carriers.h"

enum { BUCKETS = 2 * MAX_SPAWNED_MET };
static struct spawned {
    int id;
    struct mailbox *mailbox;
} spawned[MAX_SPAWNED_MET];
static uint16_t buckets[BUCKETS]; /* an index of `spawned`, plus one */
static size_t mailbox_bytes;
int spawned_met;

int id_of(int peer) { return peer < node->ranks ? peer : spawned[peer - node->ranks].id; }

int peer_of(int id) {
    if ((unsigned)rank_of(id) >= node->ranks) die("a record or a port names a process that is not of this job");
    if (id < FIRST_SPAWNED_ID) return id;
    unsigned at = (id * 2654435761U >> 8) % BUCKETS;
    while (buckets[at] && spawned[buckets[at] - 1].id != id) at = (at + 1) % BUCKETS;
    if (!buckets[at]) {
        if (spawned_met == MAX_SPAWNED_MET)
            die("one process may be connected to at most 16,384 spawned ones in its life");
        spawned[spawned_met].id = id;
        buckets[at] = ++spawned_met;
        route_reset(node->ranks + spawned_met - 1);
    }
    return node->ranks + buckets[at] - 1;
}

static void unmap_mailboxes(bool only_ended) {
    for (struct spawned *each = spawned; each < spawned + spawned_met; each++) {
        if (!each->mailbox || (only_ended && each->mailbox->phase != ENDED)) continue;
        shim_exclude(each->mailbox, 0);
        SYS(munmap, each->mailbox, mailbox_bytes);
        each->mailbox = NULL;
    }
}

void spawned_unmap_all(void) { unmap_mailboxes(false); }

struct mailbox *spawned_mailbox(int peer) {
    struct spawned *process = &spawned[peer - node->ranks];
    if (process->mailbox && process->mailbox->phase != ENDED) return process->mailbox;
    unmap_mailboxes(true);
    process->mailbox = map_run_file(run_path("mailbox.", process->id, -1), &mailbox_bytes);
    if (process->mailbox) shim_exclude(process->mailbox, mailbox_bytes);
    return process->mailbox;
}
