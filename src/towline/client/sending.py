"""Uploads to the first site whose store takes the data."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from towline.client.session import Session
from towline.protocol.api import UploadPlan
from towline.protocol.base import Refusal
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.writer import SiteWriter

T = TypeVar("T")


async def upload_to_any_site(
    session: Session, plan: UploadPlan, store: Callable[[SiteWriter], Awaitable[T]], what: str
) -> tuple[str, T]:
    """Returns the site, and what `store` gave there."""
    session.store.follow_coordinator(plan.stores)
    problems = []
    for site in await session.store.answering_first(plan.sites):
        copy_to = list(dict.fromkeys([site, *plan.sites]))  # so that the second copy is made during the upload
        try:
            return site, await store(session.store.writer(site, Hold.of_upload(plan.hold), copy_to))
        except StoreError as error:
            problems.append(f"{site}: {error}")
    raise Refusal(f"no site's store took {what} ({'; '.join(problems)})")
