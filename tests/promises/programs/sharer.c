/* Ranks that lean on what the manual promises beyond messages: locks, races for names, shared appends, and handles,
 * threads, children and spawned processes that are alive at a cut. A rank that sees one broken notes the line. */
#include "chatter.h"

#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>

#define WORLD MPI_COMM_WORLD
enum { RANGE_BYTES = 70001, RECORD_WORDS = 600, BULK_WORDS = 300000 };

static int step, pause_ms;

static int open_shared(const char *name, int flags) {
    int fd = open(name, O_RDWR | O_CREAT | flags, 0644);
    EXPECT(fd >= 0);
    return fd;
}

/* One rank does most of the work, and many do none. */
static int share(int of) { return of == draw(step, 0, 0, -5) % ranks ? 6 : draw(step, of, 0, -6) % 5 / 2; }

static word all_shares(void) {
    word sum = 0;
    for (int of = 0; of < ranks; of++) sum += share(of);
    return sum;
}

static void lock(int fd, int whole_file, int take) {
    struct flock range = {.l_type = take ? F_WRLCK : F_UNLCK, .l_len = sizeof(word)};
    EXPECT(!(whole_file ? flock(fd, take ? LOCK_EX : LOCK_UN) : fcntl(fd, F_SETLKW, &range)));
}

static void count_under_locks(void) {
    static int fds[2];
    static word totals[2];
    int kind = draw(step, 0, 0, -7) % 2, fd = fds[kind] = fds[kind] ?: open_shared(kind ? "flocked" : "locked", 0);
    word count = 0;
    for (int i = 0; i < share(rank); i++) {
        lock(fd, kind, 1);
        EXPECT(pread(fd, &count, sizeof count, 0) >= 0);
        usleep(pause_ms * 100), count++;
        EXPECT(pwrite(fd, &count, sizeof count, 0) == sizeof count);
        lock(fd, kind, 0);
    }
    MPI_Barrier(WORLD);
    totals[kind] += all_shares();
    EXPECT(pread(fd, &count, sizeof count, 0) == sizeof count && count == totals[kind]);
}

static void race_for_names(void) {
    char mine[32];
    sprintf(mine, "won.%d", rank);
    int fd = open("claim", O_WRONLY | O_CREAT | O_EXCL, 0600), wins[6];
    int won[6] = {fd >= 0, !mkdir("folder", 0700), !link("claim", "folder/hard"), !symlink("hard", "folder/soft")};
    if (fd >= 0) EXPECT(write(fd, &step, sizeof step) == sizeof step && !close(fd));
    MPI_Barrier(WORLD);
    int written = -1;
    EXPECT(read(fd = open("folder/soft", O_RDONLY), &written, sizeof written) > 0 && written == step && !close(fd));
    MPI_Barrier(WORLD);
    won[4] = !rename("claim", mine), won[5] = !unlink("folder/soft");
    MPI_Allreduce(won, wins, 6, MPI_INT, MPI_SUM, WORLD);
    for (int i = 0; i < 6; i++) EXPECT(wins[i] == 1);
    if (won[4]) EXPECT(!unlink(mine) && !unlink("folder/hard") && !rmdir("folder"));
}

static void append_together(void) {
    static int fd;
    static word total;
    word record[RECORD_WORDS], found = 0;
    fd = fd ?: open_shared("appends", O_APPEND);
    for (int i = 0; i < share(rank); i++) {
        int words = 2 + draw(step, rank, i, -8) % (i % 3 ? 4 : RECORD_WORDS - 2);
        for (int at = 0; at < words; at++) record[at] = at ? mix(record[at - 1]) : words;
        EXPECT(write(fd, record, words * sizeof(word)) == words * sizeof(word));
    }
    MPI_Barrier(WORLD);
    total += all_shares();
    if (share(rank) < 2) return;
    FILE *file = fopen("appends", "r");
    for (; fread(record, sizeof(word), 1, file); found++) {
        EXPECT(record[0] > 1 && record[0] < RECORD_WORDS);
        EXPECT(fread(record + 1, sizeof(word), record[0] - 1, file) == record[0] - 1);
        for (int at = 1; at < record[0]; at++) EXPECT(record[at] == mix(record[at - 1]));
    }
    fclose(file);
    EXPECT(found == total);
}

/* Returns how many bytes that rank writes in this step. */
static int range_of(int writer, char *bytes) {
    int size = 1 + draw(step, writer, 0, -9) % (share(writer) > 1 ? RANGE_BYTES : 99);
    for (int at = 0; at < size; at++) bytes[at] = draw(step, writer, at / 7, -10);
    return size;
}

