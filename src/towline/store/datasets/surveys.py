"""Asks a site what it has of a dataset, and has it store some of that."""

import asyncio
import secrets
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from towline.host.tasks import for_each
from towline.protocol.base import Message
from towline.protocol.datasets import ListDataset, Listed, Survey, SurveyDataset
from towline.protocol.jobs import Stored
from towline.protocol.store import Hold, StoreDatasetFiles
from towline.store.api import StoreError
from towline.store.datasets.listing import decode_listed
from towline.store.fleet import Fleet
from towline.store.remote import Server

_PAGES_AT_ONCE = 8
_BATCH_BYTES, _BATCH_NAME_BYTES = 1 << 30, 400_000


def _batches(files: list[tuple[Listed, bool]]) -> Iterator[list[tuple[bytes, bytes, int, bool]]]:
    batch, size_bytes, name_bytes = list[tuple[bytes, bytes, int, bool]](), 0, 0
    for file, with_content in files:
        batch.append((file.path, file.content, file.size_bytes, with_content))
        size_bytes, name_bytes = size_bytes + file.size_bytes * with_content, name_bytes + len(file.path) + 50
        if size_bytes >= _BATCH_BYTES or name_bytes >= _BATCH_NAME_BYTES or file is files[-1][0]:
            yield batch
            batch, size_bytes, name_bytes = [], 0, 0


@dataclass
class SiteSurvey:
    fleet: Fleet
    server: Server  # the one that made it
    survey: Survey

    async def call(self, request: Message, reply: Any = None) -> Any:
        return await self.fleet.patiently(lambda: self.server.promptly(self.server.call(request, reply), None))

    async def names(self) -> list[Listed]:
        pages = [b""] * self.survey.pages

        async def get(page: int) -> None:
            pages[page] = await self.call(ListDataset(list_id=self.survey.list_id, page=page), bytes)

        await for_each(range(len(pages)), get, _PAGES_AT_ONCE)
        return await asyncio.to_thread(lambda: [each for page in pages for each in decode_listed(page)])

    async def store(
        self,
        name: str,
        files: list[tuple[Listed, bool]],
        hold: Hold,
        site: str,
        copy_to: list[str],
        advance: Callable[[int], None] = lambda _: None,
    ) -> None:
        """Writes the files' indexes to `site`, and the content of those that are marked. `advance` gets its bytes."""
        for batch in _batches(files):
            await self.call(StoreDatasetFiles(name=name, files=batch, hold=hold, copy_to=copy_to, site=site))
            advance(sum(size_bytes for _, _, size_bytes, with_content in batch if with_content))


async def survey_at(
    fleet: Fleet, site: str, name: str, advance: Callable[[Survey], None], hashes: bool, only: Stored | None
) -> SiteSurvey:
    """The dataset's name chooses the server, since only that one remembers the hashes."""
    request = SurveyDataset(name=name, ticket=secrets.token_hex(16), hashes=hashes, only=only)
    errors = list[StoreError]()
    for server in fleet.ranked(site, name):
        asked = SiteSurvey(fleet, server, Survey())
        try:
            while not asked.survey.list_id:
                asked.survey = await asked.call(request, Survey)
                advance(asked.survey)
            return asked
        except StoreError as error:
            if error.code != "unreachable":
                raise
            errors.append(error)
    raise errors[0]
