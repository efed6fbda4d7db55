/* The carrier over the site's own interconnect, through the lower half of port/port.h.
 *
 * - The proxies introduce two ranks. Their streams move here only once a packet of full size has passed each way.
 * - Packets are numbered, and each confirms those that came the other way. Nothing is sent twice: the proxy watches the
 *   counts, and ends the incarnation if they stand still.
 * - A packet is held in the rank's memory if it comes early, or up to a bound while the program is not in MPI.
 * - A parked rank goes on polling. Once all ranks' packets are confirmed, it hands what it holds to its proxy, which
 *   saves that with the other bytes in flight. The port stays open, and is in no image. */
#include "network.h"
#include "carriers.h"
#include "messages.h"
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { FIRST_RETRY_NS = 2000, LAST_RETRY_NS = 2000000, LAST_UNPROVEN_RETRY_NS = 500000000 };

struct held {
    struct held *next;
    uint64_t number;
    struct record record;
};

static struct pair {
    struct link *link;
    uint64_t address;
    uint64_t received, delivered; /* those between the two are held */
    uint64_t asked_for, answer_at; /* as `sent` in our last question, and in one of the peer's that is still open */
    struct held *first_held, *last_held;
    int heard, peer_has_heard;
    bool is_met, reads_stream, owes_status, owes_question, has_greeted, has_sent_check;
    int64_t retry_ns, retry_at_ns;
} pairs[MAX_LINKS];

static struct network_file *file; /* null unless this incarnation has a provider */
static size_t file_bytes;
static struct port *port; /* null unless it is open */
static int pair_count, own_pid;
static uint64_t orders_seen;
static bool is_to_open, may_owe, may_deliver, needs_shield;

#define EACH_PAIR(pair) for (struct pair *pair = pairs; pair < pairs + pair_count; pair++)

bool network_is_open(void) { return port; }

/* The port */

static void port_failed(const char *problem) {
    if (problem) strcpy(file->problem, problem);
    shim_half_drop();
    port = NULL;
    file->state = PORT_FAILED;
    hint_to_proxy("network");
}

static long call_port(half_function *function, long a, long b) {
    file->calls++;
    long result = needs_shield ? shim_half_call_shielded(function, a, b) : shim_half_call(function, a, b);
    file->calls++;
    if (*port->problem) {
        memcpy(file->problem, port->problem, sizeof file->problem);
        *port->problem = 0;
    }
    if (result == HALF_HAS_DIED) port_failed("the provider crashed");
    return result;
}

/* Sending */

static struct packet *next_packet(void) { return (struct packet *)port->packet; }

static size_t packet_room(void) { return port->packet_bytes - sizeof(struct packet); }

static bool send_packet(struct pair *pair, int kind, size_t length) {
    struct link *link = pair->link;
    *next_packet() =
        (struct packet){link->secret, link->sent, pair->received, node->epoch, self_id, length, kind, pair->heard};
    if (!pair->is_met) pair->is_met = !call_port(port->meet, (long)link->name, (long)&pair->address);
    return pair->is_met && !call_port(port->send, pair->address, sizeof(struct packet) + length);
}

static size_t send_piece(struct pair *pair, const struct iovec pieces[2]) {
    size_t length = MIN(pieces[0].iov_len + pieces[1].iov_len, packet_room()), first = MIN(length, pieces[0].iov_len);
    if (!port->free_slots && (long)(sizeof(struct packet) + length) > port->inject_bytes) return 0;
    memcpy(mempcpy(next_packet()->bytes, pieces[0].iov_base, first), pieces[1].iov_base, length - first);
    return send_packet(pair, STREAM, length) ? length : 0;
}

static size_t network_write(int peer, const struct iovec pieces[2]) {
    struct link *link = routes[peer].pair->link;
    if (link->has_gone) return pieces[0].iov_len + pieces[1].iov_len;
    hold_handlers_until_leave();
    size_t length = port ? send_piece(routes[peer].pair, pieces) : 0;
    link->sent_bytes += length;
    ++*(length ? &link->sent : &link->refused);
    return length;
}

static char check_byte(size_t at) { return at % 251; }

/* A check that hangs keeps its slot, so checks leave half of the slots to the streams. */
static bool send_check(struct pair *pair) {
    if (2 * port->free_slots <= port->slots) return false;
    for (size_t at = 0, room = packet_room(); at < room; at++) next_packet()->bytes[at] = check_byte(at);
    return send_packet(pair, CHECK, packet_room());
}

