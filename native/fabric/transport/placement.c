#include "carriers.h"
#include <string.h>

static struct history {
    struct history *older;
    struct placement *placement;
    uint64_t highest_calls[CALL_COUNTERS]; /* when it began */
} * newest_placement;
static int placement_count;

static bool is_sound_placement(const struct placement *placement, size_t size) {
    if (size != sizeof *placement + node->ranks * sizeof(struct place)) return false;
    for (const struct place *place = placement->places; place < placement->places + node->ranks; place++)
        if ((uint32_t)place->node >= placement->nodes || (uint32_t)place->site >= placement->nodes) return false;
    return true;
}

void placement_load(void) {
    size_t size;
    if (shim_level() < SINCE_OWN_COLLECTIVES) return;
    void *file = map_run_file(run_path("fabric.placement", -1, -1), &size);
    if (!file) return;
    if (!is_sound_placement(file, size)) die("the file fabric.placement is damaged");
    struct history *entry = pool_alloc(sizeof *entry);
    *entry = (struct history){newest_placement, memcpy(pool_alloc(size), file, size)};
    memcpy(entry->highest_calls, own->highest_calls, sizeof own->highest_calls);
    SYS(munmap, file, size);
    newest_placement = entry;
    placement_count++;
}

int newest_generation(void) { return placement_count - 1; }

const struct placement *placement_of(int generation) {
    if (!placement_count) return NULL;
    if (generation < 0 || generation >= placement_count) die("a damaged message has come from another rank");
    struct history *entry = newest_placement;
    for (int newer = newest_generation() - generation; newer; newer--) entry = entry->older;
    return entry->placement;
}

int generation_for_call(uint32_t key, uint64_t number) {
    int counter = key % CALL_COUNTERS, generation = newest_generation();
    own->highest_calls[counter] = MAX(own->highest_calls[counter], number);
    for (struct history *entry = newest_placement; generation && number <= entry->highest_calls[counter]; generation--)
        entry = entry->older;
    return generation;
}

void count_generations_from(uint64_t epoch) {
    placement_count = 0;
    for (struct history *entry = newest_placement; entry && entry->placement->epoch >= epoch; entry = entry->older)
        placement_count++;
}
