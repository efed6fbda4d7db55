/* At the move, one edge is used up and another waits. Both watches have the same data. */
#include "rank.h"
#include <sys/epoll.h>
#include <sys/eventfd.h>

int main(void) {
    struct epoll_event events[2] = {{EPOLLIN | EPOLLET}, {EPOLLIN | EPOLLET}};
    begin();
    int poll = epoll_create1(0);
    epoll_ctl(poll, EPOLL_CTL_ADD, eventfd(1, 0), events);
    epoll_wait(poll, events, 1, 0);
    epoll_ctl(poll, EPOLL_CTL_ADD, eventfd(1, 0), events + 1);
    await_move();
    return end(1, epoll_wait(poll, events, 2, 0) == 1);
}
