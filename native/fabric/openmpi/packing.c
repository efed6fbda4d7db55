/* Open MPI 5 has PMIx pack the names of processes, as when MPI_Intercomm_create's leaders tell each other of their
 * groups. The real libpmix does that only once it has been started. Both ends run this code, so any format will do. */
#include "openmpi.h"
#include <stdlib.h>
#include <string.h>

/* From the PMIx standard's ABI. */
enum { STRING = 3, UINT32 = 14, PROCESS = 22, PROCESS_BYTES = 260 };
enum { READ_PAST_END = -50, NOT_SUPPORTED = -47 };

struct data_buffer {
    char *start, *pack_at, *unpack_at;
    size_t allocated_bytes, used_bytes;
};

/* 0 for a type that is not known here. */
static size_t size_of(uint16_t type, const char *value) {
    return type == STRING ? strlen(value) + 1 : type == UINT32 ? sizeof(uint32_t) : type == PROCESS ? PROCESS_BYTES : 0;
}

EXPORT int PMIx_Data_pack(void *target, struct data_buffer *buffer, char *source, int32_t count, uint16_t type) {
    const char *value = type == STRING ? *(char **)source : source;
    size_t bytes = count == 1 ? size_of(type, value) : 0, used_bytes = buffer->used_bytes + bytes;
    if (!bytes) return NOT_SUPPORTED;
    char *start = realloc(buffer->start, used_bytes);
    if (!start) die("out of memory");
    memcpy(start + buffer->used_bytes, value, bytes);
    *buffer = (struct data_buffer){start, start + used_bytes, start, used_bytes, used_bytes};
    return 0;
}

EXPORT int PMIx_Data_unpack(void *source, struct data_buffer *buffer, void *out, int32_t *count, uint16_t type) {
    size_t left_bytes = buffer->start + buffer->used_bytes - buffer->unpack_at;
    if (!left_bytes) return READ_PAST_END;
    size_t bytes = *count == 1 ? size_of(type, buffer->unpack_at) : 0;
    if (!bytes) return NOT_SUPPORTED;
    if (bytes > left_bytes) return READ_PAST_END;
    if (type == STRING)
        *(char **)out = strdup(buffer->unpack_at);
    else
        memcpy(out, buffer->unpack_at, bytes);
    buffer->unpack_at += bytes;
    return 0;
}
