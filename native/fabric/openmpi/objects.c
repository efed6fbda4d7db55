/* The little that is known here of Open MPI's insides: its version, and the header that all of its objects have. */
#include "openmpi.h"
#include <stdlib.h>

struct class {
    const char *name;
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

const char *class_name_of(const void *object) {
    const struct debugging_header *debugging = if_debugging(object);
    return (debugging ? &debugging->plain : (const struct header *)object)->class->name;
}

const void *first_field_of(const void *object) {
    return (const char *)object + (if_debugging(object) ? sizeof(struct debugging_header) : sizeof(struct header));
}

bool is_version_4(void) {
    static int version;
    version = version ?: atoi(getenv("TOWLINE_OPEN_MPI") ?: "");
    return version == 4;
}
