"""Requests to a lab, over Unix sockets that only its owner can reach: one line of JSON each way, then the end."""

from towline.protocol.base import Message, PilotId, Record
from towline.protocol.providers import Listed, PilotRequest

MAX_LINE_BYTES = 16 << 20
SITE_FILES_VARIABLE = "TOWLINE_LAB_SITE_FILES"  # for a store server: a descriptor of the directory that stands for "/"


class SubmitToQueue(Message):
    request: PilotRequest


class ListQueue(Message):
    pass


class CancelInQueue(Message):
    pilot: PilotId


QueueRequest = SubmitToQueue | ListQueue | CancelInQueue


class QueueReply(Record):
    pilots: list[Listed] = []
    error: str | None = None
    refused: bool = False
