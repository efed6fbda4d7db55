"""Reads what the ranks of programs/chatter.h noted, and works out their gangs without asking the product.

A restored process is a new one that inherits the first `inherited` notes of its parent. Two processes are of one
gang if one got a message that the other sent after the receiver's birth, since no checkpoint can have held that.
"""

from dataclasses import dataclass, field
from typing import NamedTuple


class Note(NamedTuple):
    # i: started; s: sent; r: got; x: got, damaged; t: was signalled; f: fails as told; e: reached the end;
    # w: saw something wrong, at the line of its source that `peer` gives; u: got the user's signal `peer`;
    # p: has printed `peer` steps, which are `message[0]` bytes; d: drew `message[0]` at random in step `peer`
    kind: str
    at_s: float
    peer: int
    message: tuple[int, int]  # the process that sent it, and the serial number of that note
    sent_s: float
    began_s: float  # of the call that got it


@dataclass(eq=False)
class Process:
    id: int
    born_s: float
    rank: int
    parent: "Process | None"
    inherited: int
    printed_bytes: int  # at its birth
    pid: int
    host: str
    notes: list[Note] = field(default_factory=list)

    def history(self):
        return (self.parent.history()[: self.inherited] if self.parent else []) + self.notes

    def deliveries(self):
        """Those that it asked for itself, rather than in the life before its restore."""
        return [note for note in self.notes if note.kind in "rx" and note.began_s > self.born_s]

    def __str__(self):
        return f"rank {self.rank} (pid {self.pid} on {self.host}, born {self.born_s:.3f})"


class Notes:
    """One job's. `read` takes in what has been added to the file since."""

    def __init__(self, path):
        self.processes = {}
        self._path, self._offset = path, 0

    def read(self):
        if self._path.exists():
            with self._path.open() as file:
                file.seek(self._offset)
                text = file.read()
            text = text[: text.rfind("\n") + 1]
            self._offset += len(text)
            for line in text.splitlines():
                self._take(*line.split())
        return self

    def _take(self, kind, process, at_ns, *facts):
        process, at_s = int(process), int(at_ns) / 1e9
        if kind == "b":
            rank, parent, *numbers = map(int, facts[:-1])
            self.processes[process] = Process(process, at_s, rank, self.processes.get(parent), *numbers, facts[-1])
            return
        owner, (peer, sender, serial, sent_ns, began_ns) = self.processes[process], map(int, facts)
        message = (process, owner.inherited + len(owner.notes)) if kind == "s" else (sender, serial)
        owner.notes.append(Note(kind, at_s, peer, message, sent_ns / 1e9, began_ns / 1e9))

    def gangs(self):
        """Oldest first. One that died young may come out in pieces."""
        gang_of = {process: [process] for process in self.processes.values()}
        for process in gang_of:
            senders = {note.message[0] for note in process.notes if note.kind == "r" and note.sent_s > process.born_s}
            for sender in senders:
                ours, theirs = gang_of[process], gang_of[self.processes[sender]]
                if ours is not theirs:
                    ours += theirs
                    gang_of.update(dict.fromkeys(theirs, ours))
        gangs = {id(gang): sorted(gang, key=lambda each: each.born_s) for gang in gang_of.values()}
        return sorted(gangs.values(), key=lambda gang: gang[0].born_s)
