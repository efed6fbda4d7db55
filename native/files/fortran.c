/* gfortran opens a file with `position='append'` by the same calls as one that it writes from its start. So the `open`
 * statement itself is looked at. So are `rewind` and `backspace`, which make no call in an empty file. */
#include "call.h"
#include <dlfcn.h>
#include <link.h>
#include <strings.h>

/* The start of `st_parameter_open`, in the version GFORTRAN_8. */
enum { HAS_ACCESS = 1 << 10, HAS_POSITION = 1 << 13 };
struct open_statement {
    int32_t flags, unit;
    uint64_t up_to_status[10];
    size_t access_bytes;
    const char *access;
    uint64_t form_and_blank[4];
    const char *position;
    size_t position_bytes;
};

__thread __attribute__((tls_model("initial-exec"))) int opens_to_append;

static int says(const char *word, const char *text, size_t bytes) {
    return bytes >= strlen(word) && !strncasecmp(text, word, strlen(word));
}

static void *known_open_in(void *scope) { return dlvsym(scope, "_gfortran_st_open", "GFORTRAN_8"); }

static void *open_in(void *scope) { return known_open_in(scope) ?: dlsym(scope, "_gfortran_st_open"); }

static int name_runtime(struct dl_phdr_info *object, size_t bytes, void *name) {
    *(const char **)name = object->dlpi_name;
    return !strncmp(basename(object->dlpi_name), "libgfortran", 11);
}

/* Where the caller would have found the function. A module of Python's has a runtime that only it sees. */
static void *scope_of(void *caller) {
    if (open_in(RTLD_NEXT)) return RTLD_NEXT;
    Dl_info object;
    void *scope = dladdr(caller, &object) ? dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : 0;
    if (scope && open_in(scope)) return scope;
    if (scope) dlclose(scope);
    const char *name;
    scope = dl_iterate_phdr(name_runtime, &name) ? dlopen(name, RTLD_LAZY | RTLD_NOLOAD) : 0;
    if (!scope || !open_in(scope)) give_up("gfortran's runtime cannot be found");
    return scope;
}

EXPORT void _gfortran_st_open(struct open_statement *given) {
    void *scope = scope_of(__builtin_return_address(0));
    void (*open_unit)(struct open_statement *) = open_in(scope);
    if (known_open_in(scope))
        opens_to_append = (given->flags & HAS_ACCESS && says("append", given->access, given->access_bytes)) ||
                          (given->flags & HAS_POSITION && says("append", given->position, given->position_bytes));
    if (opens_to_append && given->flags & HAS_ACCESS && says("stream", given->access, given->access_bytes))
        opens_to_append = AS_A_STREAM;
    open_unit(given);
    opens_to_append = 0;
    if (scope != RTLD_NEXT) dlclose(scope);
}

/* A file that is empty on disk may have rows in the runtime's buffer. */
static void note_rewind(void *scope, int32_t unit) {
    int32_t (*descriptor_of)(int32_t *) = dlsym(scope, "_gfortran_fnum_i4");
    void (*flush)(int32_t *) = dlsym(scope, "_gfortran_flush_i4");
    int fd = descriptor_of && flush ? descriptor_of(&unit) : -1;
    struct stat status;
    if (fd < 0 || SYS(fstat, fd, &status) || status.st_size || !S_ISREG(status.st_mode)) return;
    flush(&unit);
    note_rewound_by_fortran(fd);
}

/* Every statement begins with the flags and the unit. */
static void go_back(const char *name, struct open_statement *given, void *caller) {
    void *scope = scope_of(caller);
    void (*known)(struct open_statement *) = dlvsym(scope, name, "GFORTRAN_8");
    void (*carry_out)(struct open_statement *) = known ?: dlsym(scope, name);
    carry_out(given);
    if (known && has_opened_to_append) note_rewind(scope, given->unit);
    if (scope != RTLD_NEXT) dlclose(scope);
}

EXPORT void _gfortran_st_rewind(struct open_statement *given) { go_back(__func__, given, __builtin_return_address(0)); }

EXPORT void _gfortran_st_backspace(struct open_statement *given) {
    go_back(__func__, given, __builtin_return_address(0));
}
