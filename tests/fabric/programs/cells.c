/* A random program whose ranks share their node. Arguments: a seed, the steps, and a name for /dev/shm or "-".
 * Each rank prints a line a step. With STOCK_CELL=N, it takes each N ranks of one real node for a node.
 * If STOP is set, it ends only once that file exists. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define REQUIRE(condition) \
    if (!(condition)) exit(fprintf(stderr, "rank %d, line %d: %s\n", rank, __LINE__, #condition))

typedef unsigned long word;
enum { WINDOWS = 3, MOST_RANKS = 16, LEAST_WORDS = 64, COUNTER = 0, FLAG = 1, DATA = 8 };

static int rank, ranks, local, locals, next, previous, stock_cell, pids[MOST_RANKS];
static word common, sum; /* `common` is the same on all ranks */
static MPI_Comm node;
static struct window {
    MPI_Win handle;
    word *parts[MOST_RANKS];
    long words[MOST_RANKS];
} windows[WINDOWS];
static char name[100];
static word *named;
static sem_t *semaphore;

static word draw(word below) {
    common = common * 6364136223846793005UL + 1442695040888963407UL;
    return (common >> 33) % below;
}

static void mix(word value) {
    sum = (sum + value) * 6364136223846793005UL + 1;
    sum ^= sum >> 29;
}

static void fence(struct window *window) { MPI_Win_fence(0, window->handle); }

static void look_at_all(struct window *window) {
    fence(window);
    for (int other = 0; other < locals; other++)
        for (long i = 0; i < window->words[other]; i += i < LEAST_WORDS ? 1 : 499) mix(window->parts[other][i]);
    fence(window);
}

static void make(struct window *window) {
    MPI_Info info;
    word *own;
    int is_set, *flavor, is_scattered = draw(2);
    for (long other = 0, step = draw(40000); other < locals; other++)
        window->words[other] = LEAST_WORDS + step * (other + 1) % 30011;
    if (window->parts[0]) MPI_Win_free(&window->handle);
    MPI_Info_create(&info);
    MPI_Info_set(info, "alloc_shared_noncontig", is_scattered ? "true" : "false");
    MPI_Win_allocate_shared(window->words[local] * sizeof(word), sizeof(word), info, node, &own, &window->handle);
    MPI_Info_free(&info);
    MPI_Win_get_attr(window->handle, MPI_WIN_CREATE_FLAVOR, &flavor, &is_set);
    REQUIRE(is_set && *flavor == MPI_WIN_FLAVOR_SHARED);
    for (int other = 0, unit; other < locals; other++) {
        MPI_Aint bytes;
        MPI_Win_shared_query(window->handle, other, &bytes, &unit, &window->parts[other]);
        REQUIRE(bytes / unit == window->words[other] || (is_scattered && bytes / unit > window->words[other]));
        REQUIRE(is_scattered || !other || window->parts[other] == window->parts[other - 1] + window->words[other - 1]);
    }
    REQUIRE(own == window->parts[local]);
    fence(window);
    for (long i = 0; i < window->words[next]; i++) window->parts[next][i] = i < DATA ? 0 : sum + i;
}

static void store(struct window *window) {
    word at = draw(1 << 20);
    fence(window);
    for (int i = 0; i < 20; i++) window->parts[next][DATA + (at + 499 * i) % (window->words[next] - DATA)] ^= sum + i;
}

static MPI_Datatype any_type_of_8_words(void) {
    MPI_Datatype type;
    MPI_Type_vector(4, 2, 2 + draw(3), MPI_UNSIGNED_LONG, &type);
    MPI_Type_commit(&type);
    return type;
}

static void transfer(struct window *window) {
    word here[16], got[16] = {0};
    MPI_Op op = (MPI_Op[]){MPI_SUM, MPI_BXOR, MPI_BOR, MPI_REPLACE}[draw(4)];
    MPI_Datatype own = any_type_of_8_words(), theirs = any_type_of_8_words();
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Win handle = window->handle;
    int at = DATA + draw(32);
    for (int i = 0; i < 16; i++) here[i] = sum + i;
    MPI_Win_lock_all(0, handle);
    switch (draw(8)) {
    case 0: MPI_Put(here, 8, MPI_UNSIGNED_LONG, next, at, 8, MPI_UNSIGNED_LONG, handle); break;
    case 1: MPI_Put(here, 1, own, next, at, 1, theirs, handle); break;
    case 2: MPI_Get(got, 1, own, next, at, 1, theirs, handle); break;
    case 3: MPI_Rput(here, 1, own, next, at, 8, MPI_UNSIGNED_LONG, handle, &request); break;
    case 4: MPI_Rget(got, 8, MPI_UNSIGNED_LONG, next, at, 1, theirs, handle, &request); break;
    case 5: MPI_Accumulate(here, 1, own, next, at, 1, theirs, op, handle); break;
    case 6: MPI_Accumulate(here, 8, MPI_UNSIGNED_LONG, 0, at, 8, MPI_UNSIGNED_LONG, MPI_SUM, handle); break;
    case 7: MPI_Get_accumulate(here, 8, MPI_UNSIGNED_LONG, got, 1, own, next, at, 1, theirs, op, handle);
    }
    MPI_Put(here, 1, MPI_UNSIGNED_LONG, MPI_PROC_NULL, 0, 1, MPI_UNSIGNED_LONG, handle);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Win_unlock_all(handle);
    MPI_Barrier(node);
    for (int i = 0; i < 16; i++) mix(got[i]);
    MPI_Type_free(&own);
    MPI_Type_free(&theirs);
}

