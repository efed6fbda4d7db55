"""The real coordinator. Before it leads, it commits the records in the files of its home's folder `seed`."""

import runpy
import sys
from pathlib import Path

from msgspec import msgpack

from towline.coordinator.control.etcd.store import EtcdStore
from towline.coordinator.control.mirrored import MirroredStore
from towline.coordinator.state.tables import META_KEY, read_meta

HOME = Path(sys.argv[sys.argv.index("--home") + 1])


def seeding(campaign):
    async def campaign_and_seed(store, above, standby):
        term, tables = await campaign(store, above, standby), standby.tables
        if "1" in tables.jobs and not (template := HOME / "template").exists():
            rows = [tables.jobs["1"], tables.specs["1"], msgpack.decode(tables.stories["1/0"])]
            template.write_bytes(msgpack.encode(rows))
        for file in sorted(HOME.glob("seed/*"), key=lambda file: int(file.name)):
            meta = read_meta({META_KEY: tables._stored_meta})
            meta.next_job = max(meta.next_job, int(file.name))
            await term.commit(changes := msgpack.decode(file.read_bytes()) | {META_KEY: msgpack.encode(meta)})
            await standby.absorb(changes)
            file.unlink()
        return term

    return campaign_and_seed


for kind in (EtcdStore, MirroredStore):
    kind.campaign = seeding(kind.campaign)
runpy.run_module("towline.coordinator", run_name="__main__")
