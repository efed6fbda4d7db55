"""The Python interface to a deployment. The command line is built on it."""

from towline.client.client import Client
from towline.client.job import Command, Job
from towline.client.output import Line, Restart
from towline.client.putting import Placed
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobStatus

__all__ = ["Client", "Command", "Job", "JobStatus", "Line", "Placed", "Refusal", "Restart"]