/* The reader hears of the write only through a third rank, and the file is neither closed nor synced. */
static void write_ranges(void) {
    static int fd;
    static char bytes[RANGE_BYTES], found[RANGE_BYTES];
    fd = fd ?: open_shared("field", 0);
    int size = range_of(rank, bytes), writer = (rank + 2 * ranks - 2) % ranks, token = 0;
    EXPECT(pwrite(fd, bytes, size, (long)rank * RANGE_BYTES) == size);
    for (int hop = 0; hop < 2; hop++)
        MPI_Sendrecv_replace(&token, 1, MPI_INT, (rank + 1) % ranks, ROUND, (rank + ranks - 1) % ranks, ROUND, WORLD,
                             MPI_STATUS_IGNORE);
    size = range_of(writer, bytes);
    EXPECT(pread(fd, found, size, (long)writer * RANGE_BYTES) == size && !memcmp(bytes, found, size));
}

static MPI_File parallel;
static MPI_Win window;
static MPI_Comm half, threads;
static MPI_Request pending = MPI_REQUEST_NULL;

static void write_collectively(void) {
    word mine = mix(state), theirs;
    MPI_File_write_at_all(parallel, (step % 5 * ranks + rank) * sizeof mine, &mine, 1, MPI_LONG, MPI_STATUS_IGNORE);
    MPI_File_sync(parallel), MPI_Barrier(WORLD), MPI_File_sync(parallel);
    long offset = (step % 5 * ranks + (rank + step) % ranks) * sizeof mine;
    MPI_File_read_at(parallel, offset, &theirs, 1, MPI_LONG, MPI_STATUS_IGNORE);
    state = mix(state + theirs);
}

static void count_in_a_window(void) {
    static word total;
    word one = 1, ticket, drawn = 0, all, added = all_shares();
    for (int i = 0; i < share(rank); i++, drawn += ticket) {
        MPI_Win_lock(MPI_LOCK_SHARED, ranks - 1, 0, window);
        MPI_Fetch_and_op(&one, &ticket, MPI_UNSIGNED_LONG, ranks - 1, 0, MPI_SUM, window);
        MPI_Win_unlock(ranks - 1, window);
    }
    MPI_Allreduce(&drawn, &all, 1, MPI_UNSIGNED_LONG, MPI_SUM, WORLD);
    EXPECT(all == added * total + added * (added - 1) / 2);
    total += added;
}

/* Also leaves a reduction pending until this comes round again. */
static void swap_in_bulk(void) {
    static word term, sum;
    int counts[2][MAX_RANKS], offsets[2][MAX_RANKS], totals[2] = {0};
    for (int way = 0; way < 2; way++)
        for (int peer = 0; peer < ranks; totals[way] += counts[way][peer++]) {
            word luck = way ? draw(step, peer, rank, -11) : draw(step, rank, peer, -11);
            offsets[way][peer] = totals[way], counts[way][peer] = (luck >> 8) % (luck % (3 * ranks) ? 9 : BULK_WORDS);
        }
    word *out = calloc(totals[0] + 1, sizeof(word)), *in = calloc(totals[1] + 1, sizeof(word));
    for (int at = 0; at < totals[0]; at++) out[at] = mix(state + at);
    MPI_Alltoallv(out, counts[0], offsets[0], MPI_LONG, in, counts[1], offsets[1], MPI_LONG, WORLD);
    for (int at = 0; at < totals[1]; at++) state = mix(state + in[at]);
    free(out), free(in);
    MPI_Wait(&pending, MPI_STATUS_IGNORE);
    term = state = mix(state + sum);
    MPI_Iallreduce(&term, &sum, 1, MPI_UNSIGNED_LONG, MPI_BXOR, half, &pending);
}

static void keep_private_things(void) {
    static FILE *unlinked;
    static word last;
    static struct timespec before;
    static int pid, visits;
    static ino_t inode;
    char path[256], command[128], byte;
    struct timespec now;
    struct stat facts;
    word kept = 0;
    clock_gettime(CLOCK_MONOTONIC, &now);
    EXPECT(now.tv_sec >= before.tv_sec && (pid = pid ?: getpid()) == getpid());
    EXPECT(!stat("input.0", &facts) && (inode = inode ?: facts.st_ino) == facts.st_ino);
    unlinked = unlinked ?: tmpfile();
    EXPECT(pread(fileno(unlinked), &kept, sizeof kept, 1 << 20) >= 0 && kept == last);
    before = now, last = state;
    EXPECT(pwrite(fileno(unlinked), &last, sizeof last, 1 << 20) == sizeof last);
    sprintf(command, "echo %d >> visits.%d; sleep %d.%03d; echo x", step, rank, pause_ms / 1000, pause_ms % 1000);
    FILE *child = popen(command, "r");
    EXPECT(child && fgetc(child) == 'x' && fgetc(child) == '\n' && pclose(child) == 0);
    if (!notes_path) return; /* only Towline gives it a stdin and a scratch directory */
    sprintf(path, "%s/scratch.%d", getenv("TMPDIR"), rank);
    int fd = open_shared(path, O_APPEND);
    EXPECT(write(fd, "x", 1) == 1 && !fstat(fd, &facts) && facts.st_size == visits + 1 && !close(fd));
    EXPECT(rank || (read(0, &byte, 1) == 1 && byte == (char)visits));
    visits++;
}

