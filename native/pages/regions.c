/* What /proc says of a parked process's memory. The ranks stand still meanwhile, and the proxy's threads can run this
 * side by side. Each function returns 0 or minus an errno. The caller frees the outputs, also after an error. */
#include "pages.h"
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { ENTRIES_AT_ONCE = 4096 };

struct output {
    char *data;
    size_t size_bytes;
};

struct region {
    uint64_t start, end, offset;
    uint64_t own_bytes; /* in pages that no file holds */
    uint64_t is_shared, has_guards;
};

struct stretch {
    uint64_t start, end;
};

struct run {
    uint64_t address, size_bytes, is_guard;
};

static const char *after(const char *line, const char *key) {
    return strncmp(line, key, strlen(key)) ? NULL : line + strlen(key);
}

static long finish(FILE *stream, long result) {
    if (!stream) return -ENOMEM;
    int has_failed = ferror(stream);
    return fclose(stream) || has_failed ? -ENOMEM : result;
}

static long parse_smaps(FILE *smaps, FILE *regions, FILE *kinds) {
    struct region region = {0};
    char *line = NULL;
    size_t room_bytes = 0;
    int is_heading = 1, has_key = 0;
    for (const char *rest; getline(&line, &room_bytes, smaps) > 0;) {
        if (is_heading) {
            char *at;
            region.start = strtoul(line, &at, 16);
            region.end = strtoul(at + 1, &at, 16);
            region.is_shared = at[4] == 's';
            fwrite(at + 1, 5, 1, kinds);
            region.offset = strtoul(at + 6, &at, 16);
            fwrite(at + 1, strcspn(at + 1, "\n"), 1, kinds);
            region.own_bytes = is_heading = has_key = 0;
        } else if ((rest = after(line, "Anonymous:")) || (rest = after(line, "Swap:"))) {
            region.own_bytes += strtoul(rest, NULL, 10) << 10;
        } else if ((rest = after(line, "ProtectionKey:"))) {
            has_key = atoi(rest);
        } else if ((rest = after(line, "VmFlags:"))) {
            region.has_guards = !!strstr(rest, " gu");
            fputs(has_key ? "| pk" : "|", kinds);
            fputs(rest, kinds);
            fwrite(&region, sizeof region, 1, regions);
            is_heading = 1;
        }
    }
    long result = feof(smaps) ? 0 : -errno;
    free(line);
    return result;
}

/* For each region, a row and a line of text: its permissions, device, inode and path, then a bar, and then its flags.
 * `pk` is added to those for a protection key. */
EXPORT long list_regions(long pid, struct output *rows, struct output *lines) {
    char path[64];
    snprintf(path, sizeof path, "/proc/%ld/smaps", pid);
    FILE *smaps = fopen(path, "re");
    if (!smaps) return -errno;
    char buffer[4 * PAGE_BYTES];
    setvbuf(smaps, buffer, _IOFBF, sizeof buffer);
    FILE *regions = open_memstream(&rows->data, &rows->size_bytes);
    FILE *kinds = open_memstream(&lines->data, &lines->size_bytes);
    long result = regions && kinds ? parse_smaps(smaps, regions, kinds) : -ENOMEM;
    fclose(smaps);
    return finish(kinds, finish(regions, result));
}

static void end_run(struct run *run, FILE *runs) {
    if (run->size_bytes) fwrite(run, sizeof *run, 1, runs);
    run->size_bytes = 0;
}

/* An own page is in memory or swapped out, and is neither a file's nor a guard. */
static long list_stretch(int pagemap, struct stretch stretch, FILE *runs) {
    uint64_t entries[ENTRIES_AT_ONCE];
    struct run run = {0};
    for (uint64_t at = stretch.start; at < stretch.end;) {
        uint64_t count = (stretch.end - at) / PAGE_BYTES;
        if (count > ENTRIES_AT_ONCE) count = ENTRIES_AT_ONCE;
        ssize_t got = pread(pagemap, entries, count * sizeof *entries, at / PAGE_BYTES * sizeof *entries);
        if (got <= 0) return got ? -errno : -ESRCH;
        for (size_t i = 0; i < got / sizeof *entries; i++, at += PAGE_BYTES) {
            uint64_t is_guard = entries[i] >> 58 & 1, is_of_file = entries[i] >> 61 & 1, is_there = entries[i] >> 62;
            int is_listed = is_guard || (is_there && !is_of_file);
            if (!is_listed || is_guard != run.is_guard) end_run(&run, runs);
            if (!run.size_bytes) run = (struct run){at, 0, is_guard};
            if (is_listed) run.size_bytes += PAGE_BYTES;
        }
    }
    end_run(&run, runs);
    return 0;
}

/* The runs of own pages and of guard pages in the stretches. No run spans two of those. */
EXPORT long list_pages(long pid, const struct stretch *stretches, long count, struct output *rows) {
    char path[64];
    snprintf(path, sizeof path, "/proc/%ld/pagemap", pid);
    int pagemap = open(path, O_RDONLY | O_CLOEXEC);
    if (pagemap < 0) return -errno;
    FILE *runs = open_memstream(&rows->data, &rows->size_bytes);
    long result = 0;
    for (long i = 0; runs && i < count && !result; i++) result = list_stretch(pagemap, stretches[i], runs);
    close(pagemap);
    return finish(runs, result);
}
