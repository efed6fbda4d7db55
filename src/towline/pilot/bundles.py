"""The programs and libraries that travel with a job."""

import asyncio
import tempfile
from pathlib import Path

from towline.pilot.directories import remove_tree
from towline.protocol.base import Digest
from towline.store.api import Reader
from towline.store.tree import get_tree
from towline.store.tree_out import write_tree


async def unpack_bundle(bundle: Digest, reader: Reader, cache_dir: Path) -> Path:
    """Once for each node, since the members of an ensemble share their bundle."""
    path = cache_dir / f"bundle-{bundle[:16]}"
    if not path.exists():
        draft = Path(tempfile.mkdtemp(prefix="draft-", dir=cache_dir))
        try:
            await write_tree(reader, await get_tree(reader, bundle), draft)
            if not path.exists():
                draft.rename(path)
        finally:
            await asyncio.to_thread(remove_tree, draft)
    return path
