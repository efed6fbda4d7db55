/* Sends rows of an array that are described by subarray types, which have no holes and do not begin at the start. */
#include <mpi.h>
#include <stdio.h>

enum { RANKS = 3, WIDTH = 4 };

/* Rows that are too long to travel with the request. */
static void put_and_get(int rank) {
    enum { LONG = 50000 };
    static int own[RANKS][LONG], shown[RANKS][LONG], got[LONG];
    MPI_Datatype last_row;
    MPI_Win window;
    for (int row = 0; row < RANKS; row++) own[row][0] = 10 * rank + row + 1;
    MPI_Type_create_subarray(2, (int[]){RANKS, LONG}, (int[]){1, LONG}, (int[]){2, 0}, MPI_ORDER_C, MPI_INT, &last_row);
    MPI_Type_commit(&last_row);
    MPI_Win_create(shown, sizeof shown, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    MPI_Put(own, 1, last_row, (rank + 1) % RANKS, 0, 1, last_row, window);
    MPI_Win_fence(0, window);
    MPI_Get(got, LONG, MPI_INT, (rank + 1) % RANKS, 0, 1, last_row, window);
    MPI_Win_fence(0, window);
    MPI_Win_free(&window);
    MPI_Pack_external("external32", own, 1, last_row, own[0], sizeof own[0], &(MPI_Aint){0});
    if (rank == 1) printf("put %d, got %d, packed %x\n", shown[2][0], got[0], own[0][0]);
}

int main(int argc, char **argv) {
    int rank, out[RANKS][WIDTH], in[2 * RANKS][WIDTH] = {0}, ones[] = {1, 1, 1}, zeros[RANKS] = {0};
    MPI_Datatype rows[RANKS];
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int row = 0; row < RANKS; row++) {
        for (int i = 0; i < WIDTH; i++) out[row][i] = 100 * rank + 10 * row + i;
        MPI_Type_create_subarray(2, (int[]){RANKS, WIDTH}, (int[]){1, WIDTH}, (int[]){row, 0}, MPI_ORDER_C, MPI_INT, &rows[row]);
        MPI_Type_commit(&rows[row]);
    }
    MPI_Alltoallw(out, ones, zeros, rows, in, ones, zeros, rows, MPI_COMM_WORLD);
    MPI_Send_init(out, 1, rows[2], (rank + 1) % RANKS, 0, MPI_COMM_WORLD, &request);
    for (int round = 0; round < RANKS; round++) {
        out[2][1] += 1000;
        MPI_Start(&request);
        MPI_Recv(in[RANKS + round], WIDTH, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    for (int row = 0; rank == 1 && row < 2 * RANKS; row++) printf("%d %d\n", in[row][0], in[row][1]);
    put_and_get(rank);
    return MPI_Finalize();
}
