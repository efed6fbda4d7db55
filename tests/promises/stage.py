"""A lab with users and a record: what every campaign is played on."""

import contextlib
from pathlib import Path

import msgspec

from tests.promises.disks import look_at_disks
from tests.promises.notes import Notes
from tests.promises.record import Recorder, now_s, wait_for
from tests.promises.users import Users
from tests.promises.workload import Workload, ranks_in
from tests.support.lab import running_lab, site, trace
from towline import lab as labs
from towline.lab.layout import Plan
from towline.protocol.deployment import Timing

TIMING = Timing(lease_s=4.0, patience_s=8.0, idle_pilot_s=10.0, orphan_s=60.0)
SITES = ("kestrel", "marlin", "pool")


def three_sites(wall_limit_s=600, node_limit=2, **fields):
    shape = {"slots_per_node": 3, "node_limit": node_limit, **fields}
    batch = [site(name, wall_limit_s=wall_limit_s, **shape) for name in SITES[:2]]
    return trace(*batch, site("pool", kind="on_demand", **shape), jitter_ms=2.0)


class Stage:
    def __init__(self, lab, recorder, workload, users):
        self.lab, self.recorder, self.workload, self.users = lab, recorder, workload, users
        self.proc = Path(f"/proc/{lab.pid()}/root/proc")
        self.cancels, self._notes = [], {}
        self.load = None

    def cut_the_power(self):
        """Every process dies, and all start cold."""
        plan = msgspec.json.decode(self.lab.files.plan.read_bytes(), type=Plan)
        labs.down(self.lab.home)
        labs.up(plan.trace, self.lab.home, options=plan.options, tied=True)
        self.proc = Path(f"/proc/{self.lab.pid()}/root/proc")

    def processes(self, job):
        """All that the job has had, oldest first."""
        return list(self._notes.setdefault(job, Notes(self.recorder.notes / job)).read().processes.values())

    def pilot_of(self, process):
        started = [event for event in self.lab.events() if process.host in event.get("machines", ())]
        return started[-1]["pilot"]

    def await_messages(self, job, ranks, since_s=0.0, timeout_s=120.0):
        """Until that many of its processes have got a message since then."""

        def busy():
            latest = (process.deliveries()[-1:] for process in self.processes(job))
            return sum(note.began_s > since_s for notes in latest for note in notes) >= ranks

        return wait_for(busy, timeout_s, 0.1)

    def await_checkpoints(self, job, count):
        assert wait_for(lambda: len(getattr(self.users.statuses.get(job), "checkpoints", ())) >= count, 120.0)

    def count_heads(self):
        while True:
            began_s = now_s()
            self.recorder.add("alive", began_s=began_s, pids=self.live_ranks())
            self.users.pause(1.0)

    def live_ranks(self):
        return ranks_in(self.proc)

    def come_to_rest(self, tasks, within_s):
        self.lab.heal()
        self.users.come_to_rest(tasks + self.cancels, self.live_ranks, within_s)


@contextlib.contextmanager
def staged(directory, shapes, lab_trace=None, look=look_at_disks, **options):
    """`options` are the lab's. By default it has three coordinators over etcd, and standby agents."""
    recorder = Recorder(directory)
    workload = Workload(recorder)
    for shape in {shape.name: shape for shape in shapes}.values():
        workload.record_stock_run(shape)
    options = {"coordinators": 3, "agents": 2, "timing": TIMING, "shared": [str(recorder.notes)], **options}
    recorder.add("timing", patience_s=options["timing"].patience_s)
    with (
        running_lab(directory / "lab", lab_trace or three_sites(), **options) as lab,
        contextlib.closing(Users(lab.home, recorder, workload, lambda: look(lab.home))) as users,
    ):
        stage = Stage(lab, recorder, workload, users)
        users.start(stage.count_heads)
        yield stage
