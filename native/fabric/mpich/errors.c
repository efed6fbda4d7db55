/* A program's own error handlers. After one has run, MPICH 5.0 has the failed call return MPI_SUCCESS. Up to 4.2 it
 * returned the error, as Intel MPI does and the standard says. Its C++ bindings also had a way to call theirs. */
#include "fabric/mpi/collectives.h"
#include "mpich.h"
#include <stdlib.h>
#include <string.h>

enum kind { OF_COMM, OF_FILE, OF_WINDOW, OF_SESSION }; /* as the C++ bindings number them */

struct handler {
    void (*function)(void *object, int *error, ...);
    enum kind kind;
    void (*cxx_caller)(enum kind kind, void *object, int *error, void *function);
};

static __thread struct handler *newest;
static __thread bool was_asked_for; /* by the program, so that no call has failed */

/* Nothing but the code of MPICH's caller decides the result. In the build that Towline pins, it jumps to where it
 * clears that result and returns. This returns to just after the clearing, and touches nothing in any other build. */
static void keep_result(const unsigned char *volatile *return_address) {
    enum { SHORT_JUMP = 0xeb };
    static const unsigned char ENDING[] = {0x31, 0xc0, 0x48, 0x83, 0xc4, 0x28, 0xc3}; /* xor eax; add rsp; ret */
    const unsigned char *next = *return_address, *ending = next + 2 + (signed char)next[1];
    if (*next == SHORT_JUMP && !memcmp(ending, ENDING, sizeof ENDING)) *return_address = ending + 2;
}

static int call_handler(long object, int error, const struct handler *handler) {
    bool returns_error = !was_asked_for && !handler->cxx_caller && origin() != SAME;
    was_asked_for = false;
    if (handler->cxx_caller)
        handler->cxx_caller(handler->kind, &object, &error, handler->function);
    else
        handler->function(&object, &error, NULL);
    if (returns_error) keep_result((const unsigned char **)__builtin_frame_address(0) + 1);
    return error;
}

static struct handler *new_handler(long function, enum kind kind) {
    newest = allocate(sizeof *newest);
    *newest = (struct handler){(void *)function, kind};
    return newest;
}

/* The library reports a null function. */
#define CREATES(name, like, kind) \
    REPLACES(name, a ? LIBRARY(MPIX_##like##_create_errhandler_x, call_handler, free, new_handler(a, kind), b) \
                     : LIBRARY(MPI_##name, a, b))
CREATES(Errhandler_create, Comm, OF_COMM)

/* The C++ bindings call this right after they have made a handler. */
EXPORT void MPII_Errhandler_set_cxx(handle handler, void *caller) { newest->cxx_caller = caller; }

#define ASKING(expression) \
    ({ \
        was_asked_for = true; \
        int error_ = expression; \
        was_asked_for = false; \
        error_; \
    })

void report_error(handle comm, int error) { ASKING(LIBRARY(MPI_Comm_call_errhandler, comm, error)); }

#define HAS_HANDLERS(object, kind) \
    CREATES(object##_create_errhandler, object, kind) \
    REPLACES(object##_call_errhandler, ASKING(LIBRARY(MPI_##object##_call_errhandler, a, b)))
HAS_HANDLERS(Comm, OF_COMM)
HAS_HANDLERS(File, OF_FILE)
HAS_HANDLERS(Win, OF_WINDOW)
HAS_HANDLERS(Session, OF_SESSION)
