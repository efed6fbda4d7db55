/* Runs a command, and then /proc/self/exe. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **words) {
    if (count == 1) return printf("version %d\n", VERSION) < 0;
    if (!system(words[1])) execl("/proc/self/exe", "again", NULL);
    return 0;
}
