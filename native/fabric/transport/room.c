/* How much more memory this process may spend on messages that the program has not asked for. */
#include "messages.h"
#include <fcntl.h>
#include <stdlib.h>

/* The number after `label` in a file of /proc that counts in kB, as bytes. */
static int64_t bytes_in(const char *path, const char *label) {
    char text[4096];
    long fd = SYS(open, path, O_RDONLY | O_CLOEXEC), length = SYS(read, fd, text, sizeof text - 1);
    SYS(close, fd);
    text[MAX(length, 0)] = 0;
    const char *found = strstr(text, label);
    return found ? atol(found + strlen(label)) << 10 : 0;
}

static int64_t setting(const char *name, int64_t otherwise) { return getenv(name) ? atol(getenv(name)) : otherwise; }

static int64_t refusals; /* in a row */
static bool has_lost_patience;

void flood_has_ended(void) { refusals = 0; }

static int64_t spare_bytes(void) {
    enum { NODE_RESERVE_SHARE = 100 };
    int64_t rank_room = setting("TOWLINE_FLOOD_BYTES", INT64_MAX) - bytes_in("/proc/self/status", "RssAnon:");
    int64_t node_bytes = bytes_in("/proc/meminfo", "MemTotal:");
    int64_t node_room = bytes_in("/proc/meminfo", "MemAvailable:") - node_bytes / NODE_RESERVE_SHARE;
    return MIN(rank_room, node_bytes ? node_room / MAX(ranks_on_node, 1) : INT64_MAX);
}

int64_t long_buffer_bytes(void) {
    static int64_t bytes = -1;
    return bytes >= 0 ? bytes : (bytes = setting("TOWLINE_LONG_BUFFER_BYTES", 0));
}

int64_t affordable_long_buffer(int share) { return MIN(long_buffer_bytes(), spare_bytes() / share); }

/* A relief may cost four times its size, and leaves as much again. See pilot/fabric/environment.py for the settings. */
int64_t affordable_relief(int64_t wanted_bytes) {
    int64_t bytes = spare_bytes() / 8;
    has_lost_patience |= refusals >= setting("TOWLINE_FLOOD_PATIENCE", 0);
    if (has_lost_patience) return wanted_bytes;
    refusals = bytes < limits.small_bytes ? refusals + 1 : 0;
    return refusals ? 0 : MIN(bytes, wanted_bytes);
}
