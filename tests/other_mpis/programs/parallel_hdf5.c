/* Collective writes through parallel HDF5. Its steps are slow until the file $HURRY exists. */
#include <assert.h>
#include <hdf5.h>
#include <stdlib.h>
#include <unistd.h>

enum { STEPS = 400, WIDTH = 100 };

int main(int argc, char **argv) {
    int rank, ranks;
    double values[WIDTH];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    hid_t opening = H5Pcreate(H5P_FILE_ACCESS), writing = H5Pcreate(H5P_DATASET_XFER), making = H5Pcreate(H5P_DATASET_CREATE);
    H5Pset_fapl_mpio(opening, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(writing, H5FD_MPIO_COLLECTIVE);
    H5Pset_obj_track_times(making, 0);
    hid_t file = H5Fcreate("out.h5", H5F_ACC_TRUNC, H5P_DEFAULT, opening);
    hid_t whole = H5Screate_simple(2, (hsize_t[]){STEPS, WIDTH * ranks}, NULL), row = H5Screate_simple(1, (hsize_t[]){WIDTH}, NULL);
    hid_t data = H5Dcreate2(file, "values", H5T_NATIVE_DOUBLE, whole, H5P_DEFAULT, making, H5P_DEFAULT);
    for (int step = 0; step < STEPS; step++) {
        for (int i = 0; i < WIDTH; i++) values[i] = step + rank / 10. + i / 1000.;
        H5Sselect_hyperslab(whole, H5S_SELECT_SET, (hsize_t[]){step, WIDTH * rank}, NULL, (hsize_t[]){1, WIDTH}, NULL);
        assert(H5Dwrite(data, H5T_NATIVE_DOUBLE, row, whole, writing, values) >= 0);
        if (getenv("HURRY") && access(getenv("HURRY"), F_OK)) usleep(400000);
    }
    H5Dclose(data);
    H5Fclose(file);
    return MPI_Finalize();
}
