/* Over libfabric, a persistent send of Open MPI 4.1 ignores where a datatype without holes begins. A type that is a
 * slab of an array then sends the array's first bytes, with no error. Open MPI's all-to-all and one-sided calls use
 * such sends too. So whenever version 4 prepares to send data that is in one piece, that data is described to it as
 * plain bytes at their real address. */
#include "fabric/mpi/library.h"
#include "openmpi.h"

/* Data that is converted to external32 needs its types. In version 4 a convertor's first field says what it makes. */
static bool keeps_bytes(const void *convertor) {
    return *(const uint32_t *)first_field_of(convertor) == *(const uint32_t *)PREDEFINED(opal_local_arch);
}

EXPORT int opal_convertor_prepare_for_send(void *convertor, const void *type, size_t count, const void *buffer) {
    int (*prepare)() = HIDDEN(opal_convertor_prepare_for_send);
    int error = prepare(convertor, type, count, buffer);
    if (error || !is_version_4() || !keeps_bytes(convertor)) return error;
    struct iovec piece;
    uint32_t pieces = 1;
    size_t bytes;
    bool is_one_piece = HIDDEN(opal_convertor_raw)(convertor, &piece, &pieces, &bytes) && pieces == 1;
    if (is_one_piece && piece.iov_base != buffer)
        return prepare(convertor, PREDEFINED(opal_datatype_uint1), piece.iov_len, piece.iov_base);
    return prepare(convertor, type, count, buffer); /* again, since looking has advanced the convertor */
}
