/* The program's first MPI_File_open is in a delete callback of MPI_COMM_WORLD. */
#include "rank.h"

static int write_log(MPI_Comm comm, int key, void *value, void *extra) {
    MPI_File file;
    int error = MPI_File_open(comm, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    puts(error || MPI_File_close(&file) ? "wrong" : "right");
    return 0;
}

int main(void) {
    int key;
    begin();
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, write_log, &key, NULL);
    MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
    return MPI_Finalize();
}
