/* Times accesses to another rank's part of a shared window. Run it on two ranks, under `towline run` and `mpiexec`. */
#include <mpi.h>
#include <stdio.h>

#define PRINT_BEST(name, count, access) \
    do { \
        double best_s = 1e9; \
        for (int round = 0; round < 15; round++) { \
            double began_s = MPI_Wtime(); \
            for (long i = 0; i < count; i++) access; \
            double took_s = MPI_Wtime() - began_s; \
            if (took_s < best_s) best_s = took_s; \
        } \
        printf("%s: %.1f ns\n", name, best_s / count * 1e9); \
    } while (0)
#define FLUSHED(call) (call, MPI_Win_flush(1, window))

int main(int argc, char **argv) {
    MPI_Comm node;
    MPI_Win window;
    MPI_Aint bytes;
    long *own, *other, one = 1, old;
    int unit, rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_rank(node, &rank);
    MPI_Win_allocate_shared(1 << 20, sizeof(long), MPI_INFO_NULL, node, &own, &window);
    MPI_Win_shared_query(window, 1, &bytes, &unit, &other);
    MPI_Win_lock_all(0, window);
    if (!rank) {
        PRINT_BEST("load and store", 1000000, ((volatile long *)other)[i & 65535] += i);
        PRINT_BEST("put of 8 B", 20000, FLUSHED(MPI_Put(&one, 1, MPI_LONG, 1, i & 1023, 1, MPI_LONG, window)));
        PRINT_BEST("put of 64 KiB", 500, FLUSHED(MPI_Put(own, 8192, MPI_LONG, 1, 0, 8192, MPI_LONG, window)));
        PRINT_BEST("fetch and add", 20000, FLUSHED(MPI_Fetch_and_op(&one, &old, MPI_LONG, 1, 0, MPI_SUM, window)));
    }
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    MPI_Finalize();
}
