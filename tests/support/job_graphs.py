"""Random graphs of jobs that change files, and what one plain directory would show each of them.

Jobs that are not ordered share only appends. Each change is both a line of shell and a method of `Plain`.
"""

import itertools
import os
import random
from dataclasses import dataclass, field

SCRIPTS = {
    "replace": "rm -rf P; echo W >P",
    "remove": "rm -rf P",
    "folder": "rm -rf P; mkdir P; echo W >P/x",
    "symlink": "rm -rf P; ln -s nowhereW P",
    "hard_link": "rm -rf P; ln P.src P",
    "rename": "if [ -e P ] || [ -L P ]; then rm -rf P.old; mv P P.old; fi",
    "chmod": "[ ! -e P ] || chmod 750 P",
    "append": "[ -d P ] || [ -L P ] || echo W >>P",
    "rewrite": "[ ! -f P ] || echo W >P",
    "fill": "[ ! -d P ] || echo W >P/nW",
}
SHOW = "find d -printf '%p %y %m %l\\n'; grep -rH . d\n"
TABLE = "d/table"
clock = itertools.count(1)


def seeds(count):
    """`GRAPH_SEEDS=100:300` tries those instead."""
    return range(*map(int, os.environ.get("GRAPH_SEEDS", f"0:{count}").split(":")))


@dataclass
class Inode:
    kind: str  # as `find` names it
    data: bytes = b""
    mode: int = 0o644
    mtime_ns: int = field(default_factory=lambda: next(clock))
    is_rewritten: bool = False
    origin: int = -1
    extents: list = field(default_factory=list)  # of as much of its start as has been stored


class Plain(dict):
    """A directory in memory: its inodes by path."""

    @classmethod
    def at_start(cls):
        files = ["d/a", "d/b", "d/c/x", TABLE, *(f"d/{name}.src" for name in "abcde")]
        return cls({path: Inode("d", mode=0o755) for path in ("d", "d/c")} | {f: Inode("f", b"first\n") for f in files})

    def apply(self, changes):
        for how, path, word in changes:
            getattr(self, how)(path, word)
        return self

    def shown(self):
        """As by SHOW, but sorted. A file's lines are numbered, except those that unordered jobs append."""
        lines = [f"{path} {i.kind} {i.mode:o} {i.data.decode() * (i.kind == 'l')}" for path, i in self.items()]
        files = ((path, inode.data.decode()) for path, inode in self.items() if inode.kind == "f")
        return sorted_lines([*lines, *(f"{path}:{line}" for path, text in files for line in text.splitlines())])

    def write_to(self, top):
        for path, inode in self.items():
            (top / path).mkdir(parents=True) if inode.kind == "d" else (top / path).write_bytes(inode.data)
            (top / path).chmod(inode.mode)

    def _kind(self, path):
        return self[path].kind if path in self else ""

    def remove(self, path, _=""):
        return {each: self.pop(each) for each in list(self) if f"{each}/".startswith(f"{path}/")}

    def replace(self, path, word):
        self.remove(path)
        self[path] = Inode("f", f"{word}\n".encode(), is_rewritten=True)

    def folder(self, path, word):
        self.remove(path)
        self[path] = Inode("d", mode=0o755)
        self.replace(f"{path}/x", word)

    def symlink(self, path, word):
        self.remove(path)
        self[path] = Inode("l", f"nowhere{word}".encode(), 0o777)

    def hard_link(self, path, _):
        self.remove(path)
        self[path] = self[f"{path}.src"]

    def rename(self, path, _):
        if path in self:
            self.remove(f"{path}.old")
        for old, inode in self.remove(path).items():
            self[old.replace(path, f"{path}.old", 1)], inode.is_rewritten = inode, True

    def chmod(self, path, _):
        if self._kind(path) in ("f", "d"):
            self[path].mode = 0o750

    def append(self, path, word):
        if (inode := self.setdefault(path, Inode("f"))).kind == "f":
            inode.data, inode.mtime_ns = inode.data + f"{word}\n".encode(), next(clock)

    def rewrite(self, path, word):
        if self._kind(path) == "f":
            self[path].data, self[path].extents, self[path].is_rewritten = b"", [], True
            self.append(path, word)

    def fill(self, path, word):
        if self._kind(path) == "d":
            self.replace(f"{path}/n{word}", word)


def sorted_lines(lines):
    by_file = itertools.groupby(lines, lambda line: line.partition(":")[0])
    return sorted(f"{line} #{at * (path != TABLE)}" for path, group in by_file for at, line in enumerate(group))


@dataclass
class GraphJob:
    parents: list[int]
    ancestors: set[int]  # and the jobs that were back in the user's directory at its submission
    changes: list[tuple[str, str, str]]
    returns: list[int]  # the jobs that come back just before its submission
    edits: list[tuple[str, str, str]]  # the user's, after that


def script_of(changes):
    return "".join(SCRIPTS[how].replace("P", path).replace("W", word) + "\n" for how, path, word in changes)


def draw_graph(seed, count=6, *, has_user=True):
    """A job's number is its index. Each makes a file `d/ranN`, which shows whose changes a directory has."""
    draw, jobs, last, back = random.Random(seed), [], {}, set()
    for number in range(count):
        parents = draw.sample(range(number), min(number, 3 if number == count - 1 else draw.choice([1, 1, 2])))
        job = GraphJob(parents, set(parents).union(*(jobs[each].ancestors for each in parents)), [], [], [])
        if has_user and number and draw.random() < 0.35:
            chosen = draw.randrange(number)
            job.returns = sorted({chosen, *jobs[chosen].ancestors} - back)
            back.update(job.returns)
        if has_user and draw.random() < 0.4 and last.get(name := draw.choice("abcde")) in {None, *back}:
            job.edits.append((draw.choice(list(SCRIPTS)), f"d/{name}", f"user{number}"))
        job.ancestors |= back
        for name in draw.sample("abcde", 2):
            if last.get(name) in {None, *job.ancestors}:
                last[name] = number
                job.changes.append((draw.choice(list(SCRIPTS)), f"d/{name}", str(number)))
        job.changes += [("append", TABLE, draw.choice(["row", f"row{number}"]))] * (draw.random() < 0.5)
        job.changes.append(("replace", f"d/ran{number}", "yes"))
        jobs.append(job)
    return jobs


def unraced(jobs, number):
    """The names below `d` that neither the user nor an unordered job changes while that job may run."""
    raced, is_back = set(), False
    for at, other in enumerate(jobs):
        is_back |= number in other.returns
        is_ordered = at == number or at in jobs[number].ancestors or number in other.ancestors
        changes = other.changes * (not is_ordered) + other.edits * (at > number and not is_back)
        raced.update(path for _, path, _ in changes)
    names = [*"abcde", "table", *(f"ran{at}" for at in range(len(jobs)))]
    return [f"d/{name}" for name in names if f"d/{name}" not in raced]


def expected(jobs, numbers, submitted=None):
    """After those jobs, and the user's edits up to the submission of job `submitted`, or all of them."""
    plain = Plain.at_start()
    for number, job in enumerate(jobs):
        plain.apply(job.edits * (submitted is None or number <= submitted) + job.changes * (number in numbers))
    return plain.shown()
