/* Waits for an asynchronous read of a pipe, which a second thread fills once the file argv[1] exists. */
#include <aio.h>
#include <assert.h>
#include <stdio.h>
#include <threads.h>
#include <unistd.h>

static int ends[2];

static int fill(void *path) {
    while (access(path, F_OK)) putchar('.'), fflush(stdout), usleep(20000);
    return write(ends[1], "x", 1) + 6;
}

int main(int argc, char **argv) {
    char byte;
    int result;
    thrd_t filler;
    assert(!pipe(ends));
    struct aiocb request = {.aio_fildes = ends[0], .aio_buf = &byte, .aio_nbytes = 1};
    assert(!aio_read(&request) && thrd_create(&filler, fill, argv[1]) == thrd_success);
    assert(!aio_suspend((const struct aiocb *[]){&request}, 1, &(struct timespec){1000}) && aio_return(&request) == 1);
    assert(thrd_join(filler, &result) == thrd_success && result == 7);
    printf("read %c\n", byte);
}
