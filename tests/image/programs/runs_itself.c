/* runs_itself COMMAND run|read. Runs the command, and then runs or reads /proc/self/exe. Builds differ only in data. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define TEXT(number) #number
#define VERSION_TEXT(number) "version " TEXT(number)
static char version[] = VERSION_TEXT(VERSION), content[1 << 20];

int main(int count, char **words) {
    if (count == 1) return puts(version) < 0;
    if (system(words[1])) return 1;
    if (!strcmp(words[2], "run")) return execl("/proc/self/exe", "again", NULL) == 0;
    FILE *file = fopen("/proc/self/exe", "r");
    if (file) puts(memmem(content, fread(content, 1, sizeof content, file), version, strlen("version ")));
    return 0;
}
