"""The proxy's end of the program that stands in for a queue's commands (native/launcher/queue_command.c).

The stand-in sends its directory, and is told at once which command to become, with no cut in between. So a cut holds
all of a call or none of it. A call that cannot be honoured fails the job, since the script would go on without it.
"""

import asyncio
import contextlib
import os
import re
import signal
import socket
import struct
import time
from collections.abc import Callable, Mapping, Sequence

import msgspec

from towline.batch.dates import DATE_FIELDS, LOCAL_TIME_FORMAT, date_text, read_local_time
from towline.batch.next_jobs import NEVER_STARTS, OWN_SCRIPT, Caller, next_job, operands_of, wrapped
from towline.batch.reports import REPORTS, read_options, row_of, steps_row
from towline.batch.request import CannotTake
from towline.batch.slurm import signal_number
from towline.batch.variables import known_id, user_of
from towline.batch.whole_nodes import whole_nodes_of
from towline.host.native import NATIVE_DIR
from towline.host.tasks import Tasks
from towline.pilot.contracts import NodeContext
from towline.pilot.fabric.other_mpis import NEEDED_VARIABLES
from towline.pilot.image.limits import read_limits
from towline.pilot.node.environment import IN_SCRATCH
from towline.pilot.process import procfs
from towline.protocol.base import Refusal
from towline.protocol.levels import Since
from towline.protocol.queue_calls import (
    MOST_CALLS,
    MOST_CALLS_BYTES,
    ScriptState,
    SubmitCall,
    Withdrawal,
    alias_of,
    pack,
    submissions_in,
)
from towline.protocol.queue_commands import BROADCAST, SUBMITTERS
from towline.protocol.queue_ids import QueueId, parse_id
from towline.protocol.queue_job import EarlySignal
from towline.protocol.settings import Submitter
from towline.protocol.sizes import check_followed, check_size
from towline.protocol.software import RUN_PATH

_ANSWER_BYTES = 1 << 17
_SCRIPT_BYTES = 130_000  # it comes back as one argument, and Linux allows 128 KiB
_WITH_SCRIPT = "--towline-script"
_READ_SCRIPT = (
    f't=$(head -c {_SCRIPT_BYTES + 1} -- "$1" && echo .) && shift && exec "$0" {_WITH_SCRIPT} "${{t%.}}" "$@"'
)
_READ_OWN_SCRIPT = f'export {OWN_SCRIPT}="$(head -c {_SCRIPT_BYTES} -- "$1" 2>/dev/null)"; shift; exec "$0" "$@"'
_WITH_TIMES = "--towline-times"
_READ_TIMES = (
    f't=$(for at in $1; do command -p date -d "@$at" "+{LOCAL_TIME_FORMAT}"; done); shift;'
    f' exec "$0" {_WITH_TIMES} "$t" "$@"'
)
_MOST_POLLS = 5
_QUOTED_CHARS = 500  # of a call, in the reason for a failure
_CANCELLED = {"JobState": "CANCELLED", "StateCompact": "CA"}
_ONLY_ITS_OWN = (
    "a job can signal only itself and its steps, and cancel only those steps and the jobs that it has submitted, by"
    " their ids"
)
# Towline or the shell gives each job these anew.
_NOT_PASSED_ON = re.compile(
    r"TOWLINE_\w+|SLURM_JOB_(START|END)_TIME|GLIBC_TUNABLES|OPENSSL_ia32cap|(OLD)?PWD|SHLVL|_|HOSTNAME|"
)


