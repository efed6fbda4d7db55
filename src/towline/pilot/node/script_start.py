"""How a script with a queue's directives is started: by native/launcher/script.c, which opens its files."""

import os
from collections.abc import Mapping

from towline.batch.variables import file_name, known_id, user_of
from towline.host.native import NATIVE_DIR
from towline.protocol.base import JobId
from towline.protocol.jobs import JobSpec

STARTER = NATIVE_DIR / "towline-script"


def starter_argv(spec: JobSpec, job: JobId, env: Mapping[str, str]) -> list[str]:
    queue, program, job = spec.queue, spec.programs[0], known_id(spec, job)
    assert queue
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_TRUNC * (not queue.appends)
    files = (file_name(each, spec, queue, job, user_of(env)) for each in (queue.input, queue.output, queue.error))
    path = os.path.join(spec.input_path, program.executable) if program.source == "input" else program.argv[0]
    umask = "" if queue.umask is None else str(queue.umask)
    return [STARTER.name, queue.directory, umask, str(flags), *files, path, *program.argv[1:]]
