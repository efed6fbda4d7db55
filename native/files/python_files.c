/* Flushes Python's files for streams.c, by the code of pilot/files/buffers.py. */
#include "call.h"

/* Of CPython's interface, with opaque pointers. */
__attribute__((weak)) void *PyGILState_GetThisThreadState(void), *PyInterpreterState_Head(void), *PyDict_New(void),
    *PyInterpreterState_ThreadHead(void *), *PyThreadState_Next(void *), *PyErr_Occurred(void),
    *PyRun_StringFlags(const char *, int, void *, void *, void *), *PyDict_GetItemString(void *, const char *),
    *PyObject_CallFunction(void *, const char *, ...), PyErr_Fetch(void **, void **, void **),
    PyErr_Restore(void *, void *, void *), PyGILState_Release(int), Py_DecRef(void *);
__attribute__((weak)) int Py_IsInitialized(void), PyGILState_Ensure(void), PyObject_IsTrue(void *),
    Py_AddPendingCall(int (*)(void *), void *);
enum { PY_FILE_INPUT = 257 };

static void *flush, *raised[3]; /* changed only under the GIL */

/* Only the interpreter itself is sure to hold no lock for which another of its threads may wait. */
int may_flush_python(void *caller) {
    if (!PyRun_StringFlags || !Py_IsInitialized || !Py_IsInitialized() || !PyGILState_GetThisThreadState()) return 0;
    int has_threads = PyThreadState_Next(PyInterpreterState_ThreadHead(PyInterpreterState_Head())) != 0;
    return !has_threads || library_of(caller) == library_of(PyRun_StringFlags);
}

static void *load_flush(void) {
    char code[4096] = "";
    long fd = SYS(openat, ROOT_FD, ".flush", O_RDONLY | O_CLOEXEC);
    void *globals = SYS(read, fd, code, sizeof code - 1) > 0 ? PyDict_New() : 0;
    SYS(close, fd);
    if (globals) Py_DecRef(PyRun_StringFlags(code, PY_FILE_INPUT, globals, globals, 0));
    return globals && !PyErr_Occurred() ? PyDict_GetItemString(globals, "flush") : 0;
}

static int raise_again(void *unused) {
    PyErr_Restore(raised[0], raised[1], raised[2]);
    raised[0] = 0;
    return -1;
}

int flush_python_file(int fd) {
    int state = PyGILState_Ensure(), is_flushed = 0;
    if (!raised[0] && !PyErr_Occurred()) {
        flush = flush ?: load_flush();
        void *answer = flush ? PyObject_CallFunction(flush, "i", fd) : 0;
        is_flushed = answer && PyObject_IsTrue(answer);
        Py_DecRef(answer);
        if (PyErr_Occurred()) { /* in one of the program's signal handlers, which Python runs in any code */
            PyErr_Fetch(&raised[0], &raised[1], &raised[2]);
            Py_AddPendingCall(raise_again, 0);
        }
    }
    PyGILState_Release(state);
    return is_flushed;
}
