/* What the witnessed programs share: their arguments, their notes, and a step of uneven traffic.
 *
 * PROGRAM SEED STEPS PAUSE_MS BALLAST_KB FAIL_AT_STEP. Notes go to the file $NOTES, which no restart rolls back;
 * notes.py reads them. Only the lines that begin with `reduced`, and the files `order.*`, may differ by launcher.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <time.h>
#include <unistd.h>

enum { ROUND = 4, MAX_BURST = 4, MAX_WORDS = 1 << 16, MAX_RANKS = 64, VECTOR = 700 };
typedef unsigned long word;
struct header { long process, serial, sent_ns; word key; };

static int rank, ranks;
static word seed, state;
static long printed_bytes;
static const char *notes_path;
static volatile sig_atomic_t told_to_stop;

/* The witness must see the real pid and clock, and must not wait for a lease, so it asks the kernel itself. */
static long kernel(long number, long a, long b, long c, long d) {
    register long r10 __asm__("r10") = d;
    register long r9 __asm__("r9") = 0x546f776c696e65; /* the mark with which Towline's own calls pass its filter */
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r9) : "rcx", "r11", "memory");
    return number;
}

static long now_ns(void) {
    struct timespec now;
    kernel(SYS_clock_gettime, CLOCK_BOOTTIME, (long)&now, 0, 0);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

/* A pid alone may come round again. */
static long started_ticks(void) {
    char text[512] = "", *field = text;
    long fd = kernel(SYS_open, (long)"/proc/self/stat", O_RDONLY, 0, 0);
    kernel(SYS_read, fd, (long)text, sizeof text - 1, 0), kernel(SYS_close, fd, 0, 0, 0);
    for (int i = 1; i < 22; i++) field = strchr(field, ' ') + 1;
    return atol(field);
}

/* With signals blocked, no cut falls between a note and its serial number. Returns the note's identity. */
static struct header note(char kind, long a, long b, long c, long d, long e) {
    static long pid, ticks, process, serial;
    word all = ~0UL, before;
    char text[512], *end = text;
    kernel(SYS_rt_sigprocmask, SIG_SETMASK, (long)&all, (long)&before, sizeof all);
    long at_ns = now_ns(), real_pid = kernel(SYS_getpid, 0, 0, 0, 0), real_ticks = started_ticks();
    if (real_pid != pid || real_ticks != ticks) {
        struct utsname host;
        long parent = process;
        kernel(SYS_uname, (long)&host, 0, 0, 0);
        pid = real_pid, ticks = real_ticks, process = at_ns * 64 + rank;
        end += sprintf(end, "b %ld %ld %d %ld %ld %ld %ld %s\n", process, at_ns, rank, parent, serial, printed_bytes,
                       pid, host.nodename);
    }
    end += sprintf(end, "%c %ld %ld %ld %ld %ld %ld %ld\n", kind, process, at_ns, a, b, c, d, e);
    if (notes_path) {
        long fd = kernel(SYS_open, (long)notes_path, O_WRONLY | O_APPEND | O_CREAT, 0600, 0);
        if (kernel(SYS_write, fd, (long)text, end - text, 0) != end - text) abort();
        kernel(SYS_close, fd, 0, 0, 0);
    }
    struct header identity = {process, serial++, at_ns};
    kernel(SYS_rt_sigprocmask, SIG_SETMASK, (long)&before, 0, sizeof all);
    return identity;
}

#define EXPECT(claim) ((claim) ? (void)0 : wrong(step, __LINE__, #claim))

static void wrong(int step, int line, const char *claim) {
    fprintf(stderr, "rank %d, step %d, line %d: not %s (%s)\n", rank, step, line, claim, strerror(errno));
    note('w', line, step, 0, 0, 0), exit(8);
}

static void on_signal(int number) { told_to_stop = number; }

static word mix(word x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 + 1;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

static word draw(long a, long b, long c, long d) { return mix(mix(mix(mix(seed + a) + b) + c) + d); }

/* Each rank talks to the next, one rank a round is flooded, and other pairs speak now and then. */
static int burst(int step, int from, int to) {
    word luck = draw(step, from, to, -1);
    if (to == draw(step / ROUND, 0, 0, -2) % ranks) return 1 + luck % MAX_BURST;
    return to == (from + 1) % ranks || luck % (2 * ranks) == 0;
}

static int words_in(word luck) { return (luck >> 8) % (luck % 16 == 0 ? MAX_WORDS : luck % 4 == 0 ? 2048 : 16); }

static void say(const char *label, int step, word value) {
    char line[96];
    printed_bytes += sprintf(line, "%s rank %d step %d %016lx\n", label, rank, step, value);
    fputs(line, stdout);
    fflush(stdout);
}

static void finish_step(int step) {
    say("state", step, state);
    note('p', step + 1, printed_bytes, 0, 0, 0);
}

static FILE *open_file(const char *name, int number, const char *mode) {
    char path[64];
    sprintf(path, "%s.%d", name, number);
    FILE *file = fopen(path, mode);
    if (!file) perror(path), exit(9);
    return file;
}

static void exchange(int step, FILE *order, long pause_ms) {
    static word inbox[MAX_WORDS + sizeof(struct header)];
    MPI_Request requests[MAX_RANKS * MAX_BURST];
    struct header *outbox[MAX_RANKS * MAX_BURST];
    int sent = 0, expected = 0;
    for (int peer = 0; peer < ranks; peer++) {
        expected += burst(step, peer, rank);
        for (int i = 0; i < burst(step, rank, peer); i++, sent++) {
            int words = words_in(draw(step, rank, peer, i));
            struct header *message = outbox[sent] = malloc(sizeof *message + words * sizeof(word));
            *message = note('s', peer, 0, 0, 0, 0);
            message->key = mix(state + sent) / MAX_WORDS * MAX_WORDS + words;
            for (int at = 0; at < words; at++) ((word *)(message + 1))[at] = message->key * (at + 3);
            fprintf(order, "s %d %ld %ld\n", peer, message->process, message->serial);
            MPI_Isend(message, sizeof *message + words * sizeof(word), MPI_BYTE, peer, step % ROUND, MPI_COMM_WORLD,
                      &requests[sent]);
        }
    }
    usleep(draw(step, rank, 0, -3) % (pause_ms * 1500 + 1)); /* so that most cuts find messages in flight */
    word sum = 0;
    while (expected--) {
        MPI_Status status;
        struct header *message = (void *)inbox;
        long began_ns = now_ns();
        MPI_Recv(inbox, sizeof inbox, MPI_BYTE, MPI_ANY_SOURCE, step % ROUND, MPI_COMM_WORLD, &status);
        int size, words = message->key % MAX_WORDS;
        MPI_Get_count(&status, MPI_BYTE, &size);
        int whole = size == sizeof *message + words * sizeof(word);
        for (int at = 0; at < words; at++) whole &= ((word *)(message + 1))[at] == message->key * (at + 3);
        note(whole ? 'r' : 'x', status.MPI_SOURCE, message->process, message->serial, message->sent_ns, began_ns);
        fprintf(order, "r %d %ld %ld\n", status.MPI_SOURCE, message->process, message->serial);
        sum += mix(message->key);
    }
    MPI_Status statuses[MAX_RANKS * MAX_BURST];
    MPI_Waitall(sent, requests, statuses);
    while (sent--) free(outbox[sent]);
    state = mix(state + sum);
}