class QueueDesk:
    def __init__(self, context: NodeContext) -> None:
        self._context, self._spec = context, context.launch.spec
        self.state = ScriptState(id=known_id(self._spec, context.launch.incarnation.job, context.launch.level))
        self.submitter = Submitter()

    def open(
        self, tasks: Tasks, submitter: Submitter, first_variables: Callable[[int], Mapping[str, str] | None]
    ) -> None:
        """`first_variables` takes a pid. It gives those that its script began with, or None if it is a rank's."""
        self.submitter = submitter
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        with (self._context.run_dir / "queue.sock").address() as path:
            listener.bind(path)
        listener.listen(socket.SOMAXCONN)

        async def accept() -> None:
            while True:
                caller, _ = await asyncio.get_running_loop().sock_accept(listener)
                tasks.start(self._serve(caller, first_variables))

        tasks.start(accept()).add_done_callback(lambda _: listener.close())

    def frozen(self) -> ScriptState:
        state = self.state
        return msgspec.structs.replace(state, signals=[*state.signals], calls=[*state.calls], steps={**state.steps})

    async def _serve(self, caller: socket.socket, first_variables: Callable[[int], Mapping[str, str] | None]) -> None:
        loop = asyncio.get_running_loop()
        with caller, contextlib.suppress(ConnectionError, FileNotFoundError, ProcessLookupError):  # it has been killed
            directory = os.fsdecode(await loop.sock_recv(caller, _ANSWER_BYTES))
            pid = struct.unpack("3i", caller.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
            argv, entries = (os.fsdecode(procfs.read(pid, name)).split("\0")[:-1] for name in ("cmdline", "environ"))
            env = {name: value for name, _, value in (each.partition("=") for each in entries)}
            if not (directory and argv):
                return
            first = first_variables(pid)
            try:
                described = Caller(
                    self._spec,
                    self.state.id,
                    directory,
                    env,
                    _changes(first or env, env),
                    self.submitter,
                    int(procfs.table(pid, "status")[b"Umask"], 8),
                    read_limits(pid)[0],
                    self._context.launch.level,
                    whole_nodes_of(self._context.home.deployment, self._spec.sites),
                )
                command = self._answer(argv[0], argv[1:], described, is_rank=first is None)
                if len(answer := os.fsencode("\0".join([*command, ""]))) > _ANSWER_BYTES:
                    raise Refusal(f"its answer would exceed {_ANSWER_BYTES >> 10} KiB")
                caller.send(answer)
            except (Refusal, UnicodeError) as problem:
                words = " ".join([argv[0], *argv[3 if argv[1:2] in ([_WITH_SCRIPT], [_WITH_TIMES]) else 1 :]])
                words = words[:_QUOTED_CHARS] + " ..." * (len(words) > _QUOTED_CHARS)
                self._context.fail(f"a script called `{os.fsencode(words).decode(errors='replace')}`, but {problem}")
                await loop.sock_recv(caller, 1)  # with no answer it cannot go on, and no cut can hold it

    def _answer(self, name: str, words: list[str], caller: Caller, *, is_rank: bool) -> list[str]:
        if words in (["--version"], ["-V"]) and name != "qsub":
            return _printing(f"{name} (Towline's stand-in)\n")
        if name in REPORTS:
            return self._report(name, words, caller.env)
        if name == "sbcast":
            return _broadcast(words, self._spec.input_path)
        if is_rank:
            raise Refusal("a rank cannot do that. Submit the script with --batch, so that it runs once")
        return self._submit(name, words, caller) if name in SUBMITTERS else self._cancel(name, words)

    def _report(self, name: str, words: Sequence[str], env: Mapping[str, str]) -> list[str]:
        """Only the job's own processes see its time zone. So if the answer has a date, the caller asks `date` first."""
        times, words = (words[1], words[2:]) if words[:1] == [_WITH_TIMES] and words[1:] else (None, words)
        state, user = self.state, user_of(env)
        rows = [row_of(self._spec, state.id, user, state.ran_s, time.time())]
        rows[0]["DerivedExitCode"] = f"{state.worst_status}:0"
        submitted, withdrawn = submissions_in(state.calls)
        for index, call in submitted.items():
            rows.append(row_of(call.spec, call.alias, user, None, 0.0) | (_CANCELLED if index in withdrawn else {}))
        if name == "squeue":  # which leaves out ended jobs, unless a later option asks for them
            words = ["--states=PENDING,RUNNING", *words]
        instants = {field: rows[0][field] for field in DATE_FIELDS if rows[0][field].isdecimal()}
        if times is not None:
            rows[0] |= _dates(list(instants), times, env)
        if name == "sacct":
            rows[1:1] = [steps_row(rows[0], number, step, state.ran_s) for number, step in sorted(state.steps.items())]
        text, shown = REPORTS[name](words, env, rows)
        if times is None and text != REPORTS[name](words, env, [rows[0] | dict.fromkeys(instants, ""), *rows[1:]])[0]:
            asked = " ".join([str(int(time.time())), *instants.values()])
            return ["/bin/sh", "-c", _READ_TIMES, f"{RUN_PATH}/launchers/{name}", asked, *words]
        state.polls += any(row is not rows[0] and "Step" not in row for row in shown)
        if state.polls > _MOST_POLLS:
            raise Refusal(f"it keeps asking about a job that it has submitted, and {NEVER_STARTS}")
        return _printing(text)

    def _submit(self, name: str, words: list[str], caller: Caller) -> list[str]:
        """The script is read by the job's own processes, which alone see its files."""
        queue, state = SUBMITTERS[name], self.state
        has_odd_names = not all(map(str.isidentifier, caller.env))  # as exported functions have
        shell = ["/bin/bash", "-p"] if has_odd_names else ["/bin/sh"]  # dash drops them, and -p leaves them unread
        if (own := self._spec.queue) and caller.needs_own_script and OWN_SCRIPT not in caller.env:
            return _with_arguments([*shell, "-c", _READ_OWN_SCRIPT, f"{RUN_PATH}/launchers/{name}", own.command], words)
        text, words = (words[1], words[2:]) if words[:1] == [_WITH_SCRIPT] and words[1:] else (None, words)
        options, operands = operands_of(queue, words)
        if text is None and (text := wrapped(options, operands, words)) is None:
            reader = [*shell, "-c", _READ_SCRIPT, f"{RUN_PATH}/launchers/{name}", *(operands or "-")[:1]]
            return _with_arguments(reader, words)
        if len(os.fsencode(text)) > _SCRIPT_BYTES:
            raise Refusal(f"a job can submit a script of at most {_SCRIPT_BYTES:,} bytes. Let a short one call it")
        alias = alias_of(self._context.launch.incarnation.job, len(state.calls))
        call, size_bytes = next_job(queue, words, text, caller, alias), state.submitted_bytes
        for _ in range(len(call.members) or 1):
            size_bytes = check_size(call.spec, size_bytes)
        self._check_followed(call)
        self._record(call)
        state.submitted_bytes = size_bytes
        is_bare = queue == "pbs" or "parsable" in options.switches
        return _printing("" if "quiet" in options.switches else f"{'Submitted batch job ' * (not is_bare)}{alias}\n")

    def _check_followed(self, call: SubmitCall) -> None:
        """The coordinator would fail every member, but only after the script had gone on."""
        launch, words = self._context.launch, call.spec.queue.follows if call.spec.queue else {}
        if call.members and len(words) > 1 and launch.level >= Since.COUNTED_DEPENDENCIES:
            arrays = {each.alias: each.members for each in submissions_in(self.state.calls)[0].values()}
            count = sum(id.has(member) for id in map(parse_id, words) for member in arrays.get(id.job, ()))
            check_followed(len(call.members), count, len(str(int(launch.incarnation.job) + count)))

    def _record(self, call: SubmitCall | Withdrawal) -> None:
        state = self.state
        calls = [*state.calls, pack(call, state.calls)]
        if len(calls) > MOST_CALLS or sum(map(len, calls)) > MOST_CALLS_BYTES:
            raise Refusal(f"the job has submitted as much as one may, in {len(state.calls)} calls. Submit an array")
        state.calls, state.polls = calls, 0

    def _withdraw(self, ids: Sequence[QueueId]) -> None:
        submitted, withdrawn = submissions_in(self.state.calls)
        indices = {call.alias: index for index, call in submitted.items()}
        if not all(each.job in indices and not each.step for each in ids):
            raise Refusal(_ONLY_ITS_OWN)
        for each in ids:
            index = indices[each.job]
            members = list(filter(each.has, submitted[index].members)) if each.members else []
            if index not in withdrawn and (members or not each.members):
                self._record(Withdrawal(index, members))

    def _is_own(self, id: QueueId) -> bool:
        """Whether it names this job, and no other."""
        queue, member = self._spec.queue, self._spec.member
        as_member = queue and member is not None and QueueId(queue.array_id, (range(member, member + 1),))
        return id.step in ("", "batch") and id._replace(step="") in (QueueId(self.state.id), as_member)

    def _cancel(self, name: str, words: Sequence[str]) -> list[str]:
        options, jobs = read_options(words, "-s --signal", "-b --batch,-f --full,-Q --quiet,-v --verbose")
        ids = list(map(parse_id, jobs))
        try:
            number = signal_number(options["--signal"]) if "--signal" in options else signal.SIGKILL.value
        except CannotTake as error:
            raise Refusal(f"it {error}") from None
        steps = [id for id in ids if re.fullmatch("[0-9]{1,9}", id.step) and self._is_own(id._replace(step=""))]
        if steps and name == "scancel":
            for id in steps:
                self.state.signal_step(int(id.step), number)
            if not (ids := [id for id in ids if id not in steps]):
                return _printing("")
        if ids and name == "scancel" and "--signal" not in options and not any(map(self._is_own, ids)):
            self._withdraw(ids)
            return _printing("")
        if len(ids) != 1 or not self._is_own(ids[0]):
            raise Refusal(_ONLY_ITS_OWN)
        if "--signal" not in options:
            raise Refusal("that ends the job. To let it complete, end the script with `exit 0`")
        is_full, is_batch = "--full" in options, "--batch" in options or name == "qsig" or ids[0].step == "batch"
        for to_script in (True, False) if is_full else (is_batch,):
            self.state.signals.append(EarlySignal(number=number, ahead_s=0, to_script=to_script))
        return _printing("")


def _with_arguments(command: list[str], words: list[str]) -> list[str]:
    """An empty first word has the stand-in add its own. One that was restored from an earlier release cannot."""
    fits = len(os.fsencode("\0".join([*command, *words]))) < _ANSWER_BYTES
    return [*command, *words] if fits else ["", *command]


def _printing(text: str) -> list[str]:
    return ["/bin/sh", "-c", 'printf %s "$0"', text]


def _dates(fields: Sequence[str], times: str, env: Mapping[str, str]) -> dict[str, str]:
    """`times` has a line from `date` for the present, and then one for each field."""
    try:
        now, *others = map(read_local_time, times.splitlines())
        return {field: date_text(at, now, env) for field, at in zip(fields, others, strict=True)}
    except ValueError:
        raise Refusal("the command `date` did not give the local time, which the answer needs") from None


def _broadcast(words: Sequence[str], directory: str) -> list[str]:
    """All nodes share the job's files, so one copy will do. pilot/software/broadcasts.py shows it below /tmp."""
    plain = [word for word in words if not word.startswith(("--compress", "--send-libs", "-C"))]
    options, files = read_options(
        plain, "-F --fanout,-j --jobid,-s --size,-t --timeout,--exclude", "-f --force,-p --preserve,-v --verbose"
    )
    if len(files) != 2:
        raise Refusal("it needs a source and a destination")
    kept = '[ ! -f "$2" ] || { echo "sbcast: error: $3: File exists" >&2; exit 1; }; ' * ("--force" not in options)
    copy = f'{kept}mkdir -p "$(dirname -- "$2.")" && exec cp -f{"p" * ("--preserve" in options)} -- "$1" "$2"'
    place = 'case $2 in "$TOWLINE_SCRATCH"/*|"$0"/*) ;; '
    place += f'/tmp/*) set -- "$1" "$TOWLINE_SCRATCH/{BROADCAST}$2" "$2";; esac; '
    return ["/bin/sh", "-c", place + copy, directory, *files, files[1]]


def _changes(first: Mapping[str, str], now: Mapping[str, str]) -> dict[str, str | None]:
    def own_part(env: Mapping[str, str], name: str) -> str | None:
        ours = (RUN_PATH, "/dev/fd/", f"{NATIVE_DIR}/")
        scratch = filter(None, [env.get("TOWLINE_SCRATCH")] if name in IN_SCRATCH else [])
        prefixes, entries = (*ours, *scratch), env[name].split(":") if name in env else []
        kept = [each for each in entries if not each.startswith(prefixes)]
        return ":".join(kept) if kept else None

    names = (name for name in {*first, *now} if name not in NEEDED_VARIABLES and not _NOT_PASSED_ON.fullmatch(name))
    return {name: value for name in names if (value := own_part(now, name)) != own_part(first, name)}
