/* A reduction's operands are the leaves of a tree that only the call decides.
 *
 * A group holds its pieces: the values of the largest whole subtrees whose leaves are all its own. Going up, the pieces
 * of its subgroups meet at its owners, which fold those that are siblings. So every layout does the same folds. */
#include "planner.h"
#include <limits.h>

/* A small piece travels packed with others, so its mode follows it in memory. This keeps the next one aligned. */
enum { MODE_ROOM_BYTES = 16 };

struct piece {
    int first, end; /* leaves */
    struct spot row; /* this rank's range of its value */
    long mode_at;
};

struct pieces {
    struct piece *at;
    int count;
};

static int first_rank(const struct planner *p) { return p->call->tree == BINOMIAL ? p->call->root : 0; }

/* How high in the tree the leaves on the two sides of this gap meet. */
static int height_at(const struct planner *p, int gap) {
    if (!gap || gap == p->ranks) return INT_MAX;
    if (p->call->tree == BINOMIAL) return __builtin_ctz(gap);
    int pairs = p->ranks - (1 << (31 - __builtin_clz(p->ranks)));
    return __builtin_ctz(gap < 2 * pairs ? gap : 2 * (gap - pairs));
}

static bool are_siblings(const struct planner *p, const struct piece *left, const struct piece *right) {
    int height = height_at(p, right->first);
    return left->end == right->first && height <= height_at(p, left->first) && height <= height_at(p, right->end);
}

/* Even a maximum does not quite commute, given a NaN. The operands' order here is that of MPICH's first rank. */
static struct piece parent_of(struct planner *p, struct piece left, struct piece right, size_t fold_bytes) {
    bool into_left = p->call->tree == BINOMIAL || height_at(p, right.first);
    struct piece from = into_left ? right : left, to = into_left ? left : right;
    if (fold_bytes) {
        struct step *fold = add_step(p, FOLD, 0, from.row, to.row, fold_bytes);
        fold->from_mode_at = from.mode_at;
        fold->to_mode_at = to.mode_at;
    }
    return (struct piece){left.first, right.end, to.row, to.mode_at};
}

/* Adds the next piece in the leaves' order, and joins it with its siblings. */
static void append_piece(struct planner *p, struct pieces *pieces, struct piece piece, size_t fold_bytes) {
    while (pieces->count && are_siblings(p, &pieces->at[pieces->count - 1], &piece))
        piece = parent_of(p, pieces->at[--pieces->count], piece, fold_bytes);
    pieces->at[pieces->count++] = piece;
}

/* The pieces of each subgroup of this rank's group, by subgroup. Their rows are still to be filled in. */
static struct pieces *pieces_below(struct planner *p, int level) {
    const int *group = p->levels[level].group, *below = p->levels[level - 1].group;
    struct pieces *by_subgroup = temporary(p, p->ranks, sizeof *by_subgroup);
    struct piece *room = temporary(p, p->ranks, sizeof *room);
    EACH (rank) by_subgroup[below[rank]].count++;
    EACH (rank) {
        by_subgroup[rank].at = room;
        room += by_subgroup[rank].count;
        by_subgroup[rank].count = 0;
    }
    EACH (leaf) {
        int rank = (leaf + first_rank(p)) % p->ranks;
        if (group[rank] == group[p->me]) append_piece(p, &by_subgroup[below[rank]], (struct piece){leaf, leaf + 1}, 0);
    }
    return by_subgroup;
}

static size_t packed_row_bytes(const struct planner *p) {
    return p->call->extent ? bytes_of(p, p->call->count) + MODE_ROOM_BYTES : 0;
}

/* Gives a subgroup's pieces adjacent rows of `elements` each. */
static void make_rows(struct planner *p, struct pieces *pieces, long elements) {
    size_t bytes = bytes_of(p, elements), stride = p->call->extent ? bytes + MODE_ROOM_BYTES : 0;
    struct spot block = scratch(p, pieces->count * stride);
    for (int i = 0; i < pieces->count; i++) {
        pieces->at[i].row = after(block, i * stride);
        pieces->at[i].mode_at = pieces->at[i].row.at + bytes;
    }
}

/* `range` counts elements of the whole vector. The two rows begin at its elements `from_low` and `to_low`. */
static void copy_pieces(struct planner *p, struct pieces from, long from_low, struct pieces to, long to_low,
                        struct range range) {
    for (int i = 0; p->call->extent && length_of(range) && i < from.count; i++) {
        copy(p, after(from.at[i].row, bytes_of(p, range.low - from_low)),
             after(to.at[i].row, bytes_of(p, range.low - to_low)), bytes_of(p, length_of(range)));
        copy(p, (struct spot){SCRATCH, from.at[i].mode_at}, (struct spot){SCRATCH, to.at[i].mode_at}, 1);
    }
}

