"""A host runs Towline's daemons and lists the timetable as its queue. A node runs one pilot after another."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time

from benchmarks.wide_ensemble.timetable import GRACE_S
from tests.support.processes import family
from towline.host.home import Home
from towline.site.providers.base import Site

# A pilot that is listed before its proxies have joined would be cancelled as a request that nobody made.
_LISTED_AFTER_S = 6


def run(source, layout, name, disk, start_at):
    if not (home := disk / "home").exists():
        shutil.copytree(source, home)
        os.sync()
    for site_name, timetable in layout.sites.items():
        site = Site(Home(home), site_name)
        if name in timetable.hosts:
            return _host(site, timetable, start_at)
        for group, nodes in enumerate(timetable.groups):
            if name in nodes:
                return _node(site, timetable, group, nodes.index(name), start_at)
    sys.exit(f"{name} is not in the layout")


def _pilot_name(site, group, number):
    return f"{site.name}{group}n{number}"


def _host(site, timetable, start_at):
    home = site.home.path
    up = [sys.executable, "-m", "towline", "up", "--foreground"]
    with subprocess.Popen(up, env=os.environ | {"TOWLINE_HOME": str(home)}) as daemons:
        while daemons.poll() is None:
            lines, now_s = [], time.time() - start_at
            for group, nodes in enumerate(timetable.groups):
                number, begin_s, end_s = timetable.pilot_at(group, now_s)
                if begin_s + _LISTED_AFTER_S < now_s < end_s + GRACE_S:
                    left = "" if timetable.notice_s else f"{end_s - now_s:.0f}"
                    lines.append(f"{site.queue_name(_pilot_name(site, group, number))} running {len(nodes)} {left}\n")
            (home / "queue.new").write_text("".join(lines))
            (home / "queue.new").replace(home / "queue")
            time.sleep(0.5)


def _node(site, timetable, group, index, start_at):
    notice = [(-timetable.notice_s, signal.SIGUSR1)] if timetable.notice_s else []
    while True:
        now_s = time.time() - start_at
        number, begin_s, end_s = timetable.pilot_at(group, now_s)
        if not begin_s <= now_s < end_s - _LISTED_AFTER_S:
            time.sleep(0.2)
            continue
        command = [sys.executable, *site.proxy_arguments(_pilot_name(site, group, number)), str(index)]
        with subprocess.Popen(command, start_new_session=True) as proxy:
            for offset_s, signum in [*notice, (0, signal.SIGTERM), (GRACE_S, signal.SIGKILL)]:
                time.sleep(max(0, start_at + end_s + offset_s - time.time()))
                for pid in family(proxy.pid) if proxy.poll() is None else ():
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signum)
