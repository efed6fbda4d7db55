/* Over libfabric, a persistent send of Open MPI 4.1 ignores where a datatype without holes begins. A type that is a
 * slab of an array then sends the array's first bytes, with no error. Open MPI's all-to-all calls use such sends too.
 *
 * So during those calls, data that is in one piece is described to Open MPI as plain bytes at their real address. It is
 * not done elsewhere, since a description that converts to external32 needs the types. */
#include "fabric/mpi/library.h"
#include "openmpi.h"

__thread int persistent_senders;

EXPORT int opal_convertor_prepare_for_send(void *convertor, const void *type, size_t count, const void *buffer) {
    int (*prepare)() = HIDDEN(opal_convertor_prepare_for_send);
    int error = prepare(convertor, type, count, buffer);
    if (error || !persistent_senders) return error;
    struct iovec piece;
    uint32_t pieces = 1;
    size_t bytes;
    bool is_one_piece = HIDDEN(opal_convertor_raw)(convertor, &piece, &pieces, &bytes) && pieces == 1;
    if (!is_one_piece) return prepare(convertor, type, count, buffer); /* again, since looking has advanced it */
    return prepare(convertor, PREDEFINED(opal_datatype_uint1), piece.iov_len, piece.iov_base);
}

#define AS_IT_IS(name) MAY_SEND_PERSISTENTLY(LIBRARY(MPI_##name, ARGS()))
REPLACES(Send_init, AS_IT_IS(Send_init))
REPLACES(Ssend_init, AS_IT_IS(Ssend_init))
REPLACES(Rsend_init, AS_IT_IS(Rsend_init))
REPLACES(Alltoallw, WHILE_BLOCKING(AS_IT_IS(Alltoallw)))
