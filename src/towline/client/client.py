"""Every ability of the command line, as blocking calls."""

import asyncio
import datetime
import functools
import os
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeVar

from towline.client import download, looking, output, putting, rescue
from towline.client.batch_jobs import with_own_directives
from towline.client.chain_reading import ChainReader, removed_from
from towline.client.connection import Connection
from towline.client.fetching.destination import Fetch
from towline.client.fetching.following import Chain
from towline.client.fetching.merging import OnConflict
from towline.client.following import Following
from towline.client.forwards import refuse_old_legs
from towline.client.job import Job, as_number
from towline.client.names import all_jobs, find_ids, find_jobs, listed, read_words
from towline.client.output import Line, Restart
from towline.client.session import Session, default_home, find_person
from towline.client.snapshots import jobs_had_by
from towline.client.stale import late_inputs
from towline.client.stale.rivals import Rivals
from towline.client.troubles import troubles
from towline.host.home import Home
from towline.host.tasks import batches
from towline.protocol import api
from towline.protocol.base import JobId, Message, Refusal
from towline.protocol.chains import Chains, place_of
from towline.protocol.deployment import Deployment
from towline.protocol.identity import Identity
from towline.protocol.jobs import ENDED, JobSpec, JobStatus, StoryLine
from towline.protocol.stacks import Stack
from towline.protocol.timeline import Timeline
from towline.protocol.waits import NotDelivered, is_saving_smoothly
from towline.store.tree import Progress
from towline.store.tree_patterns import Patterns

# The modules that examine and upload a job take a quarter of the package's time to import. Most commands never submit,
# and `run` starts its daemons first, so the methods that need those modules import them.
if TYPE_CHECKING:
    from towline.client.members import Member

T = TypeVar("T")
OnTrouble = Callable[[JobStatus], object]


def _once() -> str:
    return secrets.token_hex(16)


def _on_conflict(append: bool, replace: bool) -> OnConflict:
    if append and replace:
        raise ValueError("give `append` or `replace`, not both")
    return "append" if append else "replace" if replace else "ask"