/* A message for each piece and range, so that nothing is packed. */
static void pass_slices(struct planner *p, int level, struct pieces held, struct pieces *by_subgroup) {
    const struct level *here = &p->levels[level];
    struct range had = here[-1].owns[p->me], has = here->owns[p->me];
    for (int turn = 1; turn < p->ranks; turn++) {
        int from = (p->me + p->ranks - turn) % p->ranks;
        struct range range = passes(p, level, from, p->me);
        struct pieces theirs = by_subgroup[here[-1].group[from]];
        for (struct piece *piece = theirs.at; length_of(range) && piece < theirs.at + theirs.count; piece++)
            receive_from(p, from, after(piece->row, bytes_of(p, range.low - has.low)), bytes_of(p, length_of(range)))
                ->to_mode_at = piece->mode_at;
    }
    for (int turn = 1; turn < p->ranks; turn++) {
        int to = (p->me + turn) % p->ranks;
        struct range range = passes(p, level, p->me, to);
        for (struct piece *piece = held.at; length_of(range) && piece < held.at + held.count; piece++)
            send_to(p, to, after(piece->row, bytes_of(p, range.low - had.low)), bytes_of(p, length_of(range)))
                ->from_mode_at = piece->mode_at;
    }
    copy_pieces(p, held, had.low, by_subgroup[here[-1].group[p->me]], has.low, passes(p, level, p->me, p->me));
}

/* A message for each subgroup, with all of its pieces. */
static void pass_packed(struct planner *p, int level, struct pieces held, struct pieces *by_subgroup) {
    const struct level *here = &p->levels[level];
    size_t *sizes = temporary(p, p->ranks, sizeof *sizes);
    struct spot *spots = temporary(p, p->ranks, sizeof *spots);
    EACH (subgroup) {
        if (!by_subgroup[subgroup].count) continue;
        sizes[leader_of(p, level - 1, subgroup)] = by_subgroup[subgroup].count * packed_row_bytes(p);
        spots[leader_of(p, level - 1, subgroup)] = by_subgroup[subgroup].at->row;
    }
    struct range had = here[-1].owns[p->me];
    copy_pieces(p, held, 0, by_subgroup[here[-1].group[p->me]], 0, had);
    if (here->swaps && p->call->collective == ALLREDUCE) {
        swap_blocks(p, level, sizes, spots);
    } else if (length_of(here->owns[p->me])) {
        EACH (from)
            if (from != p->me && length_of(passes(p, level, from, p->me)))
                receive_from(p, from, spots[from], sizes[from]);
    } else if (length_of(had)) {
        send_to(p, leader_of(p, level, p->me), spots[p->me], sizes[p->me]);
    }
}

/* Takes this rank's range of its subgroup's pieces, and returns its range of its group's. */
static struct pieces fold_up(struct planner *p, int level, struct pieces held) {
    long elements = length_of(p->levels[level].owns[p->me]);
    int own_subgroup = p->levels[level - 1].group[p->me];
    struct pieces *by_subgroup = pieces_below(p, level);
    EACH (subgroup) {
        bool is_sent_packed = !p->plan.is_large && subgroup == own_subgroup;
        if (elements || is_sent_packed) make_rows(p, &by_subgroup[subgroup], elements ?: p->call->count);
    }
    if (p->plan.is_large)
        pass_slices(p, level, held, by_subgroup);
    else
        pass_packed(p, level, held, by_subgroup);
    struct pieces joined = {temporary(p, p->ranks, sizeof *joined.at)};
    if (!elements) return joined;
    wait_for_all(p);
    struct piece **by_leaf = temporary(p, p->ranks, sizeof *by_leaf);
    EACH (subgroup) {
        for (int i = 0; i < by_subgroup[subgroup].count; i++)
            by_leaf[by_subgroup[subgroup].at[i].first] = &by_subgroup[subgroup].at[i];
    }
    EACH (leaf)
        if (by_leaf[leaf]) append_piece(p, &joined, *by_leaf[leaf], bytes_of(p, elements));
    return joined;
}

static void reduce_part(struct planner *p, size_t at) {
    size_t bytes = bytes_of(p, p->call->count);
    p->plan.is_large = bytes >= 2 * (size_t)p->tuning->slice_bytes;
    p->top = 0;
    make_levels(p, bytes);
    choose_owners(p);
    p->output = p->call->collective == REDUCE && p->me != p->call->root ? scratch(p, bytes) : (struct spot){OUTPUT, at};
    struct pieces held = {&(struct piece){.row = {INPUT, at}, .mode_at = OWN_MODE_AT}, 1};
    for (int level = 1; level <= p->top; level++) held = fold_up(p, level, held);
    struct range owned = p->levels[p->top].owns[p->me];
    if (length_of(owned))
        copy(p, held.at->row, after(p->output, bytes_of(p, owned.low)), bytes_of(p, length_of(owned)));
    come_down(p);
}

/* The parts of a long vector use the same scratch memory, which so stays in the caches. Each would cross between sites. */
void plan_reduction(struct planner *p) {
    enum { MOST_PARTS = 64, LEAST_SLICES = 32 };
    const struct call *whole = p->call;
    struct call part = *whole;
    long parts = bytes_of(p, whole->count) / (MAX(p->ranks, LEAST_SLICES) * p->tuning->slice_bytes);
    if (parts < 2 || p->spans_sites || !whole->may_go_in_parts) return reduce_part(p, 0);
    size_t first_scratch = p->plan.scratch_bytes, most_scratch = 0;
    p->call = &part;
    for (long done = 0; done < whole->count; done += part.count) {
        part.count = MIN((whole->count / MIN(parts, MOST_PARTS) + SLICE_UNIT) & -SLICE_UNIT, whole->count - done);
        p->plan.scratch_bytes = first_scratch;
        reduce_part(p, bytes_of(p, done));
        wait_for_all(p);
        most_scratch = MAX(most_scratch, p->plan.scratch_bytes);
    }
    p->call = whole;
    p->plan.scratch_bytes = most_scratch;
    p->plan.is_large = false; /* so no receive is posted while an earlier part has its room */
}
