"""How a script with a queue's directives is started: by native/launcher/script.c, which opens its files."""

import os
from collections.abc import Mapping
from pathlib import Path

from towline.batch.shells import SCRIPT_FILE
from towline.batch.variables import file_name, user_of
from towline.host.native import NATIVE_DIR
from towline.pilot.run_directory import RunPath
from towline.protocol.base import JobId
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_job import QueueJob

STARTER = NATIVE_DIR / "towline-script"


def starter_argv(spec: JobSpec, job: JobId, env: Mapping[str, str]) -> list[str]:
    """`job` is its `known_id`."""
    queue, program = spec.queue, spec.programs[0]
    assert queue
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_TRUNC * (not queue.appends)
    patterns = (queue.input, queue.output, queue.error, *(queue.names_in_folders or ("", "")))
    files = (file_name(each, spec, queue, job, user_of(env)) for each in patterns)
    path = os.path.join(spec.input_path, program.executable) if program.source == "input" else program.argv[0]
    command = [path, *program.argv[1:]]
    if queue.copy:
        command[: queue.copy.replaced_words] = queue.copy.command
    umask = "" if queue.umask is None else str(queue.umask)
    return [STARTER.name, queue.directory, umask, str(flags), *files, *command]


def place_script(queue: QueueJob, bundle: Path | None, run_dir: RunPath) -> None:
    """A job that an earlier release's client has submitted has no copy, and runs its script where that lies."""
    if text := (bundle / queue.copy.file).read_bytes() if queue.copy and bundle else queue.script:
        (run_dir / SCRIPT_FILE).touch(0o755)  # a script may start its steps as `srun $0`
        (run_dir / SCRIPT_FILE).write_bytes(text)
