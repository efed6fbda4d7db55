/* For the library that sees a process's system calls. Weak, since a process may have that one and not the fabric. */
#ifndef TOWLINE_FABRIC_HOST_NAME_H
#define TOWLINE_FABRIC_HOST_NAME_H
#include <stdbool.h>

/* Carries out `uname`, or an `openat` of a file that holds the host's name. False for any other call. */
__attribute__((weak, visibility("default"))) bool host_name_call(long number, const long *arguments, long *result);

#endif
