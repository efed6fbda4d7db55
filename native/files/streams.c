/* Writes out what the process's buffers hold, when pilot/files/buffers.py asks for that. */
#include "call.h"
#include <link.h>
#include <stdio.h>
#include <stdio_ext.h>

extern FILE *_IO_list_all;
void _IO_list_lock(void), _IO_list_unlock(void);

static int is_forked; /* the buffers may be the parent's, which will write them too */

void note_forked(void) { is_forked = 1; }

/* glibc's lock is two counters and the owner. That may be this thread, if it is in a signal handler. */
static int is_in_use(FILE *stream) { return !stream->_lock || ((void **)stream->_lock)[1]; }

/* The loader's list takes no lock and no memory. A library's code lies before its dynamic section. */
struct link_map *library_of(void *code) {
    struct link_map *found = 0;
    for (struct link_map *each = _r_debug.r_map; each && code; each = each->l_next)
        if (code < (void *)each->l_ld && (!found || each->l_ld < found->l_ld)) found = each;
    return found;
}

static int64_t bit_of(int fd) { return fd < 63 ? 1L << fd : 0; }

/* Unlike fflush(NULL), it waits for no thread, such as one that reads stdin. */
static int64_t flush_stdio(void) {
    int64_t flushed = 0;
    _IO_list_lock();
    for (FILE *stream = _IO_list_all; stream; stream = stream->_chain) {
        if (stream->_fileno < 0 || is_in_use(stream) || ftrylockfile(stream)) continue;
        if (__fpending(stream)) fflush_unlocked(stream);
        flushed |= bit_of(stream->_fileno);
        funlockfile(stream);
    }
    _IO_list_unlock();
    return flushed;
}

__attribute__((noinline)) void flush_streams(struct call *call) {
    if (is_forked || !has_own_memory()) return;
    int error = errno, in_fortran = may_flush_units(call), in_python = may_flush_python(call->caller);
    for (int fd = 1; fd < ROOT_FD && (in_fortran || in_python); fd++) {
        struct stat status;
        long flags = SYS(fcntl, fd, F_GETFL);
        if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY) continue;
        struct entry *entry = entry_of_fd(fd, &status);
        if (in_fortran && entry && entry->id != call->closed_id && flush_unit(fd)) call->flushed |= bit_of(fd);
        if (in_python && (entry || fd <= 2) && flush_python_file(fd)) call->flushed |= bit_of(fd);
    }
    call->flushed |= flush_stdio();
    errno = error;
}
