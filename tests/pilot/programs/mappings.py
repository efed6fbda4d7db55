"""Files that are changed through mappings, by one process at a time or by a whole cell: see plans.py."""

import contextlib
import mmap
import os
import sqlite3

from plans import CELLS, EVERYONE, ME, await_name, note, plan, run, some_bytes

sizes, holders = {}, {}  # by file. A holder has it mapped
views, databases = {}, {}  # this process's own
turns = [None]  # who has had each


@contextlib.contextmanager
def turn(who):
    """Whether it is this process's. All turns are in one order, which marker files keep."""
    turns.append(who)
    if who == ME and turns[-2] not in (None, ME):
        await_name(f"{os.environ['TMPDIR']}/turn{len(turns) - 1}")
    yield who == ME
    if who == ME:
        open(f"{os.environ['TMPDIR']}/turn{len(turns)}", "w").close()


def some_file():
    name = f"data{plan.randrange(4)}"
    if name not in holders:
        holders[name], more = plan.choice(EVERYONE), plan.choice((1, 5000, 300_000))
        sizes[name] = sizes.get(name, 0) + more
        with turn(holders[name]) as is_mine:
            if is_mine:
                os.ftruncate(fd := os.open(name, os.O_RDWR | os.O_CREAT, 0o644), sizes[name])
                views[name] = mmap.mmap(fd, 0)
                os.close(fd)
    return name


def some_place(name):
    data = some_bytes(1, 100, 70_000)[: sizes[name]]
    return plan.randint(0, sizes[name] - len(data)), bytes(len(data)) if plan.random() < 0.2 else data


def store(step):
    at, data = some_place(name := some_file())
    with turn(holders[name]) as is_mine:
        if is_mine:
            note(step, views[name][:])
            views[name][at : at + len(data)] = data


def write_beside(step):
    at, data = some_place(name := some_file())
    with turn(holders[name]) as is_mine:
        if is_mine:
            with open(name, "r+b") as file:
                os.pwrite(file.fileno(), data, at)


def read_anywhere(step):
    at, data = some_place(name := some_file())
    with turn(plan.choice(EVERYONE)) as is_mine:
        if is_mine:
            with open(name, "rb") as file:
                note(step, os.fstat(file.fileno()).st_size, os.pread(file.fileno(), len(data), at))


def resize(step):
    name = some_file()
    size = sizes[name] = plan.randint(1, 2 * sizes[name])
    with turn(holders[name]) as is_mine:
        if is_mine:
            views[name].resize(size)


def unmap(step):
    """Then anyone may map it to read."""
    with turn(holders.pop(name := some_file())) as is_mine:
        if is_mine:
            views.pop(name).close()
    with turn(plan.choice(EVERYONE)) as is_mine:
        if is_mine:
            with open(name, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as view:
                note(step, view[:])


def transact(step):
    """SQLite's index of its log is a mapping that all of the cell's connections share."""
    cell, data = plan.randrange(len(CELLS)), some_bytes(10, 9000)
    with turn(plan.choice(CELLS[cell])) as is_mine:
        if is_mine:
            if not databases:
                databases[cell] = sqlite3.connect(f"{os.environ['TMPDIR']}/base{cell}", isolation_level=None)
                databases[cell].executescript("pragma journal_mode=wal; create table if not exists rows(step, data)")
            databases[cell].execute("insert into rows values(?, ?)", (step, data))
            note(step, b"".join(row for (row,) in databases[cell].execute("select data from rows order by step")))


def at_end():
    for who in EVERYONE:  # one by one, as the last connection to close folds the log in
        with turn(who) as is_mine:
            for database in databases.values() if is_mine else ():
                database.close()


run([store, store, store, write_beside, read_anywhere, read_anywhere, resize, unmap, transact], at_end)
