/* The input is the proxy's answer to an exec. */
#include "harness.h"
#include "image/questions.c"
#include "image/software.c"

static const char *reply;
static size_t reply_bytes;

void *find_hidden(struct hidden_function *function) { abort(); }
const char *variable(char *const *env, const char *prefix) { return "lib"; }
size_t room_for_pins(char *const *env) { return 1; }
char *const *with_pins(char *const *env, void *room) { return env; }
const char *shim_program(void) { return ""; }
char *put_decimal(char *out, unsigned long number) { return strcpy(out, "0") + 1; }
int shim_active(void) { return 1; }
void shim_enter(void) {}
void shim_leave(void) {}
void shim_on_restore(void (*hook)(void)) {}
void set_up_identity(int argc, char **argv, char **env) {}
int is_loaders_argument(void) { return 0; }
int starts_untraced_program(void) { return 0; }
void set_shield_for_go(sighandler_t handler) {}
void set_up_account(void) {}
void set_up_submitters_paths(void) {}
void set_up_dlopen(const char *library_path) {}

static size_t total_bytes(char **list) { return *list ? strlen(*list) + total_bytes(list + 1) : 0; }

static long pretend(long number, long a, long b, long c, long d, long e, long f) {
    if (number == SYS_execve) assert(strlen((char *)a) + total_bytes((char **)b) + total_bytes((char **)c) < reply_bytes + 20);
    if (number != SYS_recvfrom) return 0;
    memset((char *)b, '#', c); /* as an uninitialised stack may be */
    memcpy((char *)b, reply, reply_bytes < c ? reply_bytes : c);
    return reply_bytes;
}

int LLVMFuzzerTestOneInput(const char *data, size_t size) {
    reply = data;
    reply_bytes = size;
    shim_execute("./a", "./a", (char *[]){"a", "b", 0}, (char *[]){"A=1", "B=2", "A=3", 0});
    return 0;
}