static bool owes_check(const struct pair *pair) { return pair->peer_has_heard && !pair->has_sent_check; }

static bool owes(const struct pair *pair) {
    return (pair->owes_status || pair->owes_question || owes_check(pair)) && !pair->link->has_gone;
}

/* A provider refuses packets while it connects. Each try may start a new connection, so the tries grow rarer. */
static void send_what_is_owed(void) {
    int64_t now = now_ns();
    may_owe = false;
    EACH_PAIR(pair) {
        if (port && owes(pair) && now >= pair->retry_at_ns) {
            int kind = pair->owes_question ? QUESTION : STATUS;
            if ((pair->owes_status || pair->owes_question) && send_packet(pair, kind, 0))
                pair->owes_status = pair->owes_question = false;
            if (port && owes_check(pair)) pair->has_sent_check = send_check(pair);
            int64_t longest_ns = pair->heard ? LAST_RETRY_NS : LAST_UNPROVEN_RETRY_NS;
            pair->retry_ns = owes(pair) ? MIN(pair->retry_ns * 5 / 4 + FIRST_RETRY_NS, longest_ns) : 0;
            pair->retry_at_ns = now + pair->retry_ns;
        }
        may_owe |= owes(pair);
    }
}

static bool is_unconfirmed(const struct link *link) { return link->confirmed < link->sent && !link->has_gone; }

/* Returns whether all that a peer may wait for is confirmed already. */
static bool ask_for_confirmations(void) {
    bool is_confirmed = true;
    EACH_PAIR(pair) {
        if (!is_unconfirmed(pair->link)) continue;
        is_confirmed &= pair->link->unneeded >= pair->link->sent;
        if (pair->asked_for < pair->link->sent) may_owe = pair->owes_question = true;
        pair->asked_for = pair->link->sent;
    }
    return is_confirmed;
}

static void follow_orders(void) {
    orders_seen = file->orders;
    for (; (uint64_t)pair_count < MIN(file->link_count, MAX_LINKS); pair_count++) {
        struct link *link = &file->links[pair_count];
        if (link->peer < 0 || link->peer >= node->ranks) die("the file of its network is damaged");
        pairs[pair_count] = (struct pair){link};
        routes[link->peer].pair = &pairs[pair_count];
    }
    EACH_PAIR(pair) {
        if (pair->link->greets && !pair->has_greeted) may_owe = pair->owes_status = pair->has_greeted = true;
    }
    ask_for_confirmations();
}

/* Receiving */

static size_t held_bytes(size_t length) { return offsetof(struct held, record) + record_span(length); }

static void hold(struct pair *pair, const struct packet *packet) {
    bool is_last = pair->first_held && pair->last_held->number < packet->sent;
    struct held **at = is_last ? &pair->last_held->next : &pair->first_held;
    while (*at && (*at)->number < packet->sent) at = &(*at)->next;
    if (packet->sent < pair->received || (*at && (*at)->number == packet->sent)) return;
    struct held *held = pool_alloc(held_bytes(packet->length));
    *held = (struct held){*at, packet->sent, {0, packet->sender, packet->length}};
    memcpy(held->record.bytes, packet->bytes, packet->length);
    *at = held;
    if (!held->next) pair->last_held = held;
    for (; held && held->number == pair->received; held = held->next) {
        pair->received++;
        file->unread_bytes += record_span(held->record.length);
    }
    may_deliver = true;
}

static void drop_first_held(struct pair *pair) {
    struct held *held = pair->first_held;
    pair->first_held = held->next;
    pool_free(held, held_bytes(held->record.length));
}

static bool deliver_held(void) {
    bool any = false;
    may_deliver = false;
    EACH_PAIR(pair) {
        for (; pair->reads_stream && pair->delivered < pair->received; pair->delivered++) {
            stream_read(pair->link->peer, pair->first_held->record.bytes, pair->first_held->record.length);
            file->unread_bytes -= record_span(pair->first_held->record.length);
            drop_first_held(pair);
            any = true;
        }
    }
    return any;
}

