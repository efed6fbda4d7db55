"""Fixes the version of a dataset that a job gets, with enough checked copies. `protocol/datasets.py` has the steps."""

import asyncio
import functools
import os
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from towline.client.sending import Weight, write_at_any_site
from towline.client.session import Session
from towline.host.tasks import for_each, together
from towline.protocol.api import UploadPlan
from towline.protocol.base import Digest, Refusal
from towline.protocol.datasets import Listed, Survey
from towline.protocol.deployment import Deployment
from towline.protocol.jobs import DatasetUse
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.client import StoreClient
from towline.store.datasets.listing import content_id, content_of
from towline.store.datasets.surveys import SiteSurvey
from towline.store.in_place import PIECE_BYTES
from towline.store.manifest import unpack_digests
from towline.store.tree import Progress, is_within
from towline.store.tree_scan import MAX_ENTRIES

_INDEXES_AT_ONCE = 16


def _real_paths(by_site: dict[str, str]) -> list[str]:
    return sorted(set(map(os.path.realpath, by_site.values())))


def dataset_uses(names: Sequence[str], deployment: Deployment | None, root: Digest) -> list[DatasetUse]:
    """`root` stands in for their versions."""
    known, uses = deployment.datasets if deployment else {}, list[DatasetUse]()
    for name in dict.fromkeys(names):
        if name not in known:
            choice = f"there {'are' if len(known) > 1 else 'is'} {', '.join(known)}" if known else "there are none"
            raise Refusal(
                f"deployment.toml has no dataset called {name[:80]!r}: {choice}. An admin adds one as [datasets.NAME],"
                " with a path for each site that holds it"
            )
        uses.append(DatasetUse(name=name, root=root, paths=_real_paths(known[name])))
    places = [(use.name, path) for use in uses for path in use.paths]
    for name, path in places:
        for other, top in (each for each in places if each != (name, path) and is_within(path, each[1])):
            raise Refusal(
                f"a job cannot see the dataset {name} at {path} and {other} at {top}, since one lies in the other. Name"
                " only the larger, or change a path in deployment.toml"
            )
    return uses


@dataclass
class Dataset:
    """What the sites have, joined."""

    name: str
    copies: int  # that each file needs
    surveys: dict[str, SiteSurvey]
    out_of_reach: dict[str, str]  # the other sites, each with the reason
    names: list[Listed] = field(default_factory=list)
    holders: list[tuple[str, ...]] = field(default_factory=list)  # for each name: the sites that have it sound
    content_id: str = ""

    @property
    def short_files(self) -> list[tuple[Listed, tuple[str, ...]]]:
        """Those with too few copies in place, and their holders."""
        pairs = zip(self.names, self.holders, strict=True)
        return [(each, sites) for each, sites in pairs if each.size_bytes and len(sites) < self.copies]

    @property
    def shortfall(self) -> str:
        """In words, or empty."""
        if not (short := self.short_files):
            return ""
        (first, sites), size_mb = short[0], sum(file.size_bytes for file, _ in short) / 1e6
        count = f"{len(short):,} file{'s' * (len(short) > 1)}"
        return (
            f"the dataset {self.name} has {count} ({size_mb:,.1f} MB) at only one site, such as"
            f" {_shown(first.path[1:])} at {sites[0]}"
        )


def _shown(path: bytes) -> str:
    return path.decode(errors="backslashreplace")


async def survey_dataset(
    store: StoreClient, deployment: Deployment, name: str, progress: Progress | None, *, hashes: bool = True
) -> Dataset:
    """A site that is out of reach is done without only if enough others have all the same files."""
    paths, seen, silent = deployment.datasets[name], dict[str, Survey](), dict[str, str]()

    async def survey_at(site: str) -> SiteSurvey | None:
        def advance(survey: Survey) -> None:
            seen[site] = survey
            if progress and (total_bytes := sum(each.to_hash_bytes for each in seen.values())):
                progress(sum(each.hashed_bytes for each in seen.values()), total_bytes)

        try:
            return await store.survey_dataset(site, name, advance, hashes=hashes)
        except StoreError as error:
            if error.code != "unreachable":
                raise Refusal(str(error)) from None
            silent[site] = str(error)
            return None

    surveys = {site: each for site, each in zip(paths, await together(map(survey_at, paths)), strict=True) if each}
    alike = defaultdict[str, list[str]](list)
    for site, each in surveys.items():
        alike[each.survey.content_id].append(site)
    try:
        if silent and (len(surveys) < deployment.copies or len(alike) > 1):
            raise StoreError(next(silent[site] for site in paths if site in silent))
        lists = await together(surveys[sites[0]].names() for sites in alike.values())
    except StoreError as error:
        raise Refusal(f"the dataset {name} cannot be checked just now: {error}. Try again", "storage") from None
    dataset = Dataset(name, deployment.copies, surveys, silent)
    await asyncio.to_thread(_join, dataset, dict(zip(map(tuple, alike.values()), lists, strict=True)), paths)
    if (count := len(dataset.names)) * (times := len(_real_paths(paths))) > MAX_ENTRIES:
        raise Refusal(
            f"the dataset {name} has {count:,} names at each of {times} path{'s' * (times > 1)}, and a job can have"
            f" {MAX_ENTRIES:,} in all. Divide it into several datasets"
        )
    return dataset


