/* Keeps libc's thread for asynchronous I/O alive, as nonblocking MPI-IO does, until the file `go` appears. */
#include <aio.h>
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int fd = open("numbers", O_WRONLY | O_CREAT, 0600), n = 0;
    for (; access("go", F_OK); n++) {
        struct aiocb request = {.aio_fildes = fd, .aio_buf = &n, .aio_nbytes = sizeof n, .aio_offset = n * sizeof n};
        assert(!aio_write(&request));
        if (n == 3) puts("ready"), fflush(stdout);
        usleep(2000);
        while (aio_error(&request) == EINPROGRESS) usleep(100);
        assert(aio_return(&request) == sizeof n);
    }
    printf("%d\n", n);
}
