/* All ranks write rows of one HDF5 dataset through MPI-IO, each step on top of what a neighbour wrote before. */
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { WIDTH = 500 };

void pass_gate(int step, int rank);

int main(int argc, char **argv) {
    int rank, ranks, steps = atoi(argv[1]), row[WIDTH] = {0};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), layout = H5Pcreate(H5P_DATASET_CREATE);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_obj_track_times(layout, 0);
    hid_t file = H5Fcreate("field.h5", H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t all = H5Screate_simple(2, (hsize_t[]){steps * ranks, WIDTH}, 0), one = H5Screate_simple(1, (hsize_t[]){WIDTH}, 0);
    hid_t field = H5Dcreate(file, "field", H5T_NATIVE_INT, all, H5P_DEFAULT, layout, H5P_DEFAULT);
    for (int step = 0; step < steps; step++) {
        for (int i = 0; i < WIDTH; i++) row[i] = (row[i] * 3 + rank + i) % 100003;
        H5Sselect_hyperslab(all, H5S_SELECT_SET, (hsize_t[]){step * ranks + rank, 0}, 0, (hsize_t[]){1, WIDTH}, 0);
        if (H5Dwrite(field, H5T_NATIVE_INT, one, all, H5P_DEFAULT, row) < 0) return 1;
        MPI_Barrier(MPI_COMM_WORLD);
        H5Sselect_hyperslab(all, H5S_SELECT_SET, (hsize_t[]){step * ranks + (rank + 1) % ranks, 0}, 0, (hsize_t[]){1, WIDTH}, 0);
        if (H5Dread(field, H5T_NATIVE_INT, one, all, H5P_DEFAULT, row) < 0) return 1;
        usleep(atoi(argv[2]));
        pass_gate(step, rank);
    }
    if (H5Dclose(field) < 0 || H5Fclose(file) < 0) return 1;
    if (!rank) printf("last %d\n", row[WIDTH - 1]);
    return MPI_Finalize();
}