/* Addresses are used again, so a packet may come from any earlier epoch or job. Null for such a one. */
static struct pair *pair_of(const struct packet *packet, size_t bytes) {
    if (bytes < sizeof *packet || bytes != sizeof *packet + packet->length) return NULL;
    if (packet->secret != file->secret || packet->epoch != (uint32_t)node->epoch) return NULL;
    if (packet->sender >= node->ranks) return NULL;
    for (size_t at = 0; packet->kind == CHECK && at < packet->length; at++)
        if (packet->bytes[at] != check_byte(at)) return NULL;
    if (!routes[packet->sender].pair) follow_orders();
    return routes[packet->sender].pair;
}

static void advance_check(struct pair *pair, const struct packet *packet) {
    int heard = MAX(pair->heard, packet->kind == CHECK ? HEARD_CHECK : HEARD_GREETING);
    pair->owes_status |= heard > pair->heard;
    pair->heard = heard;
    pair->peer_has_heard = MAX(pair->peer_has_heard, packet->heard);
    pair->link->is_proven = heard == HEARD_CHECK && pair->peer_has_heard == HEARD_CHECK;
    may_owe = true;
}

static void packet_arrives(const struct packet *packet, size_t bytes, bool delivers) {
    struct pair *pair = pair_of(packet, bytes);
    if (!pair) return;
    if (!pair->link->is_proven) advance_check(pair, packet);
    pair->link->confirmed = MAX(pair->link->confirmed, packet->received);
    bool is_next = pair->reads_stream && !pair->first_held && packet->sent == pair->received;
    if (packet->kind == STREAM && delivers && is_next) {
        pair->delivered = ++pair->received;
        stream_read(packet->sender, packet->bytes, packet->length);
    } else if (packet->kind == STREAM) {
        hold(pair, packet);
    } else if (packet->kind == QUESTION) {
        pair->answer_at = MAX(pair->answer_at, packet->sent);
    }
    if (!pair->answer_at || pair->received < pair->answer_at) return;
    pair->answer_at = 0;
    may_owe = pair->owes_status = true;
}

static bool poll_port(bool delivers) {
    if (file->orders != orders_seen) follow_orders();
    long count = port ? call_port(port->poll, 0, 0) : 0;
    for (int i = 0; i < count; i++) packet_arrives(port->arrivals[i].iov_base, port->arrivals[i].iov_len, delivers);
    if (may_owe) send_what_is_owed();
    return count > 0;
}

/* Past the bound, data go to the receives that asked for them. To stop polling instead would tie up the senders' slots,
 * which serve their other peers too. */
bool network_stand_by(void) {
    enum { MOST_HELD_BYTES = 2 << 20 };
    return port && (file->unread_bytes > MOST_HELD_BYTES ? progress_on_standby() : poll_port(false));
}

/* Marks in the streams */

bool network_is_offered(int peer) {
    return routes[peer].carrier != &network_carrier && routes[peer].pair && routes[peer].pair->link->is_proven && port;
}

void network_take(int peer, uint64_t epoch) {
    if (epoch == node->epoch) routes[peer].carrier = &network_carrier;
}

void network_follows(int peer, uint64_t epoch) {
    if (epoch != node->epoch) return;
    if (!routes[peer].pair) die("a damaged message has come from another rank");
    may_deliver = routes[peer].pair->reads_stream = true;
    socket_is_left(peer);
}

/* A cut, and the end */

static bool write_held(void) {
    struct sockaddr_un path = run_path("drained.", self_id, -1);
    long fd = SYS(open, path.sun_path, O_RDWR | O_CLOEXEC), bytes = file->unread_bytes;
    long start = SYS(lseek, fd, 0, SEEK_END) == bytes ? SYS(mmap, 0, bytes, PROT_WRITE, MAP_SHARED, fd, 0) : -1;
    SYS(close, fd);
    if (start < 0) return !bytes;
    char *end = (char *)start;
    EACH_PAIR(pair) {
        for (struct held *held = pair->first_held; held && held->number < pair->received; held = held->next)
            end = mempcpy(end, &held->record, record_span(held->record.length));
    }
    SYS(munmap, start, bytes);
    return true;
}

/* Maps the file anew, with a lock of that type. Only the mapping keeps the lock, so that goes at an exec or an exit,
 * whatever the program has done with its descriptors, and no child has it. */
