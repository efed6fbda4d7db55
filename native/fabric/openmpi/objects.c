/* The little that is known here of Open MPI's insides: its version, and the header that all of its objects have. */
#include "openmpi.h"
#include <stdlib.h>
#include <string.h>

struct class {
    const char *name;
    const struct class *parent;
    void *functions[2];
    int is_initialised, depth;
    void *lists_of_functions[2];
    size_t object_bytes;
};

struct header {
    const struct class *class;
    int32_t references;
};

struct debugging_header {
    uint64_t marker;
    struct header plain;
    const char *file;
    int line;
};

static const struct debugging_header *if_debugging(const void *object) {
    return *(const uint64_t *)object == 0xdeafbeeddeafbeed ? object : NULL;
}

static const struct class *class_of(const void *object) {
    const struct debugging_header *debugging = if_debugging(object);
    return (debugging ? &debugging->plain : (const struct header *)object)->class;
}

const char *class_name_of(const void *object) { return class_of(object)->name; }

size_t size_as(const void *object, const char *class_name) {
    const struct class *class = class_of(object);
    while (class && strcmp(class->name, class_name)) class = class->parent;
    if (!class) die("Towline does not know the objects of this Open MPI. Submit the job with --open-mpi");
    return class->object_bytes;
}

const void *first_field_of(const void *object) {
    return (const char *)object + (if_debugging(object) ? sizeof(struct debugging_header) : sizeof(struct header));
}

bool is_version_4(void) {
    static int version;
    version = version ?: atoi(getenv("TOWLINE_OPEN_MPI") ?: "");
    return version == 4;
}
