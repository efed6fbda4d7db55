"""Turns a launcher's call into a request. The launcher itself reads the files that its flags name, since only the
job's processes see those by their names."""

import os
import shlex

from towline.batch.launchers.launcher_flags import Allocation, CannotHonour, NeedsFile, read_request
from towline.batch.launchers.options import MOST_FILE_BYTES
from towline.pilot.node.scripts.stand_ins import Action, Call, CannotLaunch, Instruction
from towline.protocol.base import Record
from towline.protocol.jobs import JobSpec, Mpi
from towline.protocol.queue_nodes import nodes_of
from towline.protocol.steps import StepRequest


class PendingCall(Record):
    call: Call
    step_id: int  # as Slurm counts
    files: dict[bytes, bytes] = {}
    reading: bytes | None = None  # the file that the launcher has been told to open

    def go_on(self, spec: JobSpec, data: bytes | None) -> StepRequest | Instruction:
        """`data` is the next of the file that is being read, and empty at its end. Raises CannotLaunch."""
        argv = list(map(os.fsdecode, self.call.argv))
        try:
            if self.reading is not None and data != b"":
                self.files[self.reading] += data or b""
                if len(self.files[self.reading]) > MOST_FILE_BYTES:
                    raise CannotHonour(f"reads at most {MOST_FILE_BYTES >> 20} MiB of {os.fsdecode(self.reading)}")
                return Instruction(Action.READ, data=self.reading)
            files = {os.fsdecode(path): content for path, content in self.files.items()}
            has_asked_for_nodes = any(program.slots_by_node for program in spec.programs)
            mpi: Mpi = "intel" if spec.built_with == "intel" else spec.mpi
            allocation = Allocation(spec.ranks, mpi, nodes_of(spec), has_asked_for_nodes, self.step_id, files)
            allocation.is_mpi_known = bool(spec.built_with)
            if spec.queue:
                allocation.is_size_open = spec.queue.node_size == "open"
                allocation.asked_task_cores = spec.queue.asked_task_cores
                allocation.asked_node_cores = spec.queue.asked_node_cores
            return read_request(argv, self.call.env, self.call.directory, allocation)
        except NeedsFile as need:
            self.reading = os.fsencode(need.path)
            self.files[self.reading] = b""
            return Instruction(Action.OPEN, os.O_RDONLY, self.reading)
        except CannotHonour as error:
            raise CannotLaunch(f"a script ran `{shlex.join(argv)}`, but Towline's {argv[0]} {error}") from None
