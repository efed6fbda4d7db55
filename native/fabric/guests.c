/* The guests that this process has met. Each gets the next index after the ranks' in the tables of peers. A guest's
 * mailbox is a file of its own, which the proxy makes before the guest starts and removes when it has ended. */
#include "fabric.h"

enum { BUCKETS = 2 * MAX_GUESTS_MET };
static struct guest { int id; struct mailbox *mailbox; } guests[MAX_GUESTS_MET];
static uint16_t buckets[BUCKETS]; /* an index of `guests`, plus one */
static size_t mailbox_bytes;
int guests_met;

int id_of(int peer) { return peer < node->ranks ? peer : guests[peer - node->ranks].id; }

int peer_of(int id) {
    if (id < FIRST_GUEST) return id;
    unsigned at = id * 2654435761U >> 8;
    while (buckets[at %= BUCKETS] && guests[buckets[at] - 1].id != id) at++;
    if (!buckets[at]) {
        if (guests_met == MAX_GUESTS_MET) die("one process may be connected to at most 16,384 spawned ones in its life");
        guests[guests_met].id = id;
        buckets[at] = ++guests_met;
        messages_meet(node->ranks + guests_met - 1);
    }
    return node->ranks + buckets[at] - 1;
}

static void unmap(struct guest *guest) {
    shim_exclude(guest->mailbox, 0);
    SYS(munmap, guest->mailbox, mailbox_bytes);
    guest->mailbox = NULL;
}

void guests_unmap(bool all) {
    for (struct guest *guest = guests; guest < guests + guests_met; guest++)
        if (guest->mailbox && (all || guest->mailbox->phase == ENDED)) unmap(guest);
}

struct mailbox *guest_mailbox(int peer) {
    struct guest *guest = &guests[peer - node->ranks];
    if (guest->mailbox && guest->mailbox->phase != ENDED) return guest->mailbox;
    guests_unmap(false);
    if ((guest->mailbox = map_run_file("mailbox.", guest->id, &mailbox_bytes))) shim_exclude(guest->mailbox, mailbox_bytes);
    return guest->mailbox;
}