class Client:
    """A connection to the deployment in `home` (default: $TOWLINE_HOME, else ~/.towline). Close it, or use `with`.

    Calls follow the leader through a failover. They raise Refusal if they are turned down, and ConnectionError if
    no coordinator answers for `patience_s`. `on_delay` is called if the first answer takes more than a few seconds,
    and when a call that waits for jobs begins to wait out an outage.
    Wherever a job's id is taken, `last` means the caller's newest job, and `gyre:137` the newest with that name and
    member. Wherever a list of ids or patterns is taken, a lone one will do.
    """

    def __init__(
        self,
        home: Path | str | None = None,
        *,
        user: str | None = None,
        patience_s: float = 30.0,
        on_delay: Callable[[], object] | None = None,
    ) -> None:
        self.home = Home(Path(home) if home else default_home())
        if not self.home.file.exists():
            raise Refusal(
                f"there is no deployment in {self.home.path}: set TOWLINE_HOME, or make one with `towline init`",
                "no_deployment",
            )
        self.person = find_person(self.home, user)
        self._new_session = functools.partial(Session, self.home, self.person, patience_s, on_delay)
        self._connections = {os.getpid(): Connection(self._new_session)}

    @property
    def _connection(self) -> Connection:
        """A forked process has no thread to run its parent's, and must not close that one either."""
        if (pid := os.getpid()) not in self._connections:
            self._connections[pid] = Connection(self._new_session)
        return self._connections[pid]

    @property
    def _session(self) -> Session:
        return self._connection.session

    def settings(self) -> Deployment:
        """The deployment's present settings, which a user's own `deployment.toml` may lack."""
        return self._run(self._session.settings())

    def submit(self, job: Job, progress: Progress | None = None) -> list[JobId]:
        """Returns once the submission is acknowledged: one id for each member."""
        from towline.client.members import expand

        job = with_own_directives(job)
        return self.submit_members(expand(job, self.settings()), job.key, progress)

    def submit_members(
        self,
        members: Sequence["Member"],
        key: str | None = None,
        progress: Progress | None = None,
        on_note: looking.Tell = lambda _: None,
        in_use: Sequence[Path] | None = None,
    ) -> list[JobId]:
        """KeyboardInterrupt withdraws the submission, and cancels any jobs that it has made."""
        from towline.client.upload import Submission

        submission = Submission(self._session, members, key, on_note, in_use)
        try:
            return self._run(submission.send(progress))
        except KeyboardInterrupt:
            self._run(submission.withdraw())
            raise

    def check(self, job: Job, on_note: looking.Tell = lambda _: None) -> list[JobSpec]:
        """A dry run: raises the Refusal that `submit` would, sends no files, and returns what each member would run."""
        from towline.client.members import expand
        from towline.client.upload import Submission

        job = with_own_directives(job)
        members = expand(job, self.settings())
        self._run(Submission(self._session, members, job.key, on_note).check())
        return [member.spec for member in members]

    def ids(self, words: Sequence[str], *, destructive: bool = False) -> list[JobId]:
        """Reads words as the command line does, ranges included. Each item of the result stands for one job."""
        meanings = self._run(read_words(self._session, listed(words), destructive=destructive))
        return list(dict.fromkeys(name for names in meanings.values() for name in names))

    def status(self, job: JobId) -> JobStatus:
        return self._run(self._session.job(job))

    def jobs(
        self, ids: Sequence[JobId] = (), *, after: JobId = "0", unended: bool = False, missing_ok: bool = False
    ) -> list[JobStatus]:
        """Returns the jobs' statuses. With no ids, it returns every job that the caller may see.

        `after` limits those to the jobs submitted after that one, and `unended` to those that have not ended.
        With `missing_ok`, an id that names no job is passed over.
        """
        if named := self.ids(ids):
            return self._call(api.GetJobs(ids=named, missing_ok=missing_ok), list[JobStatus])
        return self._run(all_jobs(self._session, int(after), unended=unended))

    def watch(self, ids: Sequence[JobId]) -> Iterator[list[JobStatus]]:
        """Yields the jobs now and after each change, until all have ended."""
        named = self.ids(ids)
        return self._iterate(output.changes(self._session, named, removed_ok=True)) if named else iter([[]])

    def wait(self, ids: Sequence[JobId], timeout_s: float | None = None) -> list[JobStatus]:
        """Returns once all the jobs have ended, successfully or not, or raises TimeoutError."""
        named = self.ids(ids)

        async def until_ended() -> list[JobStatus]:
            # The time counts from the first answer, so that a time-out of zero asks "have they ended yet?".
            async with asyncio.timeout(None if timeout_s is None else timeout_s + 2) as limit:
                deadline_s = None if timeout_s is None else asyncio.get_running_loop().time() + timeout_s
                async for jobs in output.changes(self._session, named, removed_ok=True):
                    latest = jobs
                    limit.reschedule(deadline_s)
            return latest

        return self._run(until_ended()) if named else []

    def chains(self, jobs: Sequence[JobStatus], *, with_earlier: bool = False) -> Iterator[Chains]:
        """Each item has all that the jobs have submitted by then, directly or not.

        `with_earlier` adds the jobs that they come from, and other tries.
        """
        reader = ChainReader(self._session, jobs, with_earlier=with_earlier)
        while True:
            yield self._run(reader.read())

    def removed_from_chains(self, jobs: Sequence[JobStatus]) -> list[JobStatus]:
        """How the removed jobs of their chains had ended."""
        firsts = {place_of(job).first for job in jobs if job.call or job.has_submitted}
        return self._run(removed_from(self._session, firsts))

    def logs(self, job: JobId, *, stderr: bool = False) -> Iterator[bytes]:
        """The committed output, in rank order."""
        pieces = output.committed(self._session, self.status(job), lambda _, is_stderr, __: is_stderr == stderr)
        return (data for _, _, data in self._iterate(pieces))

    def follow(self, ids: Sequence[JobId]) -> Iterator[Line | Restart]:
        """All output from the start, then as it comes, until the jobs have ended. A restart repeats no line."""
        return self._iterate(output.follow(self._session, self.ids(ids)))

    def fetch(
        self,
        job: JobId,
        directory: Path | str,
        progress: Progress | None = None,
        *,
        include: Sequence[str] = (),
        exclude: Sequence[str] = (),
        append: bool = False,
        replace: bool = False,
    ) -> JobStatus:
        """Writes the committed working directory: the final one, or that of the last checkpoint.

        Only what `directory` lacks is sent. A file of yours that is in the way is first renamed to NAME.yours.
        If the job appended to a file that others have changed, and nothing proves that its lines belong after theirs,
        Refusal is raised with the code "conflict". `append` then adds the lines, and `replace` takes the job's file.
        """
        return self.fetch_all(
            {job: directory}, progress, include=include, exclude=exclude, append=append, replace=replace
        ).jobs[0]

    def fetch_all(
        self,
        directories: Mapping[JobId, Path | str],
        progress: Progress | None = None,
        *,
        include: Sequence[str] = (),
        exclude: Sequence[str] = (),
        append: bool = False,
        replace: bool = False,
        chain: Chain | None = None,
    ) -> download.Fetched:
        """Fetches each job to its directory. A file that they share is sent once."""
        on_conflict = _on_conflict(append, replace)
        patterns = Patterns(listed(include), listed(exclude))
        jobs = self._run(find_jobs(self._session, listed(directories)))
        places = [(jobs[str(name)], Path(directory)) for name, directory in directories.items()]
        if not (chain and chain.is_copy):  # `run` brings each leg back in turn
            self._run(refuse_old_legs(self._session, places))
        return self._run(download.fetch(self._session, places, patterns, progress, on_conflict, chain))

    def follow_files(
        self,
        directories: Mapping[JobId, Path | str],
        *,
        include: Sequence[str] = (),
        exclude: Sequence[str] = (),
        append: bool = False,
        replace: bool = False,
        on_note: looking.Tell = lambda _: None,
        chain: Chain | None = None,
    ) -> Iterator[download.Fetched]:
        """Fetches each checkpoint that counts, and at last each job's output. It yields after each such fetch.

        A file from a checkpoint is removed again if the job removes it, unless you have changed it.
        """
        jobs = self._run(find_jobs(self._session, listed(directories)))
        places = {jobs[str(name)].id: Path(directory) for name, directory in directories.items()}
        patterns = Patterns(listed(include), listed(exclude))
        self._run(refuse_old_legs(self._session, [(job, places[job.id]) for job in jobs.values()]))
        following = Following(places, on_note, patterns, _on_conflict(append, replace))
        following.chain = chain or Chain()
        return self._iterate(following.steps(self._session))

    def show_checkpoints(self, following: Following) -> None:
        """Returns once the jobs have ended."""
        for _ in self._iterate(following.steps(self._session)):
            pass

    def stacks(self, job: JobId) -> list[Stack]:
        """Where each process of a running job is. Ranks with the same stack share one entry."""
        return self._run(looking.read_stacks(self._session, job))

    def ls(self, job: JobId, path: str = ".", on_note: looking.Tell = lambda _: None) -> list[looking.FileStatus]:
        """Lists a directory of the job, or a single file. For a running job, the listing shows its present state.

        `on_note` is called with a message when the listing is neither the job's final output nor its present state.
        """
        return self._run(looking.list_files(self._session, job, os.fsencode(path), on_note))

    def cat(
        self, job: JobId, path: str, *, follow: bool = False, on_note: looking.Tell = lambda _: None
    ) -> Iterator[bytes]:
        """A file of the job, in pieces. With `follow`, also what is added to it, until the job has ended."""
        if follow:
            return self._iterate(looking.FileFollower(self._session, os.fsencode(path), on_note).follow(job))
        return self._iterate(looking.read_file(self._session, job, os.fsencode(path), on_note))

    def rescue(self, job: JobStatus, sent_from: Path, folder: Path) -> None:
        """Copies what a running job has written from its node, for when the deployment cannot store it."""
        self._run(rescue.copy_from_node(self._session, job, sent_from, folder))

    def update_inputs(
        self,
        job: JobId,
        directory: Path | str,
        progress: Progress | None = None,
        on_note: looking.Tell = lambda _: None,
        chain: Chain | None = None,
    ) -> list[Path]:
        """Applies the job's changes to the directory that was submitted.

        A file that the user has also changed meanwhile is first renamed to NAME.yours. Those new names are returned.
        """
        return self._run(
            download.update_inputs(self._session, self.status(job), Path(directory), progress, on_note, chain)
        )

    def jobs_had_by(self, job: JobStatus) -> list[JobId]:
        """Those whose changes its inputs hold."""
        return self._run(jobs_had_by(self._session, job))

    def replay_changes(
        self, job: JobStatus, directory: Path | str, *, exclude: Sequence[str] = (), chain: Chain | None = None
    ) -> download.Fetched:
        """As `update_inputs`, for a directory that has had the jobs before this one, as far as `chain` says."""
        fetch = Fetch(mirrors=True, replays=True, patterns=Patterns((), exclude), chain=chain or Chain())
        fetch.may_go_on = job.checkpoint is not None
        return self._run(download.write_all(self._session, [(job, Path(directory))], fetch))

    def cancel(
        self, ids: Sequence[JobId], on_trouble: OnTrouble | None = None, *, by_id: bool = False
    ) -> list[JobStatus]:
        """Returns once the jobs have ended. A running job's files and output are first saved as they stand.

        `on_trouble` is called with a job's status when that is held up. If it had to be given up, `work_lost` is true.
        A number that is also another job's name is refused, unless `by_id` says that numbers are ids.
        """
        ids = ids if by_id else self.ids(ids, destructive=True)
        jobs = [job for batch in self._batches(ids) for job in self._call(api.Cancel(ids=batch), list[JobStatus])]
        ended = self._watch_until([job for job in jobs if job.state not in ENDED], lambda _: False, on_trouble)
        return [ended.get(job.id, job) for job in jobs]

    def signal(self, ids: Sequence[JobId], number: int) -> list[JobId]:
        """Sends SIGUSR1 or SIGUSR2 to the jobs' ranks. Returns the jobs that get it: those that have started.

        The ranks get it once a checkpoint of them counts. A job's `events` show when that was, or why it never came.
        """
        requests = (api.SendSignal(key=_once(), ids=batch, number=number) for batch in self._batches(ids))
        return [job for request in requests for job in self._call(request, list[JobId])]

    def put(
        self,
        ids: Sequence[JobId],
        files: Sequence[Path | str] | Path | str,
        progress: Progress | None = None,
        *,
        to: str | None = None,
        on_trouble: OnTrouble | None = None,
    ) -> dict[JobId, putting.Placed]:
        """Places files and directories in the jobs' directories, and returns once no restart can lose them.

        A file below a job's input directory keeps its place there, and any other goes to the top. With `to`, all go
        into that folder of the job. If a job does not get them, Refusal is raised once all the others have.
        """
        paths = list(map(Path, [files] if isinstance(files, Path | str) else files))
        jobs = {job.id: job for job in self._run(find_jobs(self._session, self.ids(ids))).values()}
        return self._run(putting.put(self._session, list(jobs.values()), paths, to, progress, on_trouble))

    def missed_inputs(self, jobs: Sequence[JobStatus], since: float | None = None) -> dict[JobId, list[Path]]:
        """The files that each job has looked for in vain, though they were in its input directory by then.

        Those were made after its submission, or after the Unix time `since`. Only this machine's files are known.
        If a completed job's record cannot be read, Refusal is raised with the code `unchecked`.
        """
        return self._run(late_inputs.missed_inputs(self._session, jobs, since))

    def races(self, jobs: Sequence[JobStatus], on_note: looking.Tell = lambda _: None) -> dict[JobId, str]:
        """How each job has missed or undone a change by another of these, which is of the same chain."""
        return self._run(late_inputs.races(self._session, jobs, on_note))

    def record_uses(self, rivals: Rivals, job: JobStatus, since: float, exempt: Sequence[str]) -> None:
        """This and the next are for the stand-ins: see `workflows/judging.py`."""
        self._run(late_inputs.record(self._session, rivals, job, since, exempt))

    def judge(self, rivals: Rivals, id: JobId) -> str:
        return self._run(rivals.judge(self._session, id))

    def checkpoint(self, ids: Sequence[JobId], on_trouble: OnTrouble | None = None) -> list[JobStatus]:
        """Returns once each job has a committed checkpoint that holds all its work so far.

        `on_trouble` is called with a job's status when there is a reason why its checkpoint is late. If a job loses
        that work before it is saved, Refusal is raised once the other jobs are saved. `hold` does the same.
        """
        return self._until(self._steer("checkpoint", ids), lambda job: not job.saving, on_trouble)

    def hold(self, ids: Sequence[JobId], on_trouble: OnTrouble | None = None) -> list[JobStatus]:
        """Returns once the jobs are saved and their slots are free. They stay `queued` until they are released."""

        def is_done(job: JobStatus) -> bool:
            is_ending = job.state == "paused" and job.saving
            return (job.state == "queued" and not job.saving) if job.held else not is_ending

        return self._until(self._steer("hold", ids), is_done, on_trouble)

    def release(self, ids: Sequence[JobId]) -> list[JobStatus]:
        return self._steer("release", ids)

    def set_priority(self, ids: Sequence[JobId], priority: int) -> list[JobStatus]:
        priority = as_number("priority", priority, int)
        requests = (api.SetPriority(ids=batch, priority=priority, once=_once()) for batch in self._batches(ids))
        return [job for request in requests for job in self._call(request, list[JobStatus])]

    def _steer(self, action: Literal["checkpoint", "hold", "release"], ids: Sequence[JobId]) -> list[JobStatus]:
        requests = (api.Steer(action=action, ids=batch, once=_once()) for batch in self._batches(ids))
        return [job for request in requests for job in self._call(request, list[JobStatus])]

    def _until(
        self, jobs: list[JobStatus], is_done: Callable[[JobStatus], bool], on_trouble: OnTrouble | None
    ) -> list[JobStatus]:
        def awaits_only_delivery(job: JobStatus) -> bool:
            """Its output counts, so there is nothing left to save, and only its user can end the wait."""
            return isinstance(job.cause, NotDelivered) and job.cause.ended_job is not None

        done = self._watch_until(jobs, lambda job: is_done(job) or awaits_only_delivery(job), on_trouble)
        lost = [job.id for job in jobs if done[job.id].failed_saves > job.failed_saves]
        if lost:
            again = ", and will do that work again" * any(done[id].state not in ENDED for id in lost)
            raise Refusal(
                f"job {', '.join(lost)} stopped before its newest work could be saved{again}."
                " `towline history` says why"
            )
        return [done[job.id] for job in jobs]

    def _watch_until(
        self, jobs: list[JobStatus], is_done: Callable[[JobStatus], bool], on_trouble: OnTrouble | None
    ) -> dict[JobId, JobStatus]:
        """Each job's first status in which it has ended or `is_done`."""
        done, told = dict[JobId, JobStatus](), set[tuple[JobId, str]]()
        updates = output.changes(self._session, [job.id for job in jobs], removed_ok=True, seen=jobs)
        for update in self._iterate(updates) if jobs else ():
            for job in update:
                is_notable = job.state == "running" or (job.saving and not is_saving_smoothly(job.cause))
                if job.state in ENDED or is_done(job):
                    done.setdefault(job.id, job)
                elif on_trouble and job.reason and is_notable and (job.id, job.reason) not in told:
                    told.add((job.id, job.reason))
                    on_trouble(job)
            if len(done) == len(jobs):
                break
        return done

    def rerun(
        self,
        ids: Sequence[JobId],
        *,
        from_checkpoint: bool = False,
        max_time_s: float | None = None,
        memory_per_rank_bytes: int | None = None,
    ) -> list[JobId]:
        """Submits ended jobs again, with the inputs that they had, and with any limits that are given here.

        One that another of them has submitted is left out, since the rerun of that one will submit it again.
        KeyboardInterrupt withdraws the request, and cancels any jobs that it has made.
        """
        if not (named := self._run(find_ids(self._session, self.ids(ids)))):
            return []
        request = api.Rerun(key=_once(), ids=named, from_checkpoint=from_checkpoint)
        if max_time_s is not None:
            request.max_time_s = as_number("max_time_s", max_time_s, float)
        if memory_per_rank_bytes is not None:
            request.memory_per_rank_bytes = as_number("memory_per_rank_bytes", memory_per_rank_bytes, int)
        try:
            return self._call(request, list[JobId])
        except KeyboardInterrupt:
            self._call(api.Withdraw(key=request.key, once=request.key), list[JobId])
            raise

    def branch(
        self,
        job: JobId,
        progress: Progress | None = None,
        *,
        array: str | Iterable[int] | None = None,
        parameters: Path | str | None = None,
        templates: Sequence[Path | str] | Path | str = (),
        files: Sequence[Path | str] | Path | str = (),
        deliver: Sequence[str] = (),
        name: str | None = None,
        key: str | None = None,
        on_note: looking.Tell = lambda _: None,
    ) -> list[JobId]:
        """New jobs that go on from this one's newest checkpoint, with changed files. See docs/ensembles.md."""
        fields: dict[str, Any] = {"array": array, "parameters": parameters, "templates": templates, "deliver": deliver}
        described = Job(command="true", batch=True, name=name or "", key=key, **fields)
        entries = list(map(str, [files] if isinstance(files, Path | str) else files))
        from towline.client.branching import BranchRequest, find_parent
        from towline.client.put_places import read_places

        parent = self._run(find_parent(self._session, str(job), described.key))
        places = self._run(read_places(self._session, parent))
        request = BranchRequest(self._session, parent, described, entries, places)
        if not parent.checkpoint and parent.state not in ENDED:
            self.checkpoint([parent.id], lambda job: on_note(f"job {job.id} is {job.state}: {job.reason}"))
        try:
            return self._run(request.send(progress, on_note))
        except KeyboardInterrupt:
            self._run(request.withdraw())
            raise

    def remove(self, ids: Sequence[JobId], *, by_id: bool = False) -> None:
        """Forgets ended jobs, and deletes their data. `by_id` is as for `cancel`."""
        for batch in self._batches(ids if by_id else self.ids(ids, destructive=True)):
            self._call(api.Remove(ids=batch), type(None))

    def accept_loss(self) -> None:
        """Lets a coordinator continue although its records are older than those that the sites have seen.

        Whatever the records lack is lost.
        """
        self._call(api.AcceptLoss(), type(None))

    def story(self, job: JobId) -> list[StoryLine]:
        return self._call(api.GetStory(id=str(job)), list[StoryLine])

    def why(self, job: JobId) -> str:
        return self._call(api.Explain(id=str(job)), str)

    def usage(self, since: datetime.date | None = None) -> list[api.SlotHours]:
        """Slot-hours by user, project and site, counted from the UTC day `since`."""
        since_day = (since - datetime.date(1970, 1, 1)).days if since else 0
        return self._call(api.GetAccounts(since_day=since_day), list[api.SlotHours])

    def sites(self) -> list[api.SiteStatus]:
        sites = self._call(api.GetSites(), list[api.SiteStatus])
        causes = self._run(troubles(self._session.network))
        for site in sites:
            site.problem = "; ".join(filter(None, (causes.get(site.name), site.problem))) or None
        return sites

    def pilots(self, *, include_ended: bool = False) -> list[api.PilotStatus]:
        return self._call(api.GetPilots(include_ended=include_ended), list[api.PilotStatus])

    def timeline(self) -> Timeline:
        """Which job ran on which pilot, and when. `towline.web.page.render_page` draws it."""
        return self._call(api.GetTimeline(), Timeline)

    def serve_page(self, port: int = 0) -> str:
        """Serves the web page on loopback until this client is closed, and returns its secret address."""
        from towline.web.server import start_local_web

        def ask(_: Identity, request: Message) -> Awaitable[Any]:
            return self._session.leader.call(request, Any)

        page = self._run(start_local_web(self.home, self.person, port, ask))
        self._connection.closing.push_async_callback(page.close)
        return page.url

    def drain(self, site: str, *, draining: bool = True) -> None:
        """Moves all jobs off a site and stops requesting pilots there. `draining=False` puts it back in use."""
        self._call(api.Drain(site=site, draining=draining, once=_once()), type(None))

    def close(self) -> None:
        self._connection.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _batches(self, names: Sequence[str]) -> list[list[JobId]]:
        ids = self._run(find_ids(self._session, self.ids(names)))
        return [list(batch) for batch in batches(ids, api.MAX_JOBS_PER_REQUEST)]

    def _call(self, request: Message, reply: type[T]) -> T:
        return self._run(self._session.leader.call(request, reply))

    def _run(self, work: Awaitable[T]) -> T:
        return self._connection.run(work)

    def _iterate(self, source: AsyncIterator[T]) -> Iterator[T]:
        return self._connection.iterate(source)
