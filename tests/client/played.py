"""Plays a job in a real directory, for the trees that Towline would store of it, and then puts the directory back."""

import os
import stat
import subprocess
from pathlib import Path

from tests.support.memory_store import MemoryStore
from towline.client.fetching.destination import Fetch, Part, write_job
from towline.client.fetching.receipts import write_receipts
from towline.host.removal import remove_tree
from towline.store.tree import Directory, Extent, File, HardLink, Symlink, Tree, read_tree
from towline.store.tree_in import TreeUploader
from towline.store.tree_patterns import Patterns
from towline.store.tree_scan import STAMP_NAME


def shell(directory, script):
    subprocess.run(["bash", "-ec", script], cwd=directory, check=True)


def _content(real):
    return Path(os.fsdecode(real)).read_bytes() if stat.S_ISREG(os.lstat(real).st_mode) else None


class Played:
    """`top` holds the input directory, and all that its links lead to."""

    def __init__(self, top, directory="run", name="1"):
        self.top, self.directory, self.name = top, top / directory, name
        self.store, self.versions, self.notes = MemoryStore(), [], []
        self.rewritten = set()  # inode numbers
        self._held, self._inputs, self._chunks = [], {}, {}

    async def __aenter__(self):
        self.inputs = await read_tree(self.store, await TreeUploader(self.store).put_directory(self.directory))
        write_receipts([(self.name.split()[0], self.directory)])
        self._kept = self.top.with_name("kept")
        self.top.rename(self._kept)
        subprocess.run(["cp", "-a", self._kept, self.top], check=True)
        for index, entry in enumerate(self.inputs.entries):
            status = self.hold(os.path.join(bytes(self.directory), entry.path))
            self._inputs.setdefault(status.st_ino, index)
            if isinstance(entry, File):
                self._chunks[status.st_ino] = _content(self._real(entry.path)), entry.extents
        return self

    async def __aexit__(self, *_):
        for fd in self._held:
            os.close(fd)
        remove_tree(self.top)
        self._kept.rename(self.top)

    def _real(self, path):
        return os.path.join(bytes(self.directory), path)

    def hold(self, real):
        """So that no later file gets its inode number."""
        self._held.append(os.open(real, os.O_PATH | os.O_NOFOLLOW))
        return os.fstat(self._held[-1])

    async def step(self, script, appended=""):
        """Runs it and takes a version. Each file that it changes or moves is rewritten, but those named `appended`."""
        before = {status.st_ino: (real, _content(real)) for real, status in self._walk()}
        shell(self.directory, script)
        spared = {(self.directory / name).stat().st_ino for name in appended.split()}
        for real, status in self._walk():
            was_at, content = before.get(status.st_ino, (real, "it is new"))
            is_changed = content != _content(real)
            is_moved = not os.path.lexists(was_at) or os.lstat(was_at).st_ino != status.st_ino
            if (is_changed or is_moved) and status.st_ino not in spared:
                self.rewritten.add(status.st_ino)
        await self.take_version()

    def _walk(self):
        paths = self.inputs.paths
        outside = sorted([*paths.directories_on_the_way, *paths.links_on_the_way, *paths.targets])
        names = set(os.listdir(bytes(self.directory))) - {STAMP_NAME}
        todo = outside[::-1] + sorted(map(self._real, names), reverse=True)
        while todo:
            if os.path.lexists(real := todo.pop()):
                yield real, (status := os.lstat(real))
                if stat.S_ISDIR(status.st_mode) and real not in paths.directories_on_the_way:
                    todo += sorted((real + b"/" + name for name in os.listdir(real)), reverse=True)

    async def take_version(self):
        tree, first_names = Tree([], self.inputs.paths), {}
        for real, status in self._walk():
            self.hold(real)
            path, mode = real.removeprefix(bytes(self.directory) + b"/"), stat.S_IMODE(status.st_mode)
            if stat.S_ISDIR(status.st_mode):
                entry = Directory(path, mode, status.st_mtime_ns)
            elif stat.S_ISLNK(status.st_mode):
                entry = Symlink(path, os.readlink(real), status.st_mtime_ns)
            elif (first := first_names.setdefault(status.st_ino, path)) != path:
                entry = HardLink(path, first)
            else:
                entry = File(path, mode, status.st_mtime_ns, status.st_size, await self._extents(real, status))
            tree.rewritten += [len(tree.entries)] * (status.st_ino in self.rewritten)
            tree.origins.append(self._inputs.get(status.st_ino, -1))
            tree.entries.append(entry)
        self.versions.append(tree)

    async def _extents(self, real, status):
        """A file that has grown keeps its extents, and gains one."""
        data, (old, extents) = _content(real), self._chunks.get(status.st_ino, (b"", []))
        start, extents = (len(old), extents) if data.startswith(old) else (0, [])
        if data[start:]:
            extents = [*extents, Extent(start, len(data) - start, await self.store.put(data[start:]))]
        self._chunks[status.st_ino] = data, extents
        return extents

    async def fetch(self, version=-1, to=None, *, include=(), exclude=(), interim=False, whole=(), **options):
        """Returns the files that were set aside."""
        shared = Fetch(patterns=Patterns(include, exclude), notes=self.notes, **options)
        output = self.versions[version]
        return await write_job(
            shared, self.store, self.name, self.inputs, output, to or self.directory, part=Part(interim, whole=whole)
        )


async def played(top, setup, *scripts, appended="", directory="run", name="1"):
    """A job that has a version after each script."""
    (top / directory).mkdir(parents=True, exist_ok=True)
    shell(top / directory, setup)
    async with Played(top, directory, name) as job:
        for script in scripts:
            await job.step(script, appended)
    return job


def files_in(top):
    """Their contents with spaces for line ends, or for a link its text."""
    paths = [path for path in top.rglob("*") if path.is_symlink() or path.is_file()]
    return {
        str(path.relative_to(top)): f"-> {os.readlink(path)}"
        if path.is_symlink()
        else " ".join(path.read_text().split())
        for path in paths
    }
