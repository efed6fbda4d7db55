"""The files that `srun` reads: the configuration of `--multi-prog`, and lists of hosts."""

import itertools
import re

from towline.batch.launchers.options import MOST_RANKS, Allocation, CannotHonour, Given
from towline.protocol.queue_nodes import hosts_in

_RANKS = re.compile(r"\d{1,9}(-\d{1,9})?(,\d{1,9}(-\d{1,9})?)*,?", re.ASCII)
_WORD = re.compile(r"(?:'[^']*'|\\.|\S)+")
_SPECIAL = re.compile(r"'([^']*)'|\\(.)|%([to])")


def multi_prog(path: str, ranks: int, allocation: Allocation) -> list[tuple[int, list[str]]]:
    """The commands in the order of their ranks, each with how many ranks run it."""
    commands: dict[int, list[str]] = {}
    for line in allocation.lines_of(path):
        listed, *words = _WORD.findall(line)
        if not words or not (listed == "*" or _RANKS.fullmatch(listed)):
            raise CannotHonour(f"needs ranks and a program on each line of {path}, and found {line!r}")
        own = [rank for rank in range(ranks) if rank not in commands] if listed == "*" else _ranks(listed, ranks, path)
        for offset, rank in enumerate(own):
            if rank in commands:
                raise CannotHonour(f"found two programs for rank {rank} in {path}")
            commands[rank] = [_filled(word, rank, offset) for word in words]
    if missing := [rank for rank in range(ranks) if rank not in commands]:
        raise CannotHonour(f"has {ranks} ranks, and found no program for rank {missing[0]} in {path}")
    return [(len(list(run)), argv) for argv, run in itertools.groupby(commands[rank] for rank in range(ranks))]


def _ranks(listed: str, ranks: int, path: str) -> list[int]:
    ends = [(int(each.split("-")[0]), int(each.split("-")[-1])) for each in listed.split(",") if each]
    if max(map(max, ends)) >= ranks or sum(abs(last - first) for first, last in ends) > ranks:
        raise CannotHonour(f"has {ranks} ranks, but {path} names the ranks {listed}")
    return [rank for first, last in ends for rank in range(first, last + 1)]


def _filled(word: str, rank: int, offset: int) -> str:
    """As in Slurm, only single quotes and backslashes quote."""
    return _SPECIAL.sub(lambda found: str({"t": rank, "o": offset}.get(found[3], found[1] or found[2] or "")), word)


def nodes_listed(given: Given, allocation: Allocation, *, is_file: bool = False) -> list[int]:
    """In their order, with repeats. A list with a slash in it is a file's name."""
    lines = allocation.lines_of(given.text) if is_file or "/" in given.text else [given.text]
    try:
        hosts = hosts_in(" ".join(line.partition("#")[0] for line in lines))
    except ValueError as error:
        raise CannotHonour(f"cannot read {given}: {error}") from None
    nodes: list[int] = []
    for host, _, times in (each.partition("*") for each in hosts):
        nodes += [allocation.node_named(host)] * Given(given.flag, times or "1").number(most=MOST_RANKS - len(nodes))
    return nodes