/* All ranks add to one word, which comes out right only if they exclude each other. */
static void count(struct window *window) {
    MPI_Win handle = window->handle;
    int way = draw(3);
    for (int i = 0; i < 20; i++) {
        word one = 1, seen = 0, old;
        MPI_Win_lock(way ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, 0, 0, handle);
        if (way == 0) {
            MPI_Get(&old, 1, MPI_UNSIGNED_LONG, 0, COUNTER, 1, MPI_UNSIGNED_LONG, handle);
            MPI_Win_flush(0, handle);
            if (i == 7) sched_yield();
            window->parts[0][COUNTER] = old + 1;
        }
        if (way == 1) MPI_Fetch_and_op(&one, &old, MPI_UNSIGNED_LONG, 0, COUNTER, MPI_SUM, handle);
        for (int is_done = way != 2; !is_done;) {
            word new = (old = seen) + 1;
            MPI_Compare_and_swap(&new, &old, &seen, MPI_UNSIGNED_LONG, 0, COUNTER, handle);
            MPI_Win_flush(0, handle);
            is_done = seen == old;
        }
        MPI_Win_unlock(0, handle);
    }
    MPI_Barrier(node);
}

static void post_and_start(struct window *window) {
    MPI_Group all, origin, target;
    MPI_Win_get_group(window->handle, &all);
    MPI_Group_incl(all, 1, &previous, &origin);
    MPI_Group_incl(all, 1, &next, &target);
    int polls = draw(2), has_ended = 0;
    word value = sum;
    window->parts[local][DATA] = 0;
    MPI_Win_post(origin, 0, window->handle);
    MPI_Win_start(target, 0, window->handle);
    MPI_Put(&value, 1, MPI_UNSIGNED_LONG, next, DATA, 1, MPI_UNSIGNED_LONG, window->handle);
    MPI_Win_complete(window->handle);
    while (polls && !has_ended) MPI_Win_test(window->handle, &has_ended);
    if (!polls) MPI_Win_wait(window->handle);
    mix(window->parts[local][DATA]);
    MPI_Group_free(&all);
    MPI_Group_free(&origin);
    MPI_Group_free(&target);
}

/* A token goes round, and nobody calls MPI while it waits. */
static void spin(struct window *window) {
    word token = common | 1;
    if (!local) __atomic_store_n(&window->parts[next][FLAG], token, __ATOMIC_SEQ_CST);
    while (__atomic_load_n(&window->parts[local][FLAG], __ATOMIC_SEQ_CST) != token) usleep(50);
    if (local) __atomic_store_n(&window->parts[next][FLAG], token, __ATOMIC_SEQ_CST);
}

static sigset_t wakers(void) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGRTMIN + 1);
    return set;
}

static void wake_next(struct window *window) {
    sigset_t set = wakers();
    siginfo_t info;
    REQUIRE(!kill(pids[next], 0) && !kill(pids[next], SIGRTMIN + 1));
    usleep(draw(3000));
    while (sigwaitinfo(&set, &info) < 0) continue;
    REQUIRE(info.si_pid == pids[previous]);
}

/* Under Towline each cell uses the very same names. */
static void use_names(struct window *window) {
    if (!*name) return;
    if (named) {
        munmap(named, 8192);
        sem_close(semaphore);
    }
    int is_new = !named || !draw(3), maker = draw(MOST_RANKS) % locals;
    MPI_Barrier(node);
    if (is_new && local == maker) {
        if (named) REQUIRE(!shm_unlink(name) && !sem_unlink(name));
        int fd = shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600);
        REQUIRE(fd >= 0 && !ftruncate(fd, 8192) && !close(fd) && !sem_close(sem_open(name, O_CREAT | O_EXCL, 0600, 1)));
    }
    MPI_Barrier(node);
    char path[120];
    sprintf(path, "/dev/shm%s", name);
    int fd = draw(2) ? shm_open(name, O_RDWR, 0) : open(path, O_RDWR);
    REQUIRE((named = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) != MAP_FAILED && !close(fd));
    REQUIRE((semaphore = sem_open(name, 0)) != SEM_FAILED);
}

