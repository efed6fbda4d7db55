/* How the pass should get at a frozen buffer: by pread into the chunk, as it does, or through a mapping.
 * cc -O3 -march=native -D_GNU_SOURCE -Inative -pthread THIS native/pages/fingerprint.c; the argument is the threads. */
#include "pages/pages.h"
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 256 << 20, CHUNK = 4 << 20, BATCH = 128 << 10, POOL = 8, WAYS = 4, ROUNDS = 4 };
static const char *NAMES[WAYS] = {"pread", "a mapping for each chunk", "a kept mapping", "pwrite (the freeze)"};
int instruction_set = WITH_AVX512;
static uint8_t key[KEY_BYTES];
static pthread_barrier_t barrier;
static _Atomic long spent_ns[WAYS];
volatile uint64_t sink;

static long cpu_ns(void) {
    struct timespec t;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    return t.tv_sec * 1000000000L + t.tv_nsec;
}

static void *run(void *unused) {
    int fd = memfd_create("", 0);
    uint8_t *memory = malloc(BYTES), *pool = aligned_alloc(CHUNK, POOL * CHUNK);
    madvise(pool, POOL * CHUNK, MADV_HUGEPAGE);
    memset(pool, 1, POOL * CHUNK);
    if (write(fd, memset(memory, 1, BYTES), BYTES) != BYTES) abort();
    uint8_t *kept = mmap(0, BYTES, PROT_READ, MAP_SHARED | MAP_POPULATE, fd, 0);
    for (int turn = 0, way; way = turn % WAYS, turn < WAYS * ROUNDS; turn++) {
        pthread_barrier_wait(&barrier);
        long began_ns = cpu_ns();
        if (way == 3 && pwrite(fd, memory, BYTES, 0) != BYTES) abort();
        for (long at = 0; at < BYTES && way < 3; at += CHUNK) {
            uint8_t *out = pool + at % (POOL * CHUNK);
            uint8_t *in = way == 1 ? mmap(0, CHUNK, PROT_READ, MAP_SHARED | MAP_POPULATE, fd, at) : kept + at;
            for (long page = 0; page < CHUNK; page += PAGE_BYTES) {
                if (way == 0 && page % BATCH == 0 && pread(fd, out + page, BATCH, at + page) != BATCH) abort();
                for (int line = 0; way && line < PAGE_BYTES; line += 64) {
                    __builtin_prefetch(in + page + line + 2 * PAGE_BYTES, 0, 2);
                    _mm512_storeu_si512(out + page + line, _mm512_loadu_si512(in + page + line));
                }
                sink = fingerprint(key, out + page).sum[0];
            }
            if (way == 1) munmap(in, CHUNK);
        }
        spent_ns[way] += cpu_ns() - began_ns;
    }
    return 0;
}

int main(int argc, char **argv) {
    int count = atoi(argv[1]);
    pthread_t threads[count];
    pthread_barrier_init(&barrier, 0, count);
    for (int i = 0; i < count; i++) pthread_create(&threads[i], 0, run, 0);
    for (int i = 0; i < count; i++) pthread_join(threads[i], 0);
    printf("%d threads, core-s/GB:", count);
    for (int way = 0; way < WAYS; way++) printf(" %s %.3f;", NAMES[way], spent_ns[way] / (1.0 * count * ROUNDS * BYTES));
    puts("");
}
