"""Named pipes within each cell: see plans.py."""

import os
import select
import stat

from plans import CELLS, ME, await_name, note, plan, run, some_bytes

kept = {}  # by writer and reader: this process's descriptor, and how many bytes are unread
watched = []  # readers that nobody has written to, or whose writer has gone


def pair():
    return tuple(plan.sample(plan.choice(CELLS), 2))


def meet(step, writer, reader):
    """Either may wait in `open`. The pipe may be renamed first, and removed while it is open."""
    maker, mode, is_removed = plan.choice((writer, reader)), plan.choice((0o600, 0o640)), plan.random() < 0.7
    name = plan.choice((f"pipe{step}", f"{os.environ['TMPDIR']}/pipe{step}", os.path.abspath(f"pipe{step}")))
    if maker == ME:
        os.mkfifo(f"{name}.new")
        os.chmod(f"{name}.new", mode)
        os.rename(f"{name}.new", name)
    if ME not in (writer, reader):
        return None
    await_name(name)
    found = os.stat(name).st_mode
    fd = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC if writer == ME else os.O_RDONLY)
    note(step, stat.filemode(found), os.fstat(fd).st_mode == found)
    if is_removed and maker == ME:
        os.unlink(name)
    return fd


def message(step):
    (writer, reader), data = pair(), some_bytes(0, 10, 5000, 200_000)
    if (fd := meet(step, writer, reader)) is not None:
        with open(fd, "wb" if writer == ME else "rb") as pipe:
            note(step, pipe.write(data) if writer == ME else pipe.read())


def put_or_take(step):
    ends, data, share = pair(), some_bytes(1, 100, 3000), plan.random()
    fd, unread = kept.get(ends) or (meet(step, *ends), 0)
    taken = int(share * unread) if unread < 20_000 else unread
    kept[ends] = fd, unread + len(data) - taken
    if ends[0] == ME:
        os.write(fd, data)
    elif ends[1] == ME:
        note(step, take(fd, taken))


def take(fd, count):
    data = b""
    while len(data) < count:
        data += os.read(fd, count - len(data)) or 1 / 0
    return data


def watch(step):
    who, has_writer, data = plan.choice(plan.choice(CELLS)), plan.random() < 0.5, some_bytes(0, 50)
    if who == ME:
        os.mkfifo(name := f"watched{step}")
        watched.append(os.open(name, os.O_RDONLY | os.O_NONBLOCK))
        if has_writer:
            with open(name, "wb") as pipe:
                pipe.write(data)
        os.unlink(name)


def at_end():
    for fd in watched:
        (events := select.poll()).register(fd)
        note([found for _, found in events.poll(0)], os.read(fd, 100), os.get_blocking(fd), os.fstat(fd).st_nlink)
    for (_, reader), (fd, unread) in kept.items():
        if reader == ME:
            note(take(fd, unread))


run([message, put_or_take, put_or_take, watch], at_end)