static void add_to_named(struct window *window) {
    if (!named) return;
    word at = draw(1024);
    while (sem_wait(semaphore)) continue;
    word old = named[at];
    usleep(200);
    named[at] = old + sum;
    sem_post(semaphore);
    MPI_Barrier(node);
    for (int i = 0; i < 1024; i++) mix(named[i]);
}

static int is_in_own_stock_cell(int other) { return !stock_cell || other / stock_cell == rank / stock_cell; }

static void compare_names(struct window *window) {
    struct host {
        char by_mpi[MPI_MAX_PROCESSOR_NAME], by_libc[100];
        long id;
    } own = {"", "", gethostid()}, all[MOST_RANKS];
    int length;
    MPI_Get_processor_name(own.by_mpi, &length);
    gethostname(own.by_libc, sizeof own.by_libc);
    MPI_Allgather(&own, sizeof own, MPI_BYTE, all, sizeof own, MPI_BYTE, MPI_COMM_WORLD);
    for (int other = 0; other < ranks; other++) {
        mix(is_in_own_stock_cell(other) && !strcmp(all[other].by_mpi, own.by_mpi));
        mix(is_in_own_stock_cell(other) && !strcmp(all[other].by_libc, own.by_libc));
        mix(is_in_own_stock_cell(other) && all[other].id == own.id);
    }
    int given = atoi(getenv("OMPI_COMM_WORLD_LOCAL_RANK") ?: getenv("MPI_LOCALRANKID"));
    REQUIRE(local == (stock_cell ? given % stock_cell : given) && pids[local] == getpid());
}

static void split_some(struct window *window) {
    MPI_Comm part;
    int place = -1, stays_out = rank == (int)draw(ranks);
    MPI_Comm_split_type(MPI_COMM_WORLD, stays_out ? MPI_UNDEFINED : MPI_COMM_TYPE_SHARED, -rank, MPI_INFO_NULL, &part);
    REQUIRE(stays_out == (part == MPI_COMM_NULL));
    if (stays_out) return;
    MPI_Comm cell;
    MPI_Comm_split(part, stock_cell ? rank / stock_cell : 0, 0, &cell);
    MPI_Comm_rank(cell, &place);
    mix(place);
    MPI_Comm_free(&cell);
    MPI_Comm_free(&part);
}

int main(int argc, char **argv) {
    static void (*const moves[])(struct window *) = {
        make, store,     transfer,  transfer,     transfer,      count,      post_and_start,
        spin, wake_next, use_names, add_to_named, compare_names, split_some,
    };
    sigset_t set = wakers();
    sigprocmask(SIG_BLOCK, &set, 0);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    if ((stock_cell = atoi(getenv("STOCK_CELL") ?: "0"))) MPI_Comm_split(node, rank / stock_cell, 0, &node);
    MPI_Comm_rank(node, &local);
    MPI_Comm_size(node, &locals);
    next = (local + 1) % locals;
    previous = (local + locals - 1) % locals;
    if (strcmp(argv[3], "-")) sprintf(name, "/%s-%d", argv[3], stock_cell ? rank / stock_cell : 0);
    MPI_Allgather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, node);
    common = atoi(argv[1]);
    sum = rank;
    for (int step = 0; step < atoi(argv[2]); step++) {
        struct window *window = &windows[draw(WINDOWS)];
        int move = window->parts[0] ? draw(sizeof moves / sizeof *moves) : 0;
        moves[move](window);
        look_at_all(window);
        MPI_Win_fence(MPI_MODE_NOSUCCEED, window->handle);
        MPI_Allreduce(&(word){sum}, &sum, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        mix(rank);
        printf("step %d, move %d: rank %d is %d of %d, with %lx\n", step, move, rank, local, locals, sum);
        fflush(stdout);
        usleep(atoi(getenv("PACE_US") ?: "0"));
    }
    while (getenv("STOP") && access(getenv("STOP"), F_OK)) usleep(10000);
    MPI_Barrier(node);
    if (named && !local) REQUIRE(!shm_unlink(name) && !sem_unlink(name));
    for (int i = 0; i < WINDOWS; i++)
        if (windows[i].parts[0]) MPI_Win_free(&windows[i].handle);
    MPI_Finalize();
}
