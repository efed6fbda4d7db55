"""The check for models that exit with status 0 after a fatal error."""

import asyncio
import glob
import mmap
from pathlib import Path

from towline.pilot.gang import Gang
from towline.protocol.gang import Failure, Search
from towline.protocol.jobs import SuccessCheck


def _holds(path: Path, text: str) -> bool:
    if not path.stat().st_size:
        return False
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
        return content.find(text.encode()) >= 0


async def check_success(check: SuccessCheck, nodes: Gang) -> Failure | None:
    if check.file is None:
        if any(await nodes.ask_all(Search(text=check.text), bool)):
            return None
        return Failure(text=f"every rank exited with status 0, but {check.text!r} is not in the job's stdout")
    files = nodes.own.files
    work = files.cwd
    paths = [work / name for name in sorted(glob.glob(check.file, root_dir=work, recursive=True))]
    for path in filter(Path.is_file, paths):
        await files.materialize(path)
        if await asyncio.to_thread(_holds, path, check.text):
            return None
    problem = f"{check.text!r} is not in {check.file}" if paths else f"no file matches {check.file}"
    return Failure(text=f"every rank exited with status 0, but {problem}")
