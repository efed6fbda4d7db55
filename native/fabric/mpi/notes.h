/* Tables of what Towline keeps about a library's objects, by handle or address. A note is the first field of its
 * owner's struct. Any thread may call these, but not between fabric_enter and fabric_leave. */
#ifndef TOWLINE_FABRIC_MPI_NOTES_H
#define TOWLINE_FABRIC_MPI_NOTES_H
#include "library.h"

enum { NOTE_LISTS = 251 };

struct note {
    long key;
    struct note *next;
};

struct notes {
    _Atomic long count;
    struct note *lists[NOTE_LISTS];
};

void note_add(struct notes *notes, struct note *note);
/* These two return null if no note has the key. */
void *note_find(struct notes *notes, long key);
void *note_take(struct notes *notes, long key);

#endif
