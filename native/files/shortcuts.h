/* Tells without a system call that a path needs no mapping. journal/file-calls.md has what each part gains. */
#ifndef TOWLINE_SHORTCUTS_H
#define TOWLINE_SHORTCUTS_H
#include "mapping.h"

/* After every change of the current directory. */
void forget_current_directory(void);

/* Whether a relative path that starts `depth` directories below the top of a mount is sure to stay in it. */
int stays_in_mount(const char *path, enum use use, int depth);
/* The same from the current directory, and false if that lies in no mount. */
int stays_in_mount_from_here(const char *path, enum use use);

/* Each thread keeps the path of the last open directory outside the mounts from which it started a path, since `find`
 * and the like use one for many names. `status` is the descriptor's. Recalling gives the length, or 0. */
enum { OUTSIDE_DIRECTORY_BYTES = 192 };
void keep_outside_directory(int fd, const struct stat *status, const char *path, long length);
long recall_outside_directory(int fd, const struct stat *status, char out[OUTSIDE_DIRECTORY_BYTES]);
int was_outside_directory(int fd); /* only a hint, which needs no system call */

/* The node's processes share a cache of facts about paths outside the mounts. A key of 0 stands for no fact. */
uint64_t key_of_unmapped(int at, const char *path, enum use use, int reads); /* the kernel takes the path rightly */
uint64_t key_of_no_link(const char *shown, long length);
int is_remembered(uint64_t key);
void remember(uint64_t key);
/* Whether the job may change names there, so that nothing about it can be remembered. */
int is_changeable(const char *shown, long length);

#endif
