"""What a root reaches, read from the archive of all chunks, and whether that is a state that the program was in."""

import contextlib
from dataclasses import dataclass

import msgspec

from tests.simulation.breach import require
from tests.simulation.program import EMPTY_LOG, Piece, decode_piece, joined, pages_of
from towline.protocol.base import Digest
from towline.protocol.jobs import JobSpec
from towline.protocol.snapshot import Snapshot
from towline.protocol.steps import AFTER, BEFORE, MAIN
from towline.store.api import digest_of
from towline.store.manifest import Manifest, load_manifest


@dataclass(frozen=True)
class Content:
    chunks: tuple[Digest, ...]  # with the manifests
    manifests: tuple[Digest, ...]
    state: Piece  # empty for inputs
    step: int

    @property
    def epoch(self) -> int:
        return self.state.instants[0][0]


class Contents(dict[Digest, Content]):
    def __init__(self, archive: dict[Digest, bytes]) -> None:
        self._archive = archive

    def __missing__(self, root: Digest) -> Content:
        top = self._manifest(root)
        chunks, pieces = [root, *top.chunks], []
        for digest in top.manifests:
            manifest = self._manifest(digest)
            chunks += [digest, *manifest.chunks]
            pieces.append(decode_piece(manifest.payload))
        step = msgspec.msgpack.decode(top.payload, type=Snapshot).step if pieces else BEFORE
        content = self[root] = Content(
            tuple(dict.fromkeys(chunks)), (root, *top.manifests), joined(pieces or [Piece("", [])]), step
        )
        return content

    def _manifest(self, digest: Digest) -> Manifest:
        async def get(digest: Digest) -> bytes:
            return self._archive[digest]

        require(digest in self._archive, f"{digest[:6]} was reported as stored, but has reached no disk")
        with contextlib.closing(load_manifest(get, digest)) as loading:
            try:
                loading.send(None)
            except StopIteration as stop:
                manifest: Manifest = stop.value
        return manifest


def judge_cut(content: Content, spec: JobSpec, what: str) -> None:
    """Judges by the state alone first, and then by what only the simulation can know."""
    state, ranks = content.state, range(spec.ranks)
    running = {BEFORE: [-1], MAIN: list(ranks), AFTER: [spec.ranks]}[content.step]
    require(sorted(state.images) == running, f"{what} is not consistent: it has images of {sorted(state.images)}")
    for rank, image in state.images.items():
        require(not image.status, f"{what} holds a rank that has failed")
        pages = [digest_of(page) for page in pages_of(state.job, rank, image)]
        require(state.pages[rank] == pages and {*pages} <= {*content.chunks}, f"{what} lacks a page of rank {rank}")
        lines = state.files.get(rank, EMPTY_LOG)[0], state.stdout.get(rank, EMPTY_LOG)[0]
        require(
            lines == (image.steps,) * 2, f"{what} is not consistent: rank {rank} wrote {lines} in {image.steps} steps"
        )
    for rank in ranks if content.step == MAIN else ():
        sender, got = state.images[ranks[rank - 1]], state.images[rank].steps + len(state.inboxes[rank])
        sent = sender.steps + sender.sent
        require(sent == got, f"{what} is not consistent: rank {rank} has {got} of the {sent} messages sent to it")
    finished = {image.status is None for image in state.images.values()}
    require(len(finished) == 1, f"{what} was taken while some ranks were finishing")
    require(spec.checkpoint == "process" or finished == {False}, f"{what} holds an image of a running step")
    require(len(state.instants) == 1, f"{what} is not consistent: its parts are of the instants {state.instants}")
