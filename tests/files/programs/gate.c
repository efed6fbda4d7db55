/* Ends each step: says that it was reached, and waits, with the program's files open, while the test keeps it shut.
   See `Gates` in test_formats.py. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

void pass_gate(int step, int rank) {
    const char *gates = getenv("GATES");
    char path[4096];
    if (!gates) return;
    snprintf(path, sizeof path, "%s/reached-%d-%d", gates, step, rank);
    mkdir(path, 0755); /* no cut can find it open */
    snprintf(path, sizeof path, "%s/shut-%d", gates, step);
    while (!access(path, F_OK)) usleep(10000);
}
