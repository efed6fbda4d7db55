"""Towline's job runner for Cylc 8, written by `towline stand-ins` beside the commands that it calls.

It runs in Cylc's Python, which need not have Towline. A task's directives are Slurm's.
"""

import importlib
import os
import shlex
import sys
from typing import Any

_SLURM: Any = importlib.import_module("cylc.flow.job_runner_handlers.slurm").JOB_RUNNER_HANDLER
_FOLDER = os.path.dirname(os.path.realpath(__file__))
_IN_A_TEMPLATE = shlex.quote(_FOLDER).replace("%", "%%")


class TowlineHandler:
    SUBMIT_CMD_TMPL = f"{_IN_A_TEMPLATE}/sbatch '%(job)s'"
    SUBMIT_CMD_ENV = {"TOWLINE_CYLC_PYTHON": sys.executable}  # tasks call `cylc`, so it goes with them
    KILL_CMD_TMPL = f"{_IN_A_TEMPLATE}/scancel '%(job_id)s'"
    # Cylc looks for this in the errors of a poll that has failed. So no such poll makes it take a job for gone.
    POLL_CANT_CONNECT_ERR = ""

    def get_poll_many_cmd(self, job_ids: "list[str]") -> "list[str]":
        return [f"{_FOLDER}/squeue", "-h", "-j", ",".join(job_ids)]

    def __getattr__(self, name: str) -> Any:
        return getattr(_SLURM, name)


JOB_RUNNER_HANDLER = TowlineHandler()