def _join(dataset: Dataset, lists: dict[tuple[str, ...], list[Listed]], tops: dict[str, str]) -> None:
    """A name counts if any site has it, with the time and mode that the first of those gives it."""
    joined: dict[bytes, tuple[Listed, tuple[str, ...]]] = {}

    def place(each: Listed, sites: tuple[str, ...]) -> str:
        return f"{tops[sites[0]].rstrip('/')}{_shown(each.path)} at {sites[0]}"

    for sites, names in lists.items():
        for each in names:
            first, holders = joined.get(each.path) or (each, ())
            if not holders or (each.mode and not first.mode):
                joined[each.path] = each, sites
            elif each.mode and content_of(each) != content_of(first):
                raise Refusal(
                    f"in the dataset {dataset.name}, {place(first, holders)} and {place(each, sites)} differ, and"
                    " nothing shows which is right. Remove the wrong one, or copy the other over it"
                )
            elif each.mode:
                joined[each.path] = first, holders + sites
    for path in sorted(joined):
        each, holders = joined[path]
        if not each.mode:
            raise Refusal(
                f"in the dataset {dataset.name}, {place(each, holders)} {_shown(each.content)}, and no other site has"
                " it. Mend or remove it, or change the dataset's path in deployment.toml"
            )
        dataset.names.append(each)
        dataset.holders.append(holders)
    dataset.content_id = content_id(dataset.names)


async def store_files(session: Session, dataset: Dataset, plan: UploadPlan, progress: Progress | None) -> list[Digest]:
    """Has the sites store the large files' indexes, and the files that too few have. Returns all those chunks."""
    due = defaultdict[str, list[tuple[Listed, bool]]](list)
    for each, sites in zip(dataset.names, dataset.holders, strict=True):
        if (is_short := bool(each.size_bytes) and len(sites) < dataset.copies) or each.size_bytes > PIECE_BYTES:
            due[next((site for site in plan.sites if site in sites), sites[0])].append((each, is_short))
    short = [file for file, _ in dataset.short_files]
    done_bytes, total_bytes = dict[str, int](), sum(file.size_bytes for file in short)
    pieces: dict[Digest, list[Digest]] = {file.content.hex(): [] for files in due.values() for file, _ in files}

    async def send(holder: str, site: str, copy_to: list[str]) -> None:
        def advance(size_bytes: int) -> None:
            done_bytes[holder] += size_bytes
            if progress and total_bytes:
                progress(sum(done_bytes.values()), total_bytes)

        hold, done_bytes[holder] = Hold.of_upload(plan.hold), 0
        await dataset.surveys[holder].store(dataset.name, due[holder], hold, site, copy_to, advance)

    async def weigh() -> Weight:
        small = {file.content.hex(): file.size_bytes for file in short if file.size_bytes <= PIECE_BYTES}
        return Weight(sum({file.content: file.size_bytes for file in short}.values()), small)

    async def store_from(holder: str) -> str:
        sites = list(dict.fromkeys([holder, *plan.sites]))
        return (await write_at_any_site(session, plan, sites, functools.partial(send, holder), weigh))[0]

    async def read_index(index: Digest) -> None:
        pieces[index] = unpack_digests(bytes(await session.store.reader(written_at).get(index)))

    try:
        written_at = list(dict.fromkeys(await together(map(store_from, due))))
        await for_each({f.content.hex() for f in short if f.size_bytes > PIECE_BYTES}, read_index, _INDEXES_AT_ONCE)
    except StoreError as error:
        remedy = f". {dataset.shortfall}: copy those to a second site" if short and error.code == "full" else ""
        raise Refusal(f"the dataset {dataset.name} could not be stored: {error}{remedy}", "storage") from None
    return sorted({chunk for first, rest in pieces.items() for chunk in (first, *rest)})