static void note_a_birth(int child, word key) {
    FILE *log = open_file("log", 100 + child, "a");
    fprintf(log, "%lx\n", key), fclose(log);
}

/* Parents and children alike. Each child appends once, so one that is restored twice or not at all shows. */
static void meet(MPI_Comm others, int child) {
    MPI_Comm family;
    int size, place;
    word key = state, term, sum;
    MPI_Intercomm_merge(others, child >= 0, &family);
    MPI_Comm_size(family, &size), MPI_Comm_rank(family, &place), MPI_Bcast(&key, 1, MPI_LONG, 0, family);
    for (int turn = 0; turn < 6; turn++) {
        if (turn == 2 && child >= 0) note_a_birth(child, key);
        usleep(mix(key + place + turn) % (pause_ms * 3000 + 1)), term = mix(key + turn) * (place + 1);
        MPI_Allreduce(&term, &sum, 1, MPI_UNSIGNED_LONG, MPI_SUM, family);
        if (child < 0) EXPECT(sum == mix(key + turn) * (size * (size + 1) / 2));
    }
    MPI_Comm_free(&family), MPI_Comm_disconnect(&others);
}

/* Debian's MPICH cannot spawn, so under it rank 0 writes what the children would. */
static void spawn_children(void) {
    char pause[16], *arguments[] = {"child", pause, 0};
    int count = 1 + draw(step, 0, 0, -12) % 3;
    MPI_Comm children;
    sprintf(pause, "%d", pause_ms);
    for (int child = 0; child < count && !notes_path && rank == 0; child++) note_a_birth(child, state);
    if (!notes_path) return;
    MPI_Comm_spawn("./sharer", arguments, count, MPI_INFO_NULL, step % ranks, WORLD, &children, MPI_ERRCODES_IGNORE);
    meet(children, -1);
}

static int be_a_child(int pause) {
    MPI_Comm parents;
    MPI_Init(0, 0), MPI_Comm_get_parent(&parents), MPI_Comm_rank(WORLD, &rank);
    pause_ms = pause, meet(parents, rank);
    return MPI_Finalize();
}

static void *pass_round(void *value) {
    MPI_Sendrecv_replace(value, 1, MPI_LONG, (rank + ranks - 1) % ranks, 0, (rank + 1) % ranks, 0, threads,
                         MPI_STATUS_IGNORE);
    return 0;
}

int main(int argc, char **argv) {
    static void (*const TASKS[])(void) = {count_under_locks,  race_for_names,    append_together, write_ranges,
                                          write_collectively, count_in_a_window, swap_in_bulk,    keep_private_things};
    if (!strcmp(argv[1], "child")) return be_a_child(atoi(argv[2]));
    seed = atol(argv[1]), notes_path = getenv("NOTES"), rank = atoi(getenv("PMI_RANK")), pause_ms = atoi(argv[3]);
    int steps = atoi(argv[2]), fail_at = atoi(argv[5]), provided;
    signal(SIGTERM, on_signal), signal(SIGUSR1, on_signal);
    note('i', 0, 0, 0, 0, 0);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_size(WORLD, &ranks), MPI_Comm_dup(WORLD, &threads), MPI_Comm_split(WORLD, rank % 2, -rank, &half);
    static word tickets;
    MPI_Win_create(&tickets, sizeof tickets, sizeof tickets, MPI_INFO_NULL, WORLD, &window);
    EXPECT(!MPI_File_open(WORLD, "parallel", MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &parallel));
    FILE *order = open_file("order", rank, "w");
    for (state = rank; step < steps && !told_to_stop; step++) {
        if (step == fail_at && rank == ranks - 1) note('f', 0, 0, 0, 0, 0), exit(3);
        pthread_t thread;
        word passed = state;
        pthread_create(&thread, 0, pass_round, &passed);
        exchange(step, order, pause_ms);
        pthread_join(thread, 0);
        state += passed;
        TASKS[step % 8]();
        if (seed % 2 && step % 13 == 5) spawn_children();
        finish_step(step);
    }
    if (told_to_stop) return note('t', told_to_stop, 0, 0, 0, 0), 0;
    MPI_Wait(&pending, MPI_STATUS_IGNORE), MPI_File_close(&parallel), MPI_Win_free(&window);
    fclose(order);
    if (rank == 0) EXPECT(!unlink("appends"));
    note('e', 0, 0, 0, 0, 0);
    return MPI_Finalize();
}
