/* Steps through a plan. */
#include "communicators.h"
#include <string.h>
#include <xmmintrin.h>

/* A call waits for its neighbours for about as long as the sends on sockets would take that they can save it. */
enum { PATIENCE_NS = 10000, PATIENCE_PER_STEP_NS = 1000 };

/* What each parcel carries beside its bytes. */
union note {
    struct {
        uint8_t operand_mode, sender_mode;
        bool modes_differ, : 1, was_truncated : 1;
        int32_t generation;
    };
    uint64_t word;
};

/* Floating-point modes: flushing to zero and rounding in the SSE unit, and precision and rounding in the x87 unit. */

enum { SSE_FLUSH_AND_ROUNDING = 0xe000, SSE_ZERO_OPERANDS = 0x40, X87_MODES = 0xf00 };

static uint16_t x87_control(void) {
    uint16_t control;
    __asm__ volatile("fnstcw %0" : "=m"(control));
    return control;
}

static uint8_t current_mode(void) {
    unsigned sse = _mm_getcsr();
    return (sse & SSE_FLUSH_AND_ROUNDING) >> 8 | (sse & SSE_ZERO_OPERANDS) >> 2 | (x87_control() & X87_MODES) >> 8;
}

static void set_mode(unsigned mode) {
    unsigned others = _mm_getcsr() & ~(SSE_FLUSH_AND_ROUNDING | SSE_ZERO_OPERANDS);
    _mm_setcsr(others | (mode << 8 & SSE_FLUSH_AND_ROUNDING) | (mode << 2 & SSE_ZERO_OPERANDS));
    uint16_t control = (x87_control() & ~X87_MODES) | (mode << 8 & X87_MODES);
    __asm__ volatile("fldcw %0" : : "m"(control));
}

/* Steps */

static char *address_of(const struct run *run, struct spot spot) {
    return (spot.base == SCRATCH ? run->scratch : spot.base == INPUT ? (char *)run->input : run->output) + spot.at;
}

static uint64_t tag_of(const struct run *run, int ordinal) {
    uint64_t within_context = ((uint64_t)run->number << ORDINAL_BITS | ordinal) % (1UL << CALL_BITS);
    return (uint64_t)run->communicator->context << CALL_BITS | within_context;
}

static struct parcel parcel_of(const struct run *run, int at) {
    const struct step *step = &run->plan->plan.steps[at];
    return (struct parcel){run->communicator->peers[step->rank], tag_of(run, step->ordinal), address_of(run, step->to),
                           step->bytes, &run->receipts[at]};
}

static void send_step(struct run *run, const struct step *step) {
    union note note = {.word = 0};
    note.operand_mode = step->from_mode_at == NO_MODE ? 0 : run->scratch[step->from_mode_at];
    note.sender_mode = run->mode;
    note.modes_differ = run->modes_differ;
    note.generation = run->heard_generation;
    note.was_truncated = run->too_long && !is_varied(run->call.collective) && shim_level() >= SINCE_TRUNCATION_NOTES;
    struct parcel parcel = parcel_of(run, run->next_step);
    parcel.size -= run->missing_bytes;
    parcel.relay = run->communicator->peers[step->relay];
    if (step->relay != run->communicator->layout.me) meet_at_stage(parcel.relay, tag_of(run, HAS_ENTERED), run->until_ns);
    parcel_send(&parcel, note.word, !run->plan->plan.spares_receiver);
}

static void take_note(struct run *run, const struct step *step, const struct receipt *receipt) {
    union note note = {.word = receipt->note};
    if (step->to_mode_at != NO_MODE) run->scratch[step->to_mode_at] = note.operand_mode;
    run->modes_differ |= note.modes_differ || note.sender_mode != run->mode;
    run->heard_generation = MAX(run->heard_generation, note.generation);
    run->too_long |= receipt->size > step->bytes || note.was_truncated;
    run->too_short |= receipt->size < step->bytes;
    if (run->filled && step->to.base == OUTPUT && receipt->size < step->bytes)
        run->filled[step->rank].bytes = receipt->size;
    if (run->too_short && run->call.collective == BROADCAST && !run->plan->plan.is_large)
        run->missing_bytes = step->bytes - receipt->size;
}

/* `thread_mode` is the one that the thread has now. */
static void fold_step(struct run *run, const struct step *step, uint8_t *thread_mode) {
    uint8_t *modes = (uint8_t *)run->scratch;
    uint8_t mode = modes[step->to_mode_at] = MIN(modes[step->from_mode_at], modes[step->to_mode_at]);
    if (mode != *thread_mode) set_mode(mode);
    *thread_mode = mode;
    long count = step->bytes == (size_t)run->call.extent ? 1 : step->bytes / run->call.extent;
    run->fold(address_of(run, step->from), address_of(run, step->to), count, run->type, run->op);
}

/* Looks at each message that has begun since the last WAIT. True if all have ended. */
static bool all_have_ended(struct run *run) {
    const struct step *steps = run->plan->plan.steps;
    const int *peers = run->communicator->peers;
    bool all = true;
    run->awaited = NO_PEER;
    for (int at = run->first_awaited; at < run->next_step; at++)
        if (steps[at].verb == RECEIVE && run->receipts[at].state == NOT_POSTED)
            parcel_prefetch(peers[steps[at].rank], steps[at].bytes);
    for (int at = run->first_awaited; at < run->next_step; at++) {
        struct receipt *receipt = &run->receipts[at];
        if (steps[at].verb == RECEIVE && receipt->state < ENDED_UNSEEN) {
            struct parcel parcel = parcel_of(run, at);
            parcel_look(&parcel);
        }
        if (steps[at].verb == RECEIVE && receipt->state == ENDED_UNSEEN) {
            take_note(run, &steps[at], receipt);
            receipt->state = ENDED_SEEN;
        }
        if ((steps[at].verb == SEND || steps[at].verb == RECEIVE) && receipt->state < ENDED_UNSEEN) {
            int peer = peers[steps[at].rank];
            bool is_only_source = !run->call.may_relay && (run->awaited == NO_PEER || run->awaited == peer);
            if (is_remote(peer)) run->awaited = is_only_source ? peer : ANY_PEER;
            all = false;
        }
        if (all) run->first_awaited = at + 1;
    }
    return all;
}

