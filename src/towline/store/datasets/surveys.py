"""Asks a site what it has of a dataset."""

import asyncio
import secrets
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from towline.host.tasks import for_each
from towline.protocol.base import Message
from towline.protocol.datasets import ListDataset, Listed, Survey, SurveyDataset
from towline.store.api import StoreError
from towline.store.datasets.listing import decode_listed
from towline.store.fleet import Fleet
from towline.store.remote import Server

_PAGES_AT_ONCE = 8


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


async def survey_at(fleet: Fleet, site: str, name: str, advance: Callable[[Survey], None], hashes: bool) -> SiteSurvey:
    """The dataset's name chooses the server, since only that one remembers the hashes."""
    request, errors = SurveyDataset(name=name, ticket=secrets.token_hex(16), hashes=hashes), list[StoreError]()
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
