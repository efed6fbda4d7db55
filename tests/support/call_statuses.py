"""The fields of the status of a job that a script has submitted."""

from towline.protocol.call_status import CallStatus
from towline.protocol.queue_calls import caller_of


def called_as(alias):
    call = CallStatus(follows=None, command="", output="", error="", submitter=caller_of(alias)) if alias else None
    return {"alias": alias, "call": call}