static bool map_with_lock(short type) {
    struct sockaddr_un path = run_path("network.", self_id, -1);
    long fd = SYS(open, path.sun_path, O_RDWR | O_CLOEXEC);
    bool is_done = !SYS(fcntl, fd, F_OFD_SETLK, &(struct flock){type}) &&
                   SYS(mmap, file, file_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, fd, 0) == (long)file;
    SYS(madvise, file, file_bytes, MADV_DONTFORK);
    SYS(close, fd);
    return is_done;
}

static bool is_own_network(void) { return file && own_pid == SYS(getpid); }

/* A child has a hole where the file was, which its own mappings may fill. */
void network_forget_in_child(void) {
    if (!own_pid) return;
    shim_exclude(file, 0);
    file = NULL;
    port = NULL;
    own_pid = 0;
}

static long drain(void) {
    enum { NAP_NS = 500000 };
    if (!is_own_network()) return SHIM_QUIESCED;
    int64_t order = file->hand_over;
    if (order && order != file->handed_over && -order != file->handed_over) {
        file->handed_over = write_held() ? order : -order;
        return SHIM_QUIESCED;
    }
    needs_shield = true;
    bool has_moved = poll_port(false);
    needs_shield = false;
    return has_moved ? 0 : NAP_NS;
}

static void remove_drained(void) {
    struct sockaddr_un path = run_path("drained.", self_id, -1);
    if (is_own_network()) SYS(unlink, path.sun_path);
}

bool network_has_finished(void) {
    if (!file) return true;
    bool has_finished = ask_for_confirmations(), was_finishing = file->is_finishing;
    file->is_finishing = !has_finished;
    if (!has_finished && !was_finishing) tell_proxy(" finishes ", 0);
    return has_finished;
}

/* The port stays open until the process ends, since that may begin another MPI session. */
__attribute__((destructor)) EXPORT void fabric_before_exit(void) {
    if (!port || !is_own_network() || own->phase != AFTER_MPI) return;
    fabric_enter();
    hold_handlers_until_leave();
    if (port) call_port(port->close, 0, 0);
    if (port) shim_half_drop();
    port = NULL;
    map_with_lock(F_UNLCK);
    fabric_leave();
}

/* The start */

__attribute__((weak, visibility("default"))) void __asan_init(void), __tsan_init(void);

/* A sanitizer's signal handlers would run on the half's thread pointer. */
static void open_port(void) {
    static const struct cut_hooks hooks = {drain, remove_drained};
    static bool has_hooks;
    is_to_open = false;
    struct sockaddr_un path = run_path("network.", self_id, -1);
    if (!(file = map_run_file(path, &file_bytes))) return;
    shim_exclude(file, file_bytes);
    if (__asan_init || __tsan_init) return port_failed("the program is built with a sanitizer");
    if (!has_hooks) shim_on_cut(&hooks);
    has_hooks = true;
    if (!map_with_lock(F_WRLCK)) return port_failed("it has too many open files");
    file->pid = own_pid = SYS(getpid);
    file->state = PORT_OPENING;
    if (!(port = shim_half_start(file->command, file_bytes - sizeof *file))) return port_failed("it did not start");
    needs_shield = true;
    long error = call_port(port->open, 0, 0);
    needs_shield = false;
    if (error) return port_failed(NULL);
    memcpy(file->name, port->name, sizeof file->name);
    file->state = PORT_OPEN;
    hint_to_proxy("network");
    after_fabric_leave = start_standing_by;
}

static void network_reset(void) {
    EACH_PAIR(pair) {
        while (pair->first_held) drop_first_held(pair);
    }
    if (file) shim_exclude(file, 0);
    if (file) SYS(munmap, file, file_bytes);
    file = NULL;
    port = NULL;
    orders_seen = pair_count = own_pid = 0;
    may_deliver = false;
}

void network_expect(void) { is_to_open = true; }

static bool network_read(int awaited_peer) {
    if (!file && !is_to_open) return false;
    hold_handlers_until_leave();
    if (is_to_open) open_port();
    bool any = file && poll_port(true);
    return (may_deliver && deliver_held()) || any;
}

/* No packet wakes a rank, so its naps are short: see waiting.c. */
static bool network_may_sleep(struct pollfd *watched, int *count) {
    release_handlers();
    return !may_deliver;
}

const struct carrier network_carrier = {network_reset, network_write, network_read, network_may_sleep};
