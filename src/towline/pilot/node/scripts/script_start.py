"""How a script with a queue's directives is started: by native/launcher/script.c, which opens its files."""

import os
from collections.abc import Mapping
from pathlib import Path

from towline.batch.variables import file_name, user_of
from towline.host.native import NATIVE_DIR
from towline.pilot.run_directory import RunPath
from towline.protocol.base import JobId
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_job import QueueJob
from towline.protocol.software import RUN_PATH, SCRIPT_FILE, SPARE_SCRIPT
from towline.shell.shells import command_for

STARTER = NATIVE_DIR / "towline-script"


def starter_argv(spec: JobSpec, job: JobId, env: Mapping[str, str]) -> list[str]:
    """`job` is its `known_id`."""
    queue, program = spec.queue, spec.programs[0]
    assert queue
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_TRUNC * (not queue.appends)
    patterns = (queue.input, queue.output, queue.error, *(queue.names_in_folders or ("", "")))
    files = (file_name(each, spec, queue, job, user_of(env)) for each in patterns)
    path = os.path.join(spec.input_path, program.executable) if program.source == "input" else program.argv[0]
    command, own_path = [path, *program.argv[1:]], queue.command if queue.script else ""
    if copy := queue.copy:  # the file may be gone, or name another interpreter by now
        own_path = command[copy.replaced_words - 1]
        command[: copy.replaced_words] = command_for(copy.interpreter, own_path, queue.modules_home)
    umask = "" if queue.umask is None else str(queue.umask)
    return [STARTER.name, queue.directory, umask, str(flags), own_path, f"{RUN_PATH}/{SPARE_SCRIPT}", *files, *command]


def script_arguments(spec: JobSpec) -> list[str]:
    """Empty if the job does not show where they begin."""
    argv, own = spec.programs[0].argv, f"{RUN_PATH}/{SCRIPT_FILE}"
    if spec.queue and spec.queue.copy:
        return argv[spec.queue.copy.replaced_words :]
    return argv[argv.index(own) + 1 :] if own in argv else []


def place_script(queue: QueueJob, bundle: Path | None, run_dir: RunPath) -> None:
    """A job that an earlier release's client has submitted has no copy, and runs its script where that lies."""
    if text := (bundle / queue.copy.file).read_bytes() if queue.copy and bundle else queue.script:
        (run_dir / os.path.dirname(SPARE_SCRIPT)).mkdir(exist_ok=True)
        for name in (SCRIPT_FILE, SPARE_SCRIPT):
            (run_dir / name).touch(0o755)  # a script may start its steps as `srun $0`
            (run_dir / name).write_bytes(text)
