"""A branch has its parent's `--writes` directories, and writes the same names there. So its changes go elsewhere."""

from msgspec.structs import replace

from towline.client.fetching.view import items_of
from towline.store.tree import Directory, Entry, Tree, is_within, parents_of

FOLDER = "written-outside"  # in the directory that the branch is fetched to


def written_outside(inputs: Tree, output: Tree) -> Tree:
    """What the job has made or changed below those directories, by absolute path without the first slash."""
    if not (paths := inputs.paths) or not paths.written:
        return Tree([])
    before, entries = items_of(inputs, paths.directory), dict[bytes, Entry]()
    for path, item in items_of(output, paths.directory, before).items():
        is_written = not is_within(path, paths.directory) and any(is_within(path, top) for top in paths.written)
        if is_written and not item.is_same(before.get(path)):
            entries |= {each: Directory(each[1:]) for each in parents_of(path) if each[1:] and each not in entries}
            entries[path] = replace(item.entry, path=path[1:])
    return Tree([entries[path] for path in sorted(entries)])
