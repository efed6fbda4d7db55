"""Answers a process that looks for a file which may not be on this node's disk yet."""

from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.requests.requests import Request


async def lay_out_for(replica: Replica, request: Request) -> int:
    """The request names a directory and a path from there, or only a directory, or nothing for all files."""
    if request.real_path:
        await replica.deferred.bring_name(request.file_id, request.real_path.partition(b"/")[0])
    elif request.file_id:
        await replica.deferred.bring_directory(request.file_id)
    else:
        await replica.deferred.bring_all()
    return int(replica.file_table.header.epoch)
