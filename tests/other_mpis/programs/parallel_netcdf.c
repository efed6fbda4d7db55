/* Each rank writes its column of a NetCDF-4 variable, and rank 0 then adds them all up. */
#include <assert.h>
#include <mpi.h>
#include <netcdf.h>
#include <netcdf_par.h>
#include <stdio.h>

enum { STEPS = 50 };

int main(int argc, char **argv) {
    int rank, ranks, file, dimensions[2], variable, sum = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    assert(!nc_create_par("out.nc", NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &file));
    nc_def_dim(file, "step", NC_UNLIMITED, &dimensions[0]);
    nc_def_dim(file, "rank", ranks, &dimensions[1]);
    nc_def_var(file, "value", NC_INT, 2, dimensions, &variable);
    nc_var_par_access(file, variable, NC_COLLECTIVE);
    for (int step = 0; step < STEPS; step++)
        assert(!nc_put_var1_int(file, variable, (size_t[]){step, rank}, &(int){step * rank}));
    assert(!nc_close(file));
    if (rank) return MPI_Finalize();
    int values[STEPS * ranks];
    assert(!nc_open("out.nc", NC_NOWRITE, &file) && !nc_get_var_int(file, variable, values) && !nc_close(file));
    for (int i = 0; i < STEPS * ranks; i++) sum += values[i];
    printf("%d\n", sum);
    return MPI_Finalize();
}
