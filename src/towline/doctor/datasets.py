"""Checks that the sites have each dataset, with the same names and sizes. It reads no content."""

from collections.abc import Sequence

from towline.client.datasets import Dataset, survey_dataset
from towline.doctor.finding import Finding
from towline.host.home import Home
from towline.net.network import Network
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.store.client import StoreClient


async def check_datasets(home: Home, identity: Identity, sites: Sequence[str]) -> list[Finding]:
    findings, store = list[Finding](), StoreClient(Network(home, identity))
    try:
        for name, paths in home.deployment.datasets.items():
            if not (asked := [site for site in paths if site in sites]):
                continue
            try:
                dataset = await survey_dataset(store, home.deployment, name, None, hashes=False)
            except Refusal as refusal:
                findings.append(Finding(asked[0], f"dataset {name}", "fail", str(refusal)))
            else:
                findings += (_finding(dataset, site, paths[site]) for site in asked)
    finally:
        await store.close()
    return findings


def _finding(dataset: Dataset, site: str, path: str) -> Finding:
    check = f"dataset {dataset.name}"
    if site in dataset.out_of_reach:
        remedy = f"see that the site's store servers run, and that their account can list {path}"
        return Finding(site, check, "fail", dataset.out_of_reach[site], remedy)
    held = [each for each, sites in zip(dataset.names, dataset.holders, strict=True) if site in sites]
    text = f"{path}: {len(held) - 1:,} names, {sum(each.size_bytes for each in held) / 1e9:,.1f} GB"
    if shortfall := dataset.shortfall:
        return Finding(site, check, "warn", f"{text}; {shortfall}", "copy those to a second site, or the stores will")
    if not dataset.surveys[site].survey.may_remember:
        text += "; its file system does not show all changes, so each submission reads all of it"
        return Finding(site, check, "warn", text, "keep it on one of those that docs/datasets.md lists")
    return Finding(site, check, "ok", text)
