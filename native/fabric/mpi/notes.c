#include "notes.h"

static struct note **place_of(struct notes *notes, long key) {
    struct note **at = &notes->lists[(unsigned long)key % NOTE_LISTS];
    while (*at && (*at)->key != key) at = &(*at)->next;
    return at;
}

void note_add(struct notes *notes, struct note *note) {
    fabric_enter();
    struct note **at = place_of(notes, note->key);
    note->next = *at;
    *at = note;
    notes->count++;
    fabric_leave();
}

static void *look_up(struct notes *notes, long key, bool takes) {
    if (!notes->count) return NULL;
    fabric_enter();
    struct note **at = place_of(notes, key), *note = *at;
    if (note && takes) {
        *at = note->next;
        notes->count--;
    }
    fabric_leave();
    return note;
}

void *note_find(struct notes *notes, long key) { return look_up(notes, key, false); }

void *note_take(struct notes *notes, long key) { return look_up(notes, key, true); }
