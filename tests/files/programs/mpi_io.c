/* Collective, strided, atomic and shared-pointer MPI-IO, on files that stay open for the whole run. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { COUNT = 600 };

static MPI_File open_file(const char *name) {
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    return file;
}

void pass_gate(int step, int rank);

int main(int argc, char **argv) {
    int rank, ranks, values[COUNT];
    long sum = 0;
    MPI_Datatype strided;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_Type_vector(COUNT, 1, ranks, MPI_INT, &strided);
    MPI_Type_commit(&strided);
    MPI_File collective = open_file("collective"), sieved = open_file("sieved"), ordered = open_file("ordered");
    MPI_File_set_view(collective, rank * sizeof(int), MPI_INT, strided, "native", MPI_INFO_NULL);
    MPI_File_set_view(sieved, rank * sizeof(int), MPI_INT, strided, "native", MPI_INFO_NULL);
    for (int step = 0; step < atoi(argv[1]); step++) {
        for (int i = 0; i < COUNT; i++) values[i] = step * 1000 + rank + i + sum % 7;
        MPI_File_write_at_all(collective, step % 3 * COUNT, values, COUNT, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_write_at(sieved, 0, values, COUNT, MPI_INT, MPI_STATUS_IGNORE); /* locks, reads, merges, writes */
        MPI_File_write_ordered(ordered, values, rank + 1, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_sync(sieved);
        MPI_Barrier(MPI_COMM_WORLD);
        FILE *plain = fopen("sieved", "rb");
        for (int value; fread(&value, sizeof value, 1, plain);) sum += value;
        fclose(plain);
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(atoi(argv[2]));
        pass_gate(step, rank);
    }
    MPI_File_close(&collective), MPI_File_close(&sieved), MPI_File_close(&ordered);
    if (!rank) printf("sum %ld\n", sum);
    return MPI_Finalize();
}
