"""Uploads to the first site whose store takes the data. If all are too full, it has room made, and tries once more."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from towline.client.session import Session
from towline.protocol.api import BeginUpload, UploadPlan
from towline.protocol.base import Digest, Refusal
from towline.protocol.store import Hold
from towline.store.api import Data, StoreError
from towline.store.null_writer import NullWriter
from towline.store.writer import SiteWriter

T = TypeVar("T")
Store = Callable[[SiteWriter | NullWriter], Awaitable[T]]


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
    session.store.follow_coordinator(plan.stores)
    errors: dict[str, StoreError] = {}
    for is_last in (False, True):
        for site in await session.store.answering_first(plan.sites):
            copy_to = list(dict.fromkeys([site, *plan.sites]))  # so that the second copy is made during the upload
            try:
                return site, await store(session.store.writer(site, Hold.of_upload(plan.hold), copy_to))
            except StoreError as error:
                errors[site] = error
        full = [site for site, error in errors.items() if error.code == "full" and plan.stored_bytes.get(site)]
        if is_last or not await _have_room_made(session, plan, store, full):
            break
    raise Refusal(f"no site's store took {what} ({'; '.join(f'{site}: {error}' for site, error in errors.items())})")


async def _have_room_made(session: Session, plan: UploadPlan, store: Store[T], sites: list[str]) -> bool:
    """Returns False at once if the upload would not fit even in empty stores."""
    deployment = session.network.home.deployment
    if len(sites) < deployment.copies:
        return False
    await store(scales := _Scales())
    lacking_bytes = {site: max(1, sum(scales.sizes.values()) - plan.free_bytes[site]) for site in sites}
    lacking_bytes = {site: size for site, size in lacking_bytes.items() if size <= plan.stored_bytes[site]}
    if len(lacking_bytes) < deployment.copies:
        return False
    request = BeginUpload(key=plan.key, lacking_bytes=lacking_bytes)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(deployment.timing.patience_s + deployment.timing.stuck_submission_s):
            while (await session.leader.call(request, UploadPlan)).is_making_room:
                await asyncio.sleep(deployment.timing.copy_retry_s)
    return True
