/* The ranks that this process takes to share its node: see protocol/cells.py. */
#ifndef TOWLINE_FABRIC_CELL_H
#define TOWLINE_FABRIC_CELL_H

/* Equal for the processes of one cell, and for no others. */
int cell_number(void);
/* Writes its host name, and returns the length. */
int put_cell_name(char *name);

/* What only works on one real node. pilot/cells.py has the same numbers. */
enum cell_use { CELL_WINDOW, CELL_SIGNAL, CELL_SYSTEM_V, CELL_SOCKET };
/* Returns only if the cell is sure to be on one node. Otherwise the job is placed again, so that it is. */
void need_whole_cell(enum cell_use use);

/* The image library calls this before it signals a process. */
__attribute__((weak, visibility("default"))) void cell_before_signal(int pid, int signal);

#endif
