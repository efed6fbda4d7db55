"""Reads the files that an incarnation starts from: a checkpoint's, or the job's inputs."""

import asyncio
import stat
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field

from towline.host.tasks import together
from towline.pilot.files.cuts.dataset_records import DatasetRecords
from towline.pilot.files.cuts.former_parts import combine
from towline.pilot.files.cuts.pages import Page, ids_of, in_pages
from towline.pilot.files.cuts.parts import PART_VERSION, Facts, decode_facts, join
from towline.protocol.base import Digest
from towline.protocol.jobs import DatasetUse
from towline.protocol.orders import Launch
from towline.store.api import Reader
from towline.store.paged.names import FIRST_INPUT_ID, ROOT, TOPS, WORK, path_in_job
from towline.store.paged.records import Record, encode_page, records_of
from towline.store.paged.tree import PagedTree, Pages, decode_paged_tree
from towline.store.tree import TREE_VERSION, Directory, Entry, File, HardLink, Tree, read_tree, version_of

_NO_NODE = -2  # as a writer: no node of the new incarnation has written anything yet


@dataclass
class SavedFiles:
    tree: PagedTree  # its own lists of pages may be empty
    pages: Iterator[tuple[Page, list[Record]]]  # directories first. Advancing it takes long, so that is for a thread
    facts: Facts = field(default_factory=lambda: Facts(PART_VERSION))
    latest_ns: int = field(default=0, kw_only=True)  # each change must get a later time
    # Only from an earlier release's checkpoint, as in `FormerPart`:
    entries: Sequence[Entry] = ()
    refused: Sequence[bytes] = ()
    remarks: Sequence[str] = ()


async def get_saved(saved: Sequence[Digest], reader: Reader) -> SavedFiles:
    """`saved` is a tree, then the parts that it was merged from, if it was."""
    if len(saved) == 1:
        return _from_flat(await read_tree(reader, saved[0]))
    if version_of(payload := await reader.get_manifest(saved[0])) == TREE_VERSION:
        tree = decode_paged_tree(payload)
    elif version_of((payloads := await together(map(reader.get_manifest, saved[1:])))[0]) >= PART_VERSION:
        tree = join(payloads)
    else:
        lead, tree, facts, records = await asyncio.to_thread(combine, payloads)
        return SavedFiles(tree, _new_pages(records.values), facts, lead.entries, lead.refused, lead.remarks)
    return SavedFiles(tree, _stored_pages(await Pages.read(reader, tree)), decode_facts(tree))


async def get_inputs(launch: Launch, reader: Reader) -> SavedFiles:
    """Filled templates are the newest files, as if written just now. `make` and Python's cache go by their times."""
    tree = await read_tree(reader, launch.spec.inputs)
    if tree.given or not launch.spec.submitted_inputs:  # earlier releases did not tell other jobs' files from those
        newest_ns = _newest_ns(tree)
        for index in set(tree.supplied).difference(tree.given, tree.passed_on):
            if isinstance(entry := tree.entries[index], File):
                entry.mtime_ns = max(newest_ns + 1, int(launch.placed_at * 1e9))
    listings = await together(reader.get_manifest(use.root) for use in launch.spec.datasets)
    saved = _from_flat(tree, list(zip(launch.spec.datasets, listings, strict=True)))
    saved.latest_ns = _last_written_ns(tree, int(launch.placed_at * 1e9))
    return saved


def _last_written_ns(tree: Tree, now_ns: int) -> int:
    """By the clocks of the inputs' writers. A time that no clock can have shown yet was set on purpose."""
    times_ns = (entry.mtime_ns for entry in tree.entries if not isinstance(entry, HardLink))
    shown_ns = max(now_ns, tree.latest_ns)
    return max((ns for ns in times_ns if ns <= shown_ns), default=0)


def _newest_ns(tree: Tree) -> int:
    return max((0 if isinstance(entry, HardLink) else entry.mtime_ns for entry in tree.inside), default=0)


def in_job(tree: Tree) -> Iterator[tuple[int, Entry]]:
    """The ids and entries of a job that starts from the tree. It takes the tree's entries over."""
    work_mode, newest_ns = tree.paths.mode if tree.paths else 0o755, _newest_ns(tree)  # a tree has no time for its top
    for top, name in TOPS.items():
        yield top, Directory(name, work_mode if top == WORK else 0o755, newest_ns)
    for file_id, entry in enumerate(tree.entries, FIRST_INPUT_ID):
        entry.path = path_in_job(entry.path)
        if isinstance(entry, HardLink):
            entry.target = path_in_job(entry.target)
        yield file_id, entry


def _from_flat(tree: Tree, datasets: Sequence[tuple[DatasetUse, bytes]] = ()) -> SavedFiles:
    def make_records() -> Collection[Record]:
        records = records_of(in_job(tree), ROOT)
        if datasets and tree.paths:
            added = DatasetRecords(records, tree.paths.directory)
            for use, listing in datasets:
                added.add(use, listing)
        return records.values()

    return SavedFiles(PagedTree(TREE_VERSION, paths=tree.paths), _new_pages(make_records))


def _new_pages(make_records: Callable[[], Collection[Record]]) -> Iterator[tuple[Page, list[Record]]]:
    everything = make_records()
    for is_directory in (True, False):
        for records in in_pages(record for record in everything if stat.S_ISDIR(record.mode) == is_directory):
            yield Page.of(records, _NO_NODE), records


def _stored_pages(pages: Pages) -> Iterator[tuple[Page, list[Record]]]:
    for stored, records in pages.whole():
        summary = ids_of(records), stat.S_ISDIR(records[0].mode), stored.weight, stored.fingerprint
        if stored.manifest:
            yield Page(pages.payload_of(stored), *summary, stored=stored), records
        else:
            yield Page(encode_page(records), *summary), records
