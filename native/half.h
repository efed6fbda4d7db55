/* A lower half: a program of the site's that runs inside a rank, on the site's own loader and C library, whichever the
 * job has brought. It has its own stack and thread pointer, and runs only while the rank calls it.
 *
 * The kernel hands each of its system calls to image/half_calls.c. So its descriptors and mappings are known exactly,
 * and it can take no signal, thread or heap of the program's. None of it reaches an image or a forked child: there it
 * has been dropped. It needs Linux 5.11. */
#ifndef TOWLINE_HALF_H
#define TOWLINE_HALF_H

enum { HALF_HAS_DIED = -7000 }; /* it has crashed or exited, and must be dropped */
typedef long half_function(long a, long b);

/* One thread at a time calls these, in a no-cut section or a cut's hook, and with the program's handlers held. */
#pragma GCC visibility push(default)
/* `command` is a row of strings: the directory that stands in for /dev/shm, the loader and its arguments, an empty
 * one, the variables, and an empty one. The program runs until it makes the system call `pause`, whose first argument
 * this returns. Null if it does not get there. */
void *shim_half_start(const char *command, long bytes);
long shim_half_call(half_function *function, long a, long b);
/* Slower, but right inside a signal handler too, and the half sees the real processor. */
long shim_half_call_shielded(half_function *function, long a, long b);
void shim_half_drop(void);
#pragma GCC visibility pop

#endif
