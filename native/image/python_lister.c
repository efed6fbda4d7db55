/* Python lists each folder that it imports from, and needs only the modules there. A program that lists the same
 * folder needs all of its names. So the proxy is told which of Python's modules is listing.
 * The first listing after `os` has been imported is also when Python runs the code of pilot/software/in_python.py. */
#include "software.h"
#include <dirent.h>
#include <limits.h>

TLS const char *python_lister;

/* Of Python's stable interface, with opaque pointers. */
static struct {
    void *(*PyGILState_GetThisThreadState)(void), *(*PyEval_GetGlobals)(void);
    void *(*PyDict_GetItemString)(void *, const char *);
    const char *(*PyUnicode_AsUTF8)(void *);
    void *(*PyImport_GetModuleDict)(void);
    int (*PyGILState_Ensure)(void), (*PyObject_HasAttrString)(void *, const char *);
    int (*PyRun_SimpleStringFlags)(const char *, void *); /* this one is only CPython's */
    void (*PyGILState_Release)(int), (*PyErr_Clear)(void);
    void *_Atomic base;
} python;

static void *base_of(void *code) {
    Dl_info info;
    return code && NEXT(dladdr)(code, &info) ? info.dli_fbase : 0;
}

#define FIND(name) (python.name = dlsym(RTLD_DEFAULT, #name))

/* Only a call from the interpreter itself is sure to hold no lock for which the holder of the GIL may wait. */
static int is_interpreter(void *caller) {
    if (!python.base && FIND(PyUnicode_AsUTF8) && FIND(PyGILState_GetThisThreadState) && FIND(PyEval_GetGlobals) &&
        FIND(PyDict_GetItemString) && FIND(PyGILState_Ensure) && FIND(PyGILState_Release) && FIND(PyErr_Clear))
        python.base = base_of(python.PyEval_GetGlobals);
    if (!python.base) dlerror();
    return python.base && base_of(caller) == python.base && python.PyGILState_GetThisThreadState();
}

static void name_running_module(char *name, size_t room) {
    int state = python.PyGILState_Ensure();
    void *globals = python.PyEval_GetGlobals(), *value = globals ? python.PyDict_GetItemString(globals, "__name__") : 0;
    const char *text = value ? python.PyUnicode_AsUTF8(value) : "";
    if (!text) python.PyErr_Clear();
    strncat(name, text ?: "", room - 1);
    python.PyGILState_Release(state);
}

extern void *PyEval_GetGlobals(void) __attribute__((weak));

/* Other programs must not meet `dlerror` here. It needs a lock that glibc holds while it examines a locale. */
void name_calling_module(void *caller, char *name, size_t room) {
    if ((python.base || PyEval_GetGlobals) && is_interpreter(caller)) name_running_module(name, room);
}

static int has_run_code; /* changed only under the GIL */

static void run_proxys_code(void) {
    static char code[PATH_MAX];
    int state = python.PyGILState_Ensure();
    void *os = FIND(PyImport_GetModuleDict) ? python.PyDict_GetItemString(python.PyImport_GetModuleDict(), "os") : 0;
    if (os && FIND(PyObject_HasAttrString) && python.PyObject_HasAttrString(os, "environb") && !has_run_code++ &&
        FIND(PyRun_SimpleStringFlags) && SYS(readlinkat, RUN_DIR_FD, "python-code", code, sizeof code - 1) > 0)
        python.PyRun_SimpleStringFlags(code, 0);
    python.PyGILState_Release(state);
}

static TLS int has_opened_for_import;

int shim_lists_for_import(void) {
    int result = has_opened_for_import;
    has_opened_for_import = 0;
    return result;
}

EXPORT DIR *opendir(const char *path) {
    char module[128] = "";
    int error = errno;
    int has_code = shim_asks_about_all_paths() || has_withheld_variables() || getenv("TOWLINE_OPEN_MPI");
    if (has_code && is_interpreter(__builtin_return_address(0))) {
        if (!has_run_code) run_proxys_code();
        name_running_module(module, sizeof module);
    } else if (!has_code) {
        name_calling_module(__builtin_return_address(0), module, sizeof module);
    }
    errno = error;
    python_lister = has_code && *module ? module : 0;
    DIR *directory = NEXT(opendir)(path);
    has_opened_for_import = directory && (strstr(module, "importlib") || !strncmp(module, "pkg", 3));
    python_lister = 0;
    return directory;
}
