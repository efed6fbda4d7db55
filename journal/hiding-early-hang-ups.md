# Hiding a connection's early hang-up

A connection within a job is a Unix socket, which reports a hang-up as soon as its peer has closed. TCP does so only once both sides have ended, or after a reset. ZeroMQ stops asking for input when its queue is full,
took the event for a broken connection, and dropped two thirds of its messages.

| Option | Verdict |
|---|---|
| A close leaves the peer only an end of input | Rejected. No library sees the last close in `exit` or after `SIGKILL`, and the images and the relay go by the hang-up. |
| All bytes go through the proxy | Rejected. A round trip within a node would take about 1,000 µs in place of 30. |
| Hide it only from an entry that asks for no input | Rejected. ZeroMQ reads twice for `EPOLLIN` with `EPOLLHUP`, and the first read may stop its input. |
| **Hide it wherever a program waits,** unless its own side has ended | Chosen. The socket's priority already remembered a write in vain, and now remembers `shutdown` too, so it outlasts `exec` and a restore. |

The kernel goes on reporting the event, so hiding alone would spin. `poll` waits again without that descriptor, for what is left of its limit. For an epoll there were three ways:

| Option | Verdict |
|---|---|
| Make the entry one-shot, as a first patch did | It spins no more, but a later `shutdown` then gives no hang-up either, and the kernel forgets the entry's mask. |
| Sleep for a millisecond and try again | It changes no entry, but delays all other events, and reads `/proc` a thousand times a second. |
| **Make the entry edge-triggered** | Chosen. A later `shutdown` wakes it, and no other event can still come. Another thread's `epoll_ctl` could fall between reading the entry and setting it, and would then be undone, so both take one lock. |

A connection that cannot be written to keeps its hang-up. Its closed peer has left bytes unread, for which TCP gives a reset too. Hiding it there would leave a writer waiting for ever, in the moment between the relay's `shutdown` and its `close`.

## Cost

An event names only its entry's data, so the first build read the epoll's list in `/proc` for each hang-up. That cost 1.4 µs for each entry, so closing 400 connections took 250 to 300 µs each, and closing 10,000 would have taken a minute.
`epoll_ctl` now notes each descriptor's data, and the list is read only when an entry must be changed or the hints do not tell.

Processor time in µs for each call from Python, on one busy machine, in three runs of each build in turn:

| | `27477069` | Now |
|---|---|---|
| `poll` | 1.04, 1.09, 1.11 | 1.24, 1.25, 0.97 |
| `epoll_wait` | 1.16, 1.01, 0.99 | 1.15, 1.11, 0.86 |
| `accept`, of 400, which now also copies the listener's options | 10.1, 10.2, 10.6 | 14.0, 11.3, 14.3 |
| A close, its event and the other end's close, of 10 | 11.0, 13.7, 9.1 | 14.6, 11.0, 14.9 |
| The same, of 400 | 13.1, 11.8, 14.6 | 16.6, 12.0, 14.0 |

## What still differs

A static or Go program that inherits a connection, and a process that is restored from `27477069`, see the early hang-up. A `poll` that asks for no event is not woken by another thread's `shutdown`.
After a write in vain the kernel's TCP adds `POLLERR`. The test compares ten endings, five ways of waiting and four masks with the kernel. It is a table, and not yet a random program of all socket calls.
