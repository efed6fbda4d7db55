/* The ranks that this process takes to share its node: see protocol/cells.py. */
#ifndef TOWLINE_FABRIC_CELL_H
#define TOWLINE_FABRIC_CELL_H

#include <stdbool.h>
#include <sys/socket.h>

/* Equal for the processes of one cell, and for no others. */
int cell_number(void);
/* Writes its host name, and returns the length. */
int put_cell_name(char *name);

/* What only works on one real node. pilot/cells.py has the same numbers. Only earlier releases send CELL_SIGNAL. */
enum cell_use { CELL_WINDOW, CELL_SIGNAL, CELL_SYSTEM_V, CELL_SOCKET };
/* Returns only if the cell is sure to be on one node. Otherwise the job is placed again, so that it is. */
void need_whole_cell(enum cell_use use);

/* Returns only if no other rank of the cell has what a call is about to miss: see pilot/files/outside/cell_search.py. */
void seek_in_cell(const char *what, long first, long second);
/* The same, after a call that was given this address has failed. True if it is to be made once more, since the job may
 * have moved meanwhile. */
bool seek_unix_socket(const struct sockaddr *address, socklen_t bytes);
__attribute__((weak, visibility("default"))) void files_seek_in_cell(const char *question);
__attribute__((weak, visibility("default"))) void files_seek_socket(const struct sockaddr *address, socklen_t bytes);
/* Returns 0, or an error if the object is another cell's or another job's. */
__attribute__((weak, visibility("default"))) long files_report_system_v(const char *report);

/* The image library calls this before it signals a process. */
__attribute__((weak, visibility("default"))) void cell_before_signal(int pid);

#endif
