/* What stdio still holds at a restart marker dates from before the restart state, so no restart would write it again. */
#include "call.h"
#include <stdio.h>
#include <stdio_ext.h>

extern FILE *_IO_list_all;
void _IO_list_lock(void), _IO_list_unlock(void);

static int is_forked; /* the buffers may be the parent's, which will write them too */

void note_forked(void) { is_forked = 1; }

/* glibc's lock is two counters and the owner. That may be this thread, if it is in a signal handler. */
static int is_in_use(FILE *stream) { return !stream->_lock || ((void **)stream->_lock)[1]; }

/* Unlike fflush(NULL), it waits for no thread, such as one that reads stdin. */
void flush_streams(void) {
    if (is_forked || !has_own_memory()) return;
    _IO_list_lock();
    for (FILE *stream = _IO_list_all; stream; stream = stream->_chain) {
        if (stream->_fileno < 0 || is_in_use(stream) || ftrylockfile(stream)) continue;
        if (__fpending(stream)) fflush_unlocked(stream);
        funlockfile(stream);
    }
    _IO_list_unlock();
}
