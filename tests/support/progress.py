"""A pytest plugin that prints each failure at once, names the tests that take long, and ends one that hangs."""

import faulthandler
import os
import threading
import time

import pytest

SLOW_S = 300
REMIND_EVERY_S = 60
GRACE_S = 120  # for a test that has run out of time to end
TEARDOWN_S = 600
STDERR = pytest.StashKey[int]()


def pytest_configure(config):
    config.stash[STDERR] = os.dup(2)  # as it is while no test's output is captured
    if config.getoption("numprocesses", None):
        config.pluginmanager.register(Herald(config))


def end_process_after(config, seconds):
    """With every thread's stack. xdist then reports the test as failed."""
    faulthandler.dump_traceback_later(seconds, exit=True, file=config.stash[STDERR])


@pytest.hookimpl(tryfirst=True)
def pytest_timeout_set_timer(item, settings):
    """The time-out is an exception, which a task of an event loop can swallow."""
    end_process_after(item.config, settings.timeout + GRACE_S)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item):
    """pytest takes all limits off a test that has failed, and that is when its fixtures are likeliest to hang."""
    end_process_after(item.config, TEARDOWN_S)
    try:
        return (yield)
    finally:
        faulthandler.cancel_dump_traceback_later()


class Herald:
    """Runs beside the workers."""

    def __init__(self, config):
        self._config, self._began_s, self._over = config, {}, threading.Event()

    def _say(self, text):
        os.write(self._config.stash[STDERR], f"\n{text}\n".encode(errors="replace"))

    def _remind(self):
        while not self._over.wait(REMIND_EVERY_S):
            for nodeid, began_s in self._began_s.copy().items():
                if (taken_s := time.monotonic() - began_s) > SLOW_S:
                    self._say(f"Still running after {taken_s:.0f} s: {nodeid}")

    def pytest_sessionstart(self):
        threading.Thread(target=self._remind, daemon=True).start()

    def pytest_sessionfinish(self):
        self._over.set()

    def pytest_runtest_logstart(self, nodeid):
        self._began_s[nodeid] = time.monotonic()

    def pytest_runtest_logfinish(self, nodeid):
        self._began_s.pop(nodeid, None)

    def pytest_runtest_logreport(self, report):
        if report.failed:
            load = os.getloadavg()[0]
            self._say(
                f"FAILED {report.nodeid} in {report.when}, at a load of {load:.0f}\n{report.longreprtext[-4000:]}"
            )
