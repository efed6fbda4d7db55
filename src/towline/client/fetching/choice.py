"""Chooses entries by the user's patterns. A path is matched as the job would name it, which may be through links."""

import os
from collections import Counter, defaultdict, deque

from towline.client.fetching.record import Record
from towline.client.fetching.view import Items
from towline.store.tree import Directory, File, Symlink, follow_links, is_within, parents_of
from towline.store.tree_patterns import Patterns

_MOST_WAYS = 16  # through one link. Links to directories of links can give a file more paths than could be listed


def chosen(items: Items, root: bytes, patterns: Patterns) -> tuple[set[bytes], set[bytes]]:
    """The real paths that are chosen, with the links and directories that lead there, and all that were looked at.

    A file in `root` that is excluded by its own path is not brought back by a link to it.
    """
    children: dict[bytes, list[bytes]] = defaultdict(list)
    for path in items:
        children[path.rpartition(b"/")[0]].append(path)
    kept, seen, followed = set[bytes](), set[bytes](), Counter[bytes]()
    todo: deque[tuple[bytes, bytes, tuple[bytes, ...]]] = deque([(b"", root, ())])
    while todo:
        prefix, directory, links = todo.popleft()
        for real in children[directory]:
            name = prefix + real[len(directory) + 1 :]
            way: tuple[bytes, ...] = (real,)
            if links and _is_excluded(real, root, patterns):
                continue
            if isinstance(items[real].entry, Symlink) and real not in links and followed[real] < _MOST_WAYS:
                followed[real] += 1
                way = _way_from(real, items)
                way = (real,) if _is_excluded(way[-1], root, patterns) or is_within(directory, way[-1]) else way
            seen.update(way)
            if patterns.choose(name):
                kept.update(links, way)
            if way[-1] in items and isinstance(items[way[-1]].entry, Directory):
                todo.append((name + b"/", way[-1], links + way[:-1]))
    return kept, seen


def narrowed(sent: Items, wanted: Items, record: Record, patterns: Patterns) -> Items:
    """The chosen part of `wanted`. A target that no link leads to, before or after the job, goes by its real path."""
    root = record.directory
    (kept, seen), (kept_before, seen_before) = chosen(wanted, root, patterns), chosen(sent, root, patterns)
    kept |= kept_before - seen
    kept.update(path for path in wanted.keys() - seen - seen_before if patterns.choose(path[1:]))
    while moved := _new_names(_displaced(kept, sent, wanted, record), sent, wanted, record) - kept:
        kept |= moved
    kept.update([parent for path in kept for parent in parents_of(path)])
    return {path: item for path, item in wanted.items() if path in kept}


def _displaced(kept: set[bytes], sent: Items, wanted: Items, record: Record) -> list[bytes]:
    """What is here in the folders that give way to a chosen link or file. A killed fetch may have removed it."""
    paths, was_killed = sent.keys() | record.written.keys(), bool(record.draft_directories)
    folders = {top for each in set(map(os.path.dirname, paths)) for top in (each, *parents_of(each))}
    replaced = {
        real
        for real in folders & kept & wanted.keys()
        if not isinstance(wanted[real].entry, Directory) and (was_killed or not os.path.islink(real))
    }
    below = (path for path in paths if replaced and not replaced.isdisjoint(parents_of(path)))
    return [path for path in below if was_killed or os.path.lexists(path)]


def _new_names(paths: list[bytes], sent: Items, wanted: Items, record: Record) -> set[bytes]:
    """Where the job has moved these: where the old path leads now, the same inode, or the file that was fetched."""
    if not paths:
        return set()
    inodes = {sent[path].inode for path in paths if path in sent}
    entries = (record.written[path].entry for path in paths if path in record.written)
    fetched = {(os.path.basename(each.path), each.mtime_ns) for each in entries if isinstance(each, File)}
    return {real for path in paths for real in _way_from(path, wanted) if real in wanted} | {
        real
        for real, item in wanted.items()
        if item.inode in inodes or (os.path.basename(real), item.entry.mtime_ns) in fetched
    }


def _is_excluded(real: bytes, root: bytes, patterns: Patterns) -> bool:
    return real.startswith(root + b"/") and patterns.excludes(real[len(root) + 1 :])


def _way_from(link: bytes, items: Items) -> tuple[bytes, ...]:
    """The links that a path leads through, and then where it ends."""
    way = []

    def text_at(path: bytes) -> bytes | None:
        entry = items[path].entry if path in items else None
        if isinstance(entry, Symlink):
            way.append(path)
        return entry.target if isinstance(entry, Symlink) else None

    end = follow_links(link, text_at)
    return (*way, end)
