// A program's own error handlers. Each line gives a call, what it returned, and how often a handler ran.
#include <cstdio>
#include <mpi.h>

static int calls;

template <class Handle> static void count(Handle *, int *, ...) { calls++; }
static void rename_error(MPI_Comm *, int *error, ...) { calls++, *error = MPI_ERR_TAG; }

static void report(const char *call, int error) {
    MPI_Error_class(error, &error);
    printf("%s %d %d\n", call, error, calls);
    calls = 0;
}

#ifdef OLD_BINDINGS
static void on_comm(MPI::Comm &comm, int *, ...) { throw comm.Get_size(); }
static void on_window(MPI::Win &window, int *, ...) { calls += window.Get_group().Get_size(); }
static void on_file(MPI::File &file, int *, ...) { calls += file.Get_amode() & MPI_MODE_CREATE; }
#endif

int main() {
    int cell = 0;
    MPI_Errhandler handler;
    MPI_Win window;
    MPI_File file;
    MPI_Init(0, 0);
    MPI_Win_create(&cell, sizeof cell, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_File_open(MPI_COMM_SELF, "file", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_Comm_create_errhandler(count<MPI_Comm>, &handler), MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    MPI_Win_create_errhandler(count<MPI_Win>, &handler), MPI_Win_set_errhandler(window, handler);
    MPI_File_create_errhandler(count<MPI_File>, &handler), MPI_File_set_errhandler(file, handler);
    report("comm", MPI_Comm_call_errhandler(MPI_COMM_WORLD, MPI_ERR_OTHER));
    report("window", MPI_Win_call_errhandler(window, MPI_ERR_OTHER));
    report("file", MPI_File_call_errhandler(file, MPI_ERR_OTHER));
    report("send", MPI_Send(&cell, 1, MPI_INT, 9, 0, MPI_COMM_WORLD));
    report("put", MPI_Put(&cell, 1, MPI_INT, 9, 0, 1, MPI_INT, window));
    report("read", MPI_File_read_at(file, -1, &cell, 1, MPI_INT, MPI_STATUS_IGNORE));
    MPI_Comm_create_errhandler(rename_error, &handler), MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    report("renamed", MPI_Send(&cell, 1, MPI_INT, 9, 0, MPI_COMM_WORLD));
#ifdef OLD_BINDINGS
    MPI::COMM_WORLD.Set_errhandler(MPI::Comm::Create_errhandler(on_comm));
    MPI::Win(window).Set_errhandler(MPI::Win::Create_errhandler(on_window));
    MPI::File(file).Set_errhandler(MPI::File::Create_errhandler(on_file));
    try {
        MPI::COMM_WORLD.Send(&cell, 1, MPI::INT, 9, 0);
    } catch (int ranks) { printf("thrown %d\n", ranks); }
    report("put", MPI_Put(&cell, 1, MPI_INT, 9, 0, 1, MPI_INT, window));
    report("file", MPI_File_call_errhandler(file, MPI_ERR_OTHER));
#endif
    MPI_File_close(&file), MPI_Win_free(&window);
    return MPI_Finalize();
}
