"""Plays batch jobs in memory, and gives each its inputs as the coordinator would."""

from dataclasses import dataclass

from blake3 import blake3

from tests.support.job_graphs import Inode, Plain, clock
from towline.chains.tree_follow import Merge
from towline.chains.tree_history import Run, Tracked
from towline.protocol.queue_job import Received
from towline.store import tree as trees
from towline.store.tree import Directory, Extent, File, HardLink, SubmitterPaths, Symlink, Tree

TOP = b"/run"


@dataclass
class Ended:
    run: Run
    inputs: Tree
    result: Tree
    saw: Plain

    def read(self, path):
        return self.saw[path].data.decode().split() if path in self.saw else None


class Queue:
    def __init__(self):
        self.directory, self.received, self.jobs = Plain.at_start(), Received(directory=TOP), []
        self.chunks, self.comparisons = {}, 0

    def submit(self, *changes, after=(), submitter=None, beside=(), written=(), **facts):
        """The job runs at once. `facts` are fields of its `Run`."""
        run = Run(len(self.jobs) + 1, next(clock), 0, [self._receipt()], **facts)
        inputs = self.tree_of(self.directory, SubmitterPaths(TOP, TOP, targets=[*written], written=[*written]))
        inputs.origins, inputs.rewritten = [], []
        if after or submitter:
            own = self._left_by(submitter) if submitter else Tracked(inputs, run.submitted_ns, run.received)
            for giver in (*after, *beside):
                earlier = (job for jobs in self._left_by(giver).lineage.tries.values() for job in jobs)
                tries = {job: self._left_by(self.jobs[job - 1]) for job in earlier}
                self._finish(Merge(own, self._left_by(giver), giver.run, is_named=giver in after, tries=tries).run())
            own.forget_oldest({each.run.job for each in (submitter, *after) if each})
            inputs = trees.decode_tree(trees.encode_tree(own.to_inputs()))
        result = self.tree_of(self.plain_of(inputs).apply(changes), inputs.paths)
        run.ended_ns = next(clock)
        self.jobs.append(Ended(run, inputs, result, self.plain_of(inputs)))
        return self.jobs[-1]

    def bring_back(self, job, *changes, level="whole"):
        """As a fetch does, it gives the job's times to the files that are now the job's versions."""
        left = self.plain_of(job.result)
        for path, inode in self.directory.apply(changes).items():
            if path in left and (left[path].kind, left[path].data) == (inode.kind, inode.data):
                inode.mtime_ns = left[path].mtime_ns
        getattr(self.received, level).append((job.run.job, job.run.job))

    def _receipt(self):
        return Received(directory=TOP, **{n: [*getattr(self.received, n)] for n in Received.__struct_fields__[1:]})

    def _left_by(self, job):
        return Tracked.after(job.run, job.inputs, job.result)

    def _finish(self, merge):
        answer = None
        try:
            while True:
                one, other = merge.send(answer)
                answer, self.comparisons = self._content(one) == self._content(other), self.comparisons + 1
        except StopIteration:
            pass

    def _content(self, file):
        return b"".join(self.chunks[e.chunk][e.chunk_offset : e.chunk_offset + e.length] for e in file.extents)

    def tree_of(self, plain, paths):
        tree, first_names = Tree([], paths), {}
        for name, inode in sorted(plain.items(), key=lambda item: (item[0].startswith("/"), item[0])):
            if (path := name.encode()).startswith(b"/") and not path.startswith(tuple(paths.targets)):
                continue
            if inode.kind == "d":
                entry = Directory(path, inode.mode, inode.mtime_ns)
            elif inode.kind == "l":
                entry = Symlink(path, inode.data, inode.mtime_ns)
            elif (first := first_names.setdefault(id(inode), path)) != path:
                entry = HardLink(path, first)
            else:
                if rest := inode.data[(stored := sum(each.length for each in inode.extents)) :]:
                    self.chunks[chunk := blake3(rest + b"%d" % next(clock)).hexdigest()] = rest
                    inode.extents = [*inode.extents, Extent(stored, len(rest), chunk)]
                entry = File(path, inode.mode, inode.mtime_ns, len(inode.data), inode.extents)
            tree.rewritten += [len(tree.entries)] * inode.is_rewritten
            tree.origins.append(inode.origin)
            tree.entries.append(entry)
        return tree

    def plain_of(self, tree):
        plain = Plain()
        for at, entry in enumerate(tree.entries):
            match entry:
                case HardLink():
                    inode = plain[entry.target.decode()]
                case Directory():
                    inode = Inode("d", b"", entry.mode, entry.mtime_ns, origin=at)
                case Symlink():
                    inode = Inode("l", entry.target, 0o777, entry.mtime_ns, origin=at)
                case _:
                    inode = Inode("f", self._content(entry), entry.mode, entry.mtime_ns, False, at, entry.extents)
            plain[entry.path.decode()] = inode
        return plain
