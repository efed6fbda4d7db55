"""A branch that never reads its changed files repeats its parent's run, and must not pass for a member."""

from towline.pilot.lead.gang import Gang
from towline.protocol.causes import Failure
from towline.protocol.gang import ListUnread

_MOST_NAMED = 5


async def _unread_files(nodes: Gang) -> dict[int, bytes]:
    """As in `Snapshot.unread`. The first node keeps the result, so the others are asked only while some are left."""
    if not nodes.launch.spec.branchings or not (paths := nodes.own.files.unread.paths):
        return {}
    own = nodes.own.files.unread
    for _ in range(2):  # a copy that one node has made may have been read on another
        for answer in await nodes.ask_all(ListUnread(known=(known := dict(paths))), dict[int, bytes]):
            own.add_copies(answer)
            own.forget(b"\0".join(path for key, path in paths.items() if key > 0 and key not in answer))
        if paths.items() <= known.items():
            break
    return dict(paths)


async def note_unread_files(nodes: Gang) -> dict[int, bytes]:
    """For a cut."""
    if paths := await _unread_files(nodes):
        nodes.own.context.note(f"it has not read {_named(paths)} so far, and fails if it never does")
    return paths


async def check_files_were_read(nodes: Gang) -> Failure | None:
    paths = await _unread_files(nodes)
    if paths and nodes.own.desk.state.calls:  # the next leg may read a copy
        copied = {name for key, names in paths.items() if key < 0 for name in names.split(b"\0")}
        paths = {key: path for key, path in paths.items() if key > 0 and path not in copied}
    if not paths:
        return None
    text = (
        f"it never read its changed {_named(paths)}, so the change had no effect: what a program has read before the"
        " checkpoint stays in its memory. Branch before it reads that, or submit the members with --input-from"
    )
    return Failure(text=text, is_final=True)


def _named(paths: dict[int, bytes]) -> str:
    paths = {key: path for key, path in paths.items() if key > 0}
    names = [path.decode(errors="backslashreplace") for path in sorted(paths.values())[:_MOST_NAMED]]
    return ", ".join(names) + f" and {len(paths) - len(names):,} more" * (len(paths) > len(names))
