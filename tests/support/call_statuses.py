"""The fields of the status of a job that a script has submitted."""

from towline.protocol.call_status import CallStatus
from towline.protocol.queue_calls import caller_of
from towline.protocol.queue_job import ChainPlace


def called_as(alias, **place):
    """`place` has fields of `ChainPlace`. By default the job is a side job of its chain's first."""
    call = None
    if alias:
        first = place.pop("first", caller_of(alias))
        place = ChainPlace(**{"first": first, "within": first, "number": 2, **place})
        call = CallStatus(follows=None, command="", output="", error="", place=place, submitter=caller_of(alias))
    return {"alias": alias, "call": call}
