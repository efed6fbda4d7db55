"""Answers what a job's processes ask about the submitter's software. native/image/questions.c is the other end.

A question is words that each end in a zero byte: a kind, a key, and then

    path      a `Use`; "1" from a program of the job's own; the path; the Python module that lists it, if any
    listed    the real path of a stand-in that the answer to a path named, and whose names the process now reads
    dated     the real path of a directory or link whose times the process was shown; the Python module that asked
    dlopen    the name; the calling library; the program; "1" if it is the loader's argument; a `Caller`
    dlopened  the same again, from a process that has been restored since
    loaded    the real path of a program or library, from a process that was started as `ld.so PROGRAM`
    account   the program, which wants the name and home of its account
    unloaded  a stub that the answer to a dlopen named, and that an earlier release's process could not open
    variable  the name of one that is watched; the calling library; "1" if it is set
    exec      the real path; the mapped path; the path as given; argv[0]; a `Caller`

An answer that cannot change is also left under its key in the run directory, where the next process finds it without
asking. A process of the first release asks only at exec, in four words.
"""

import asyncio
import contextlib
import errno
import logging
import os
import re
import socket
import struct
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from towline.host.tasks import Tasks, for_each
from towline.net.sockets import answer_datagram
from towline.pilot.contracts import NodeContext
from towline.pilot.process.pids import rank_of
from towline.pilot.software.bundles import BundleFiles, read_settings, read_software, read_submitter
from towline.pilot.software.first_release import FirstStarter
from towline.pilot.software.followers import Followers
from towline.pilot.software.in_python import prepare_pythons
from towline.pilot.software.left_behind import CannotShow, LeftBehind, Misled, NotBrought
from towline.pilot.software.links import SHARED_LINKS
from towline.pilot.software.looks import LookRecorder
from towline.pilot.software.queue_commands import broadcast_to, offer_on_path, stand_in_for
from towline.pilot.software.sites_files import SitesFiles
from towline.pilot.software.starting import Caller, Start, Starter
from towline.pilot.software.variables import WatchedVariables
from towline.pilot.software.view import Found, JobFiles, LeftToSite, View
from towline.protocol.jobs import WRITABLE_VARIABLE
from towline.protocol.levels import Since
from towline.protocol.looks import Use, records_looks
from towline.protocol.settings import MODULES_REMEDY, NO_MODULES
from towline.protocol.software import (
    BUNDLE_PATH,
    COPIES,
    ICONV_LINK,
    JOB_PATH,
    RUN_PATH,
    SOFTWARE_VERSION,
    FirstSoftware,
    Software,
)

log = logging.getLogger(__name__)

_WARN_AFTER_S = 30.0
_SOCKET_NAME, _ANSWERS, _ALL_PATHS, _DATES = "software.sock", "answers", "all-paths", "dates"
# The modules of Python that list a directory only to find modules and distributions.
_IMPORTS = re.compile(
    r"_frozen_importlib_external|importlib\.(_bootstrap_external|metadata)|(.*\.)?(importlib_metadata|pkg_resources)|pkgutil"
)
_USE_THE_SITES_KEYS = ("ssh", "scp", "sftp")
_IN_A_BUNDLE = re.compile(rf".*?/cache/bundle-[0-9a-f]{{16}}(?=/{COPIES}(/|$))")
_IN_A_JOB = re.compile(r".*?/towline-.*?/files(?=/(submitter|work|scratch)(/|$))")
_MAX_QUESTION_BYTES = 1 << 18
_CREDENTIALS = struct.Struct("iII")  # of the process that asks: its id, user and group
_MOST_KEPT = {"path": 200_000, "exec": 4_000}
_AS_IT_IS, _IN_COPIES, _HIDDEN, _ERROR = "=", "+", "-", "!"
_RESTORED_AT_ONCE = 16
_PROGRAMS_ERRORS = (errno.EACCES, errno.ELOOP, errno.ENAMETOOLONG, errno.ENOTDIR)  # any other is this node's fault


class _Asker(NamedTuple):
    question: list[str]
    address: bytes
    pid: int


