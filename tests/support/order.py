"""A pytest plugin that orders the tests for `--dist loadgroup`, by the seconds that `tests/costs.txt` records.

Each module is cut into batches, and one worker runs a batch in the module's order. So a fixture that a module shares is
set up once for a batch, and a test follows the same tests in every run. Batches are spread over the whole run, since
the long tests are also the heavy ones and would overload the machine if all began together. But the longer a batch is,
the earlier it begins, so that none is left to run alone at the end.
"""

import itertools
import statistics
import zlib
from collections import Counter, defaultdict
from pathlib import Path

import pytest

COSTS = Path(__file__).parents[1] / "costs.txt"
RECORDED_FROM_S = 2.0
UNRECORDED_S = {"upgrade": 60.0, "lab": 2.0, "simulation": 1.0, "unit": 0.3}
BATCH_S = 45.0
RUN_S = 1000.0  # about as long as all tests take on 32 cores
BATCHES_IN_HAND = 3  # xdist gives a worker up to so many at once


def function_of(nodeid):
    return nodeid.partition("[")[0]


def read_costs():
    lines = (line.split() for line in COSTS.read_text().splitlines() if not line.startswith("#"))
    return {function: float(seconds) for seconds, function in lines}


def in_batches(tests, cost_of):
    """Yields the seconds and the tests of each batch."""
    batch, batch_s = [], 0.0
    for test in tests:
        if batch and batch_s + cost_of(test) > BATCH_S:
            yield batch_s, batch
            batch, batch_s = [], 0.0
        batch.append(test)
        batch_s += cost_of(test)
    yield batch_s, batch


def start_s(name, batch_s):
    """When the batch should begin, which is the same in every run."""
    latest_s = max(0.0, RUN_S - BATCHES_IN_HAND * batch_s)
    return latest_s * zlib.crc32(name.encode()) / 2**32


def pytest_addoption(parser):
    parser.addoption("--record-costs", action="store_true", help="write the seconds of these tests to tests/costs.txt")


def pytest_configure(config):
    if config.getoption("record_costs") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder())


@pytest.hookimpl(trylast=True)  # once `-m` and `-k` have chosen
def pytest_collection_modifyitems(config, items):
    if not config.getoption("loadgroup", False):
        return
    costs = read_costs()

    def cost_of(item):
        tier = next(tier for tier in UNRECORDED_S if item.get_closest_marker(tier))
        return costs.get(function_of(item.nodeid), UNRECORDED_S[tier])

    batches = []
    for _, tests in itertools.groupby(items, lambda item: item.path):
        for batch_s, batch in in_batches(tests, cost_of):
            batches.append((start_s(batch[0].nodeid, batch_s), batch))
    batches.sort(key=lambda each: each[0])
    for number, (_, batch) in enumerate(batches):
        for item in batch:
            item.add_marker(pytest.mark.xdist_group(str(number)))
    items[:] = [item for _, batch in batches for item in batch]


class Recorder:
    """Replaces the costs of the functions that ran, each by the mean of its cases."""

    def __init__(self):
        self._seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self, session):
        cases = defaultdict(list)
        for nodeid, seconds in self._seconds.items():
            cases[function_of(nodeid)].append(seconds)
        costs = read_costs() | {function: statistics.fmean(seconds) for function, seconds in cases.items()}
        lines = [
            f"{seconds:.0f} {function}\n"
            for function, seconds in sorted(costs.items())
            if seconds >= RECORDED_FROM_S and (session.config.rootpath / function.partition("::")[0]).exists()
        ]
        COSTS.write_text(
            "# Seconds for each case of a test. `scripts/test --record-costs` writes this.\n" + "".join(lines)
        )
