"""The lines in which a server says where its time goes, and the benchmarks' table of them."""

import asyncio
import logging

from benchmarks.store_activity import Activity
from towline.host.log import _JsonLines
from towline.store import spent
from towline.store.server import activity


def test_each_thing_that_was_noted_is_logged_once_and_summed_up(tmp_path, caplog, monkeypatch):
    monkeypatch.setattr(activity, "_EVERY_S", 0.01)
    caplog.set_level(logging.INFO, activity.log.name)

    async def run():
        logging_task = asyncio.create_task(activity.log_activity())
        for amount in (1.0, 2.0, 6.0):
            spent.note("trial", amount)
            count = len(caplog.records)
            while all(record.name != activity.log.name for record in caplog.records[count:]):
                await asyncio.sleep(0.001)
        logging_task.cancel()

    asyncio.run(run())
    (path := tmp_path / "store.log").write_text("".join(_JsonLines().format(each) + "\n" for each in caplog.records))
    summed = Activity(path)
    assert list(summed.spent["trial"]) == [3, 9.0]
    assert summed.mean("trial") == 3.0
    assert summed.used["span_s"] > 0
