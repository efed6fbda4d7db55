/* A model that computes, and every tenth step writes a field of 512 kB a rank through parallel HDF5. */
#include <hdf5.h>
#include <math.h>
#include <stdlib.h>

enum { STEPS = 1000, STEPS_PER_OUTPUT = 10, WIDTH = 1 << 16, SWEEPS = 12 };
static double field[WIDTH];

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    hid_t opening = H5Pcreate(H5P_FILE_ACCESS), writing = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_fapl_mpio(opening, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(writing, H5FD_MPIO_COLLECTIVE);
    hid_t file = H5Fcreate("out.h5", H5F_ACC_TRUNC, H5P_DEFAULT, opening);
    hid_t whole = H5Screate_simple(2, (hsize_t[]){STEPS / STEPS_PER_OUTPUT, WIDTH * ranks}, NULL);
    hid_t row = H5Screate_simple(1, (hsize_t[]){WIDTH}, NULL);
    hid_t data = H5Dcreate2(file, "field", H5T_NATIVE_DOUBLE, whole, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    for (int step = 1; step <= STEPS; step++) {
        double highest;
        for (int sweep = 0; sweep < SWEEPS; sweep++)
            for (int i = 0; i < WIDTH; i++) field[i] = sqrt(field[i] + rank + i + step);
        MPI_Allreduce(field, &highest, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        if (step % STEPS_PER_OUTPUT) continue;
        hsize_t corner[] = {step / STEPS_PER_OUTPUT - 1, WIDTH * rank};
        H5Sselect_hyperslab(whole, H5S_SELECT_SET, corner, NULL, (hsize_t[]){1, WIDTH}, NULL);
        if (H5Dwrite(data, H5T_NATIVE_DOUBLE, row, whole, writing, field) < 0) abort();
        if (rank) continue;
        printf("step %d %a\n", step, highest);
        fflush(stdout);
    }
    H5Dclose(data);
    H5Fclose(file);
    return MPI_Finalize();
}