/* Only a large receive is posted, since a large message that came before its receive would be copied twice. */
static void post_if_large(struct run *run, int at) {
    const struct step *step = &run->plan->plan.steps[at];
    if (step->verb != RECEIVE || step->bytes <= SMALL_PARCEL_BYTES || run->receipts[at].state != NOT_POSTED) return;
    struct parcel parcel = parcel_of(run, at);
    parcel_receive(&parcel);
}

static bool take_steps(struct run *run) {
    const struct plan *plan = &run->plan->plan;
    uint8_t program_mode = current_mode(), thread_mode = program_mode;
    for (; run->next_step < plan->count; run->next_step++) {
        const struct step *step = &plan->steps[run->next_step];
        if (step->verb == WAIT && !all_have_ended(run)) break;
        if (step->verb == SEND) send_step(run, step);
        if (step->verb == RECEIVE) post_if_large(run, run->next_step);
        if (step->verb == FOLD) fold_step(run, step, &thread_mode);
        if (step->verb == MEET)
            meet_at_stage(run->communicator->peers[step->rank], tag_of(run, step->ordinal), run->until_ns);
        if (step->verb != COPY) continue;
        char *from = address_of(run, step->from), *to = address_of(run, step->to);
        if (from != to) memmove(to, from, step->bytes);
    }
    if (thread_mode != program_mode) set_mode(program_mode);
    return run->next_step == plan->count;
}

/* A call's life */

static bool all_hear_all(const struct call *call) {
    return call->collective == ALLREDUCE || call->collective == ALLGATHER || call->collective == ALLTOALL;
}

static bool all_hear_root(const struct call *call) {
    return call->collective == BROADCAST || call->collective == SCATTER;
}

static size_t memory_bytes(const struct plan *plan) {
    return plan->scratch_bytes + plan->count * sizeof(struct receipt);
}

static void note_needed_ranks(const struct communicator *c, const struct call *call) {
    bool root_hears_all = call->collective == REDUCE || call->collective == GATHER;
    if (all_hear_all(call) || (root_hears_all && call->root == c->layout.me)) depend_on(c->peers, c->layout.ranks);
    if (all_hear_root(call)) depend_on(&c->peers[call->root], 1);
}

void run_begin(struct run *run) {
    struct communicator *c = run->communicator;
    if (run->blocks) note_needed_ranks(c, &run->call);
    run->number = c->calls_begun++;
    run->mode = current_mode();
    run->awaited = ANY_PEER;
    c->silent_calls = all_hear_all(&run->call) || all_hear_root(&run->call) ? 0 : c->silent_calls + 1;
    if (c->silent_calls)
        run->heard_generation = generation_for_call(c->context + c->peers[0], c->silent_calls);
    else if (all_hear_all(&run->call) || run->call.root == c->layout.me)
        run->heard_generation = newest_generation();
    c->unfinished_calls++;
}

/* False if earlier calls may yet change the layout that this one must use. */
static bool start_steps(struct run *run) {
    struct communicator *c = run->communicator;
    struct recent_call *recent = &c->recent[run->number % MOST_OVERLAPPING];
    if (run->number != c->calls_planned || recent->is_running) return false;
    c->agreed_generation = MAX(c->agreed_generation, recent->heard); /* at the same call on all ranks */
    c->calls_planned++;
    recent->is_running = true;
    run->call.may_relay = is_varied(run->call.collective) && run->blocks && shim_level() >= SINCE_RELAYED_PARCELS;
    run->call.may_go_in_parts = shim_level() >= SINCE_REDUCTIONS_IN_PARTS;
    run->plan = plan_acquire(c, &run->call);
    const struct plan *plan = &run->plan->plan;
    run->scratch = pool_alloc(memory_bytes(plan));
    run->scratch[OWN_MODE_AT] = run->mode;
    run->receipts = memset(run->scratch + plan->scratch_bytes, 0, plan->count * sizeof(struct receipt));
    for (int at = 0; plan->is_large && at < plan->count; at++) post_if_large(run, at);
    note_send();
    if (run->call.may_relay) run->until_ns = now_ns() + PATIENCE_NS + plan->count * PATIENCE_PER_STEP_NS;
    run->is_relay = plan->is_relay && relay_open(tag_of(run, 0));
    return true;
}

static void finish(struct run *run) {
    struct communicator *c = run->communicator;
    struct recent_call *recent = &c->recent[run->number % MOST_OVERLAPPING];
    *recent = (struct recent_call){false, run->heard_generation};
    if (run->blocks) c->agreed_generation = MAX(c->agreed_generation, recent->heard);
    if (run->blocks && all_hear_all(&run->call)) c->modes_differ |= run->modes_differ;
    if (run->blocks) depend_on(NULL, 0);
    c->unfinished_calls--;
    pool_free(run->scratch, memory_bytes(&run->plan->plan));
    plan_release(c, run->plan);
}

bool run_advance(struct run *run) {
    if (!run->plan && !start_steps(run)) return false;
    if (!take_steps(run) || (run->is_relay && !relay_close())) return false;
    finish(run);
    return true;
}
