/* Keeps files in step with messages. A message to another node is preceded by its sender's stamp, if that has changed,
 * and the receiver reads on only once its node has every change to the files that the sender could have seen. */
#ifndef TOWLINE_FILES_STAMP_H
#define TOWLINE_FILES_STAMP_H
#include <stdint.h>

struct files_stamp {
    uint64_t epoch, node;
    uint64_t changes; /* that the node has made */
    uint64_t batches; /* of all nodes' changes, that it has begun to apply */
};

/* Weak, for a process that has the fabric but not the files. Both are used between shim_enter and shim_leave. */
__attribute__((weak, visibility("default"))) struct files_stamp files_stamp(void);
__attribute__((weak, visibility("default"))) void files_await(struct files_stamp stamp);

#endif