class JobSoftware:
    """`stable` turns a path below one of `roots` into one that any process can open on any node."""

    def __init__(
        self, context: NodeContext, roots: Mapping[str, Path], job: JobFiles | None, stable: Callable[[str], str]
    ) -> None:
        self._context, run_dir = context, context.run_dir
        bundle = roots.get("bundle", context.data_dir / "no-bundle")
        software = read_software(bundle)
        self._first = FirstStarter(software, roots, stable) if isinstance(software, FirstSoftware) else None
        self._files = BundleFiles(bundle, context.software_reader or context.reader)
        self._tasks = Tasks(lambda error: context.break_off(f"the job's software could not be fetched: {error}"))
        self._kept = dict.fromkeys(_MOST_KEPT, 0)
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        ranks = len(context.launch.nodes[context.node].ranks) if context.launch.nodes else 1
        self._followers = Followers(ranks, self._reply, self._answer_alone)
        self._job_root = roots.get("job", context.data_dir)
        if context.launch.spec.batch:
            offer_on_path(run_dir)
        self._job, self._always_restored = job, list[str]()
        self._view: View | None = None
        self._broadcasts = False
        self._starter: Starter | None = None
        self._recorder: LookRecorder | None = None
        self.library_dirs: list[Path] = []
        if job and (context.launch.level >= Since.SUBMITTERS_PATHS or software):
            self._open_view(
                software if isinstance(software, Software) else Software(version=SOFTWARE_VERSION), roots, job, stable
            )
        if self._starter or self._first:
            with (run_dir / _SOCKET_NAME).address() as address:
                self._socket.bind(address)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
            asyncio.get_running_loop().add_reader(self._socket.fileno(), self._receive)

    def _open_view(
        self, software: Software, roots: Mapping[str, Path], job: JobFiles, stable: Callable[[str], str]
    ) -> None:
        context, bundle = self._context, self._files.path
        nodes = context.launch.nodes
        settings = read_settings(bundle)
        env = {os.fsdecode(name): os.fsdecode(value) for name, value in settings.env.items()} if settings else {}
        site = nodes[context.node].endpoint.site if nodes else "this site"
        left_behind = LeftBehind(bundle, site, env, has_own_system=bool(software.loaders))
        named = filter(None, context.launch.spec.env.get(WRITABLE_VARIABLE, "").split(":"))
        towlines = list(map(str, (context.run_dir.unchecked, context.data_dir, context.cache_dir)))
        self._view = View(
            software,
            self._files,
            job,
            left_behind,
            roots=roots,
            left_to_site=LeftToSite(list(map(os.path.normpath, named)), context.launch.spec.site_software, towlines),
            input_path=context.launch.spec.input_path,
            stable=stable,
            fence=context.fence,
            runs_mamba="MAMBA_USE_LOCKFILES" in context.launch.spec.env,  # see `variables` in programs/resolve.py
        )
        self._sites_files = SitesFiles(self._view, job, context.launch)
        self._starter = Starter(software, self._view, self._sites_files, bundle, context.run_dir, context.launch)
        self.library_dirs = [context.run_dir.unchecked / SHARED_LINKS]
        (context.run_dir / _ANSWERS).mkdir()
        job.show_as_submitted(bundle, self._files.entries)
        job.audit_software(self._files.find_lost)
        loaders = [bytes(bundle / loader) for loader in software.loaders.values()]
        job.follow_raw_calls(self._find_for_raw_call, loaders, self._start_for_raw_call)
        if software.iconv_modules:
            (context.run_dir / ICONV_LINK).symlink_to(f"{bundle}/{COPIES}{software.iconv_modules}")
        if "GCONV_PATH" in software.env:  # an image does not show whether the process has read the list of modules
            self._always_restored.append(COPIES + software.iconv_modules)
        if records_looks(context.launch):
            self._recorder = LookRecorder(self._view, job, context.looks)
            self._view.on_look = self._recorder.note
            (context.run_dir / _DATES).touch()
        if left_behind.is_surveyed or context.fence.is_up or self._view.on_look:
            (context.run_dir / _ALL_PATHS).touch()
        submitter = read_submitter(bundle)
        self._variables = WatchedVariables(context.launch.spec, submitter, context.run_dir)
        if submitter.broadcasts:
            self._broadcasts = True
            (context.run_dir / _ALL_PATHS).touch()
        if submitter.watches_python:
            prepare_pythons(context.run_dir, software.listable if left_behind.is_surveyed else ())
        if submitter.watches_modules:
            (context.run_dir / NO_MODULES).mkdir()
            for name in ("module", "ml"):
                (context.run_dir / NO_MODULES / name).touch(0o700)

    async def close(self) -> None:
        if self._socket.fileno() >= 0:
            asyncio.get_running_loop().remove_reader(self._socket.fileno())
            self._socket.close()
        await self._tasks.close()
        await self._files.close()

    async def start(
        self, rank: int, executable: Path, name: str, argv0: str, cwd: Path, env: Mapping[str, str]
    ) -> Start:
        """For a rank's first process. Raises OSError."""
        caller = Caller(os.path.realpath(cwd), env.get("LD_LIBRARY_PATH", ""), env.get("LD_PRELOAD", ""), rank)
        try:
            given = name
            if self._view and not self._first:
                given = await _as_called(self._view, executable, argv0, cwd, env) or self._view.shown(name)
            return await self._start(os.path.realpath(executable), name, given, argv0, caller)
        except CannotShow as error:
            raise OSError(str(error)) from None

    async def _start(self, real: str, path: str, name: str, argv0: str, caller: Caller) -> Start:
        if self._first:
            return self._first.start(real, path, argv0, caller.library_path)
        return await self._starter.start(real, path, name, argv0, caller) if self._starter else Start(path, [argv0])

    async def restore(self, names: Iterable[bytes], glibcs: Iterable[bytes]) -> None:
        """Fetches the bundle's files and directories that an image has mapped or open. `glibcs` may be other sites'."""
        if self._job:
            self._job.add_glibcs(glibcs)
        view, prefix = self._view, f"{COPIES}/"

        async def bring(name: str) -> None:
            if view and name.startswith(prefix) and not self._first:
                if name not in self._files.entries:
                    self._files.make_directory(name)  # it stood in for one that the site lacked
                await view.bring(name.removeprefix(COPIES), [], with_children=True)

        await for_each({*map(os.fsdecode, names), *self._always_restored}, bring, _RESTORED_AT_ONCE)

    def _receive(self) -> None:
        with contextlib.suppress(BlockingIOError):
            question, [(_, _, credentials)], _, sender = self._socket.recvmsg(
                _MAX_QUESTION_BYTES, socket.CMSG_SPACE(_CREDENTIALS.size)
            )
            pid, _, _ = _CREDENTIALS.unpack(credentials)
            match asker := _Asker(os.fsdecode(question).split("\0")[:-1], sender, pid):
                case (["path", key, _, _, _, *_], _, _):
                    if not self._followers.follows(key, asker):
                        self._tasks.start(self._answer(asker, key))
                case _:
                    self._answer_alone(asker)

    def _answer_alone(self, asker: _Asker) -> None:
        self._tasks.start(self._answer(asker))

    async def _answer(self, asker: _Asker, leads: str | None = None) -> None:
        """`leads` is the question's key, if others may follow."""
        slow = asyncio.get_running_loop().call_later(_WARN_AFTER_S, self._warn, asker.question)
        try:
            answer = await self._decide(asker.question, asker.pid)
        except CannotShow as error:
            self._context.fail(str(error))
            return  # no answer: the process waits until it is killed, and never sees the file as absent
        except OSError as error:
            if error.errno not in _PROGRAMS_ERRORS:
                raise
            answer = f"{_ERROR}{error.errno}"
        slow.cancel()
        self._reply(asker, answer)
        if leads is not None:
            self._followers.on_answered(leads, answer)

    def _reply(self, asker: _Asker, answer: str) -> None:
        if self._socket.fileno() >= 0:
            answer_datagram(self._socket, os.fsencode(answer + "\0"), asker.address)

    def _warn(self, question: list[str]) -> None:
        if self._socket.fileno() >= 0:
            facts = {"job": self._context.launch.incarnation.job, "question": question[:1]}
            log.warning("a process has waited %.0f s for an answer about its software", _WARN_AFTER_S, extra=facts)

    async def _decide(self, question: list[str], pid: int | None) -> str:
        match question:
            case ["path", key, use, own, path, *lister] if self._view:
                names_lister = self._context.launch.level >= Since.MODULES_FOR_IMPORTS_ONLY
                wants_modules = not names_lister or any(map(_IMPORTS.fullmatch, lister))
                uses = Use(int(use)) | (Use.MODULES if wants_modules else Use.FOLLOW)
                return await self._find(self._view, key, path, uses, own=bool(own))
            case ["dated", key, real, module] if self._recorder:
                if not _IMPORTS.fullmatch(module):  # an import only asks whether it must list a directory again
                    await self._recorder.note_date(real)
                self._keep_answer(key, _AS_IT_IS)
            case ["listed", _, path] if self._view:
                raise self._view.refusal_to_list(path)
            case ["dlopened", *words]:  # most were answered long ago, so this is no reason to fail the job
                with contextlib.suppress(CannotShow):
                    return await self._decide(["dlopen", *words], None)
            case ["loaded", _, real] if self._view and self._job:
                on_node = self._context.fence.on_node(os.fsencode(real))
                await self._job.admit_code(os.fsdecode(on_node), self._view.shown(real))
            case ["account", _, program]:
                submitter = read_submitter(self._files.path)
                if submitter.home and os.path.basename(program) not in _USE_THE_SITES_KEYS:
                    return os.fsdecode(b"%b\0%b" % (submitter.home, submitter.user))
            case ["dlopen", _, name, user, program, via_loader, cwd, library_path] if self._starter:
                if self._first and "/" not in name and (self._files.path / "lib" / name).exists():
                    return name
                caller = Caller(_on_any_node(cwd), library_path, rank=_rank_of(pid))
                names = await self._starter.open_library(name, user, program, caller, via_loader=bool(via_loader))
                return "\0".join(names)
            case ["variable", _, *words] if self._view and self._variables.is_hidden(*words):
                return _HIDDEN
            case ["unloaded", _, name]:
                raise Misled(name)
            case ["exec", _, _, _, name, *_] if os.path.dirname(name) == f"{RUN_PATH}/{NO_MODULES}":
                raise CannotShow(f"a script called `{os.path.basename(name)}`, {MODULES_REMEDY}.")
            case ["exec", _, real, _, name, _, _, _, preload] if stand_in := self._stand_in_for(name, real, preload):
                return _words_of(stand_in)
            case ["exec", key, real, path, name, argv0, cwd, library_path, preload]:
                start = await self._start(real, path, name, argv0, Caller(cwd, library_path, preload, _rank_of(pid)))
                if key and start.is_lasting and self._may_keep("exec"):
                    draft = self._context.run_dir / _ANSWERS / "draft"
                    draft.write_bytes(os.fsencode(_words_of(start) + "\0"))
                    draft.rename(self._context.run_dir / _ANSWERS / key)
                return _words_of(start)
            case [real, name, argv0, library_path] if self._first:
                return _words_of(self._first.start(real, name, argv0, library_path))
        return _AS_IT_IS

    def _stand_in_for(self, name: str, real: str, preload: str) -> Start | None:
        is_new = self._context.launch.level >= Since.LAUNCHED_STEPS
        return stand_in_for(name, real, preload, self._job_root) if is_new else None

    async def _find_data(self, view: View, path: str, use: Use, *, own: bool) -> Found:
        found = await view.find_data(path, use, own=own)
        if Use.READ in use:
            await self._sites_files.check_read(found, own=own)
        return found

    async def _find_for_raw_call(self, path: bytes, follows: bool, reads: bool, own: bool) -> bytes:
        """Returns the real path. Raises OSError with an error for the call."""
        assert self._view
        shown = self._view.shown(os.fsdecode(path))  # a relative path may start in the copy of a brought folder
        if broadcast := await self._broadcast_to(shown):
            return os.fsencode(broadcast)
        use = (Use.FOLLOW if follows else Use.KEEP_LINK) | (Use.READ if reads else Use.FOLLOW)
        try:
            real = (await self._find_data(self._view, shown, use, own=own)).real
            if self._recorder and (os.path.isdir(real) or os.path.islink(real)):  # the call may be `stat`
                await self._recorder.note_date(os.path.realpath(real) if follows else real)
            return os.fsencode(real)
        except CannotShow as error:
            self._context.fail(str(error))
            return await asyncio.Future[bytes]()  # as in `_answer`, the process waits until it is killed

    async def _start_for_raw_call(self, words: Sequence[bytes], thread: int) -> bytes:
        assert self._view
        real, path, *rest = map(os.fsdecode, words)
        try:
            return os.fsencode(await self._decide(["exec", "", real, self._view.stable(path), *rest], thread))
        except CannotShow as error:
            self._context.fail(str(error))
            return await asyncio.Future[bytes]()

    async def _broadcast_to(self, path: str) -> str | None:
        return await broadcast_to(path, self._job_root, self._job) if self._broadcasts and self._job else None

    async def _find(self, view: View, key: str, path: str, use: Use, *, own: bool) -> str:
        if real := await self._broadcast_to(path):
            return view.stable(real)
        try:
            found = await self._find_data(view, path, use, own=own)
        except NotBrought:  # a process says when it lists what it has opened, which `tar -C` never does
            reports_listings = self._context.launch.level >= Since.REPORTED_LISTINGS
            if not reports_listings or not (stand_in := await view.unlisted(path, use, own=own)):
                raise
            found = stand_in
        answer = view.stable(found.real) + "/" * path.endswith(("/", "/."))
        if found.where == "site" and found.real == path:
            answer = _AS_IT_IS
        elif found.where == "bundle" and found.shown == path:
            answer = _IN_COPIES
        if found.where != "job" and not (self._broadcasts and path.startswith("/tmp/")):
            self._keep_answer(key, answer)
        return answer

    def _keep_answer(self, key: str, answer: str) -> None:
        if self._may_keep("path"):
            with contextlib.suppress(OSError):  # another process asked too, or the answer is too long for a link
                (self._context.run_dir / _ANSWERS / key).symlink_to(answer)
                self._followers.on_kept(key)

    def _may_keep(self, kind: str) -> bool:
        self._kept[kind] += 1
        return self._kept[kind] <= _MOST_KEPT[kind]


