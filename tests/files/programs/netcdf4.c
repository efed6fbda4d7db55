/* Each rank holds a NetCDF-4 history open, adds a record each step and overwrites a restart record, as ROMS does. */
#include <mpi.h>
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { WIDTH = 2000 };
#define CHECK(call) if ((status = (call))) return fprintf(stderr, "line %d: %s\n", __LINE__, nc_strerror(status)), 1

void pass_gate(int step, int rank);

int main(int argc, char **argv) {
    int rank, ranks, status, file, dims[2], history, restart, row[WIDTH] = {0};
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    sprintf(name, "history%d.nc", rank);
    CHECK(nc_create(name, NC_NETCDF4 | NC_NOCLOBBER, &file));
    CHECK(nc_def_dim(file, "time", NC_UNLIMITED, dims) || nc_def_dim(file, "x", WIDTH, dims + 1));
    CHECK(nc_def_var(file, "history", NC_INT, 2, dims, &history) || nc_def_var(file, "restart", NC_INT, 1, dims + 1, &restart));
    CHECK(nc_put_var_int(file, restart, row));
    for (int step = 0; step < atoi(argv[1]); step++) {
        CHECK(nc_get_var_int(file, restart, row));
        for (int i = 0; i < WIDTH; i++) row[i] = (row[i] * 3 + rank + i) % 100003;
        CHECK(nc_put_vara_int(file, history, (size_t[]){step, 0}, (size_t[]){1, WIDTH}, row));
        CHECK(nc_put_var_int(file, restart, row) || nc_sync(file));
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(atoi(argv[2]));
        pass_gate(step, rank);
    }
    sprintf(name, "history%d.nc", (rank + ranks / 2) % ranks);
    int other, locked = nc_open(name, NC_NOWRITE, &other) != NC_NOERR; /* its writer still has it locked */
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(nc_close(file));
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(nc_open(name, NC_NOWRITE, &other) || nc_get_var_int(other, restart, row) || nc_close(other));
    if (!rank) printf("locked %d, last %d\n", locked, row[WIDTH - 1]);
    return MPI_Finalize();
}
