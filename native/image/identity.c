/* A program that starts as the argument of a loader is shown, to itself and to `ps`, as if the kernel had started it.
 */
#include "software.h"
#include <elf.h>
#include <limits.h>
#include <linux/prctl.h>

static char program[PATH_MAX]; /* empty in a site's program */
static char executable[PATH_MAX];
static int via_loader;

const char *shim_program(void) { return program; }
int is_loaders_argument(void) { return via_loader; }

/* The kernel sets the bounds of the command line only together with the rest of the layout, which /proc/self/stat has.
 * Returns the command line's start, or null. */
static char *read_layout(struct prctl_mm_map *layout) {
    enum {
        START_CODE = 26,
        END_CODE,
        START_STACK,
        START_DATA = 45,
        END_DATA,
        START_BRK,
        ARG_START,
        ARG_END,
        ENV_START,
        ENV_END
    };
    char text[1024];
    unsigned long field[ENV_END + 1] = {0};
    long length = read_file("/proc/self/stat", text, sizeof text);
    const char *at = length > 0 ? memrchr(text, ')', length) : 0;
    for (int number = 2; at && ++at < text + length && number <= ENV_END;)
        if (*at == ' ')
            number++;
        else if (*at >= '0' && *at <= '9')
            field[number] = 10 * field[number] + *at - '0';
    *layout = (struct prctl_mm_map){
        .start_code = field[START_CODE],
        .end_code = field[END_CODE],
        .start_stack = field[START_STACK],
        .start_data = field[START_DATA],
        .end_data = field[END_DATA],
        .start_brk = field[START_BRK],
        .brk = SYS(brk),
        .arg_start = field[ARG_START],
        .arg_end = field[ARG_END],
        .env_start = field[ENV_START],
        .env_end = field[ENV_END],
        .exe_fd = -1,
    };
    return (char *)layout->arg_start;
}

/* The loader was given argv[0] as its own name, then its options, the program's path and the other arguments. The name
 * is moved up to those, over the path and the end of the search path, which the loader has finished with. */
static void restore_command_line(int argc, char **argv) {
    struct prctl_mm_map layout;
    char *name = read_layout(&layout), *rest = argc > 1 ? argv[1] : (char *)layout.arg_end;
    if (!name) return;
    char *search_path = memmem(name, rest - name, "\0--library-path", sizeof "\0--library-path");
    size_t bytes = strlen(name) + 1;
    argv[0] = name;
    if (!search_path || rest - search_path < (long)bytes) return;
    argv[0] = memmove(rest - bytes, name, bytes);
    layout.arg_start = (unsigned long)argv[0];
    SYS(prctl, PR_SET_MM, PR_SET_MM_MAP, &layout, sizeof layout);
}

static void set_executed_name(char **env, const char *name) {
    while (*env) env++;
    for (Elf64_auxv_t *entry = (void *)(env + 1); entry->a_type != AT_NULL; entry++)
        if (entry->a_type == AT_EXECFN) entry->a_un.a_val = (unsigned long)name;
}

/* The kernel takes the loader for the executable, and after a restore the restorer. */
void set_up_identity(int argc, char **argv, char **env) {
    const char *path = variable(env, "TOWLINE_PROGRAM="), *command = variable(env, "TOWLINE_COMMAND=");
    if (path && strlen(path) < sizeof program) strcpy(program, path);
    if (*program && !strncmp(program, RUN_DIR "/root-job/", sizeof RUN_DIR + 9)) /* in a job of the first release */
        strcat(strcpy(executable, "/dev/fd/800/"), program + sizeof RUN_DIR + 9);
    else if (*program)
        strcpy(executable, program);
    else if (SYS(readlink, "/proc/self/exe", executable, sizeof executable - 1) < 0)
        *executable = 0;
    if (!(via_loader = *program && command)) return;
    SYS(prctl, PR_SET_NAME, command);
    set_executed_name(env, program);
    restore_command_line(argc, argv);
}

const char *shim_executable(void) { return executable; }

EXPORT ssize_t readlink(const char *path, char *target, size_t size) {
    if (!*executable || strcmp(path, "/proc/self/exe")) return NEXT(readlink)(path, target, size);
    size = strnlen(executable, size);
    memcpy(target, executable, size);
    return size;
}