def _rank_of(pid: int | None) -> int | None:
    with contextlib.suppress(OSError):  # the process may have been killed
        return rank_of(pid) if pid else None
    return None


def _on_any_node(directory: str) -> str:
    """A restored process repeats its questions with the directory that it had on an earlier node."""
    if found := _IN_A_BUNDLE.match(directory):
        return BUNDLE_PATH + directory[found.end() :]
    return JOB_PATH + directory[found.end() :] if (found := _IN_A_JOB.match(directory)) else directory


def _words_of(start: Start) -> str:
    return "\0".join([*(f"{key}={value}" for key, value in start.env.items()), "", start.file, *start.words])


async def _as_called(view: View, executable: Path, argv0: str, cwd: Path, env: Mapping[str, str]) -> str | None:
    """The path by which the command names a program from the bundle. A script sees it as `$0`, and it may be a link."""
    real = os.path.realpath(executable)
    if view.shown(real) == real or executable.is_relative_to(cwd):
        return None
    folders = [""] if "/" in argv0 else env.get("PATH", "").split(":")
    for path in (os.path.join(folder, argv0) for folder in folders):
        with contextlib.suppress(CannotShow, OSError):
            if (await view.find(os.path.join(view.shown(os.path.realpath(cwd)), path))).shown == view.shown(real):
                return path
    return None
