/* Linked statically, so that its calls bypass Towline's library. Prints the last line of a file. */
#include <stdio.h>

int main(int argc, char **argv) {
    char line[128] = "";
    FILE *file = fopen(argv[1], "r");
    while (file && fgets(line, sizeof line, file)) continue;
    return !file || fputs(line, stdout) < 0;
}
