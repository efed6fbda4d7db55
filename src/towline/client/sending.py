"""Uploads to the first site whose store takes the data. If all are too full, it has room made, and tries once more."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, TypeVar

from towline.client.session import Session
from towline.protocol.api import BeginUpload, UploadPlan
from towline.protocol.base import Digest, Refusal
from towline.protocol.store import Hold
from towline.store.api import Data, StoreError
from towline.store.null_writer import NullWriter
from towline.store.writer import SiteWriter

T = TypeVar("T")
Store = Callable[[SiteWriter | NullWriter], Awaitable[T]]


class Weight(NamedTuple):
    size_bytes: int
    chunks: dict[Digest, int]  # the sizes of those that are known


Weigh = Callable[[], Awaitable[Weight]]


class _Scales(NullWriter):
    def __init__(self) -> None:
        self.sizes: dict[Digest, int] = {}

    async def put(self, data: Data) -> Digest:
        self.sizes[digest := await super().put(data)] = memoryview(data).nbytes
        return digest

    async def claim_anywhere(self, digests: Sequence[Digest]) -> set[Digest]:
        return set()


async def upload_to_any_site(session: Session, plan: UploadPlan, store: Store[T], what: str) -> tuple[str, T]:
    """Returns the site, and what `store` gave there."""

    async def write(site: str, copy_to: list[str]) -> T:
        return await store(session.store.writer(site, Hold.of_upload(plan.hold), copy_to))

    async def weigh() -> Weight:
        await store(scales := _Scales())
        return Weight(sum(scales.sizes.values()), scales.sizes)

    try:
        return await write_at_any_site(session, plan, plan.sites, write, weigh)
    except StoreError as error:
        raise Refusal(f"no site's store took {what} ({error})") from None


async def write_at_any_site(
    session: Session, plan: UploadPlan, sites: list[str], write: Callable[[str, list[str]], Awaitable[T]], weigh: Weigh
) -> tuple[str, T]:
    """`write` gets a site, and those that its data is to be copied to. Raises StoreError."""
    session.store.follow_coordinator(plan.stores)
    errors: dict[str, StoreError] = {}
    for is_last in (False, True):
        for site in await session.store.answering_first(sites):
            copy_to = list(dict.fromkeys([site, *plan.sites]))  # so that the second copy is made during the upload
            try:
                return site, await write(site, copy_to)
            except StoreError as error:
                errors[site] = error
        full = [site for site, error in errors.items() if error.code == "full"]
        if is_last or not await _have_room_made(session, plan, weigh, list(filter(plan.stored_bytes.get, full))):
            break
    raise StoreError("; ".join(f"{site}: {error}" for site, error in errors.items()), "full" if full else "unreachable")


async def _have_room_made(session: Session, plan: UploadPlan, weigh: Weigh, sites: list[str]) -> bool:
    """Returns False at once if the upload would not fit even in empty stores."""
    deployment = session.network.home.deployment
    if len(sites) < deployment.copies:
        return False
    weight = await weigh()
    lacking_bytes = {site: max(1, weight.size_bytes - plan.free_bytes[site]) for site in sites}
    lacking_bytes = {site: size for site, size in lacking_bytes.items() if size <= plan.stored_bytes[site]}
    if len(lacking_bytes) < deployment.copies:
        return False
    for site in lacking_bytes:  # what it shares with other jobs takes no room
        with contextlib.suppress(StoreError):  # a full disk may not even record the claim
            held = await session.store.writer(site, Hold.of_upload(plan.hold)).claim_anywhere(list(weight.chunks))
            unsent_bytes = weight.size_bytes - sum(weight.chunks[digest] for digest in held)
            lacking_bytes[site] = max(1, min(lacking_bytes[site], unsent_bytes))
    request = BeginUpload(key=plan.key, lacking_bytes=lacking_bytes)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(deployment.timing.patience_s + deployment.timing.stuck_submission_s):
            while (await session.leader.call(request, UploadPlan)).is_making_room:
                await asyncio.sleep(deployment.timing.copy_retry_s)
    return True
