/* A program that starts as the argument of a loader is shown, to itself and to `ps`, as if the kernel had started it.
 */
#include "software.h"
#include <elf.h>
#include <fcntl.h>
#include <limits.h>
#include <link.h>
#include <linux/prctl.h>
#include <sys/auxv.h>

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

static int differs_from_file(const void *loaded, size_t bytes, int fd, off_t offset) {
    char stored[1024];
    bytes = bytes < sizeof stored ? bytes : sizeof stored;
    return pread(fd, stored, bytes, offset) != (ssize_t)bytes || memcmp(stored, loaded, bytes);
}

/* Compares the table of segments and the notes, which hold the build's id. A file has another inode on each node. */
int shim_program_is_replaced(void) {
    const Elf64_Phdr *segments = (void *)getauxval(AT_PHDR), *end = segments + getauxval(AT_PHNUM);
    Elf64_Ehdr header = {0};
    int fd = open(program, O_RDONLY | O_CLOEXEC);
    if (fd < 0) return errno == ENOENT;
    int differs = pread(fd, &header, sizeof header, 0) != sizeof header ||
                  differs_from_file(segments, (end - segments) * sizeof *end, fd, header.e_phoff);
    for (const Elf64_Phdr *each = segments; each < end && !differs; each++) {
        const char *loaded = (char *)_r_debug.r_map->l_addr + each->p_vaddr;
        if (each->p_type == PT_NOTE && is_readable((long)loaded))
            differs = differs_from_file(loaded, each->p_memsz, fd, each->p_offset);
    }
    close(fd);
    return differs;
}

EXPORT ssize_t readlink(const char *path, char *target, size_t size) {
    if (!*executable || strcmp(path, "/proc/self/exe")) return NEXT(readlink)(path, target, size);
    size = strnlen(executable, size);
    memcpy(target, executable, size);
    return size;
}
