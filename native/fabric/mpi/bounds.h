/* The size of each rank's part of a window, for the accesses that neither the library nor the transport checks. Nothing
 * is known of a dynamic window, or in a job below SINCE_WINDOW_BOUNDS. */
#ifndef TOWLINE_FABRIC_MPI_BOUNDS_H
#define TOWLINE_FABRIC_MPI_BOUNDS_H
#include "library.h"

struct part {
    long bytes, unit_bytes;
};
enum ends { LOWER_END, BOTH_ENDS };

/* Ends the process if the access reaches outside. Other wrong arguments are left for the library to report. */
void check_bounds(handle window, int rank, long place, long count, handle type, enum ends ends);
/* The same, for a part whose size the caller knows. */
void check_within(struct part part, int rank, long place, long count, handle type, enum ends ends);
bool is_own(handle window, int rank);
/* Whether that is another rank, whose part is not empty. */
bool has_memory_elsewhere(handle window, int rank);
/* Before the window is freed. */
void forget_bounds(const handle *window);

#endif
