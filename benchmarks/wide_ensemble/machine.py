"""A host runs Towline's daemons, and lists the timetable as its queue. A computer's nodes run pilot after pilot."""

import contextlib
import gzip
import os
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time

from benchmarks.wide_ensemble import samples
from benchmarks.wide_ensemble.timetable import GRACE_S
from tests.support.processes import family
from towline.host.home import Home
from towline.site.providers.base import Site
from towline.store.server import activity

_LEAST_LIFE_S = 15  # a machine that comes up later than this before a pilot's end waits for the next


def run(source, layout, name, disk, out, start_at):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if not (home := disk / "home").exists():
        shutil.copytree(source, home)
        os.sync()
    sites = {each: Site(Home(home), each) for each in layout.sites}
    threading.Thread(target=samples.record, args=(out / "samples",), daemon=True).start()
    if any(name in (site.control, *site.hosts) for site in layout.sites.values()):
        return _host(home, sites.values(), layout, start_at)
    if not (nodes := list(layout.nodes_on(name))):
        sys.exit(f"{name} has nothing to do in the layout")
    for site, group, index in nodes:
        threading.Thread(target=_node, args=(sites[site], layout.sites[site], group, index, start_at)).start()


def save_logs(disk, out):
    with gzip.open(out / "log.gz", "wb") as packed:
        for path in sorted((disk / "home/logs").glob("*.log")):
            packed.write(path.read_bytes())


def _pilot_name(site, group, number):
    return f"{site.name}{group}n{number}"


def _host(home, sites, layout, start_at):
    up = [sys.executable, "-m", "towline", "up", "--foreground"]
    with subprocess.Popen(up, env=os.environ | {"TOWLINE_HOME": str(home), activity.SWITCH: "1"}) as daemons:
        while daemons.poll() is None:
            for site in sites:
                (home / "queue.new").write_text("".join(_queue(site, layout, time.time() - start_at)))
                (home / "queue.new").replace(home / f"queue-{site.name}")
            time.sleep(0.5)


def _queue(site, layout, now_s):
    timetable = layout.sites[site.name]
    for group in range(len(timetable.first_ends_s)):
        number, begin_s, end_s = timetable.pilot_at(group, now_s)
        if begin_s + layout.listed_after_s < now_s < end_s + GRACE_S:
            left = "" if timetable.notice_s else f"{end_s - now_s:.0f}"
            yield f"{site.queue_name(_pilot_name(site, group, number))} running {layout.nodes} {left}\n"


def _node(site, timetable, group, index, start_at):
    notice = [(-timetable.notice_s, signal.SIGUSR1)] if timetable.notice_s else []
    log = site.home.make_private("logs") / f"{site.name}{group}-{index}.log"
    while True:
        now_s = time.time() - start_at
        number, begin_s, end_s = timetable.pilot_at(group, now_s)
        if not begin_s <= now_s < end_s - _LEAST_LIFE_S:
            time.sleep(0.2)
            continue
        command = [sys.executable, *site.proxy_arguments(_pilot_name(site, group, number)), str(index)]
        with open(log, "ab") as stderr, subprocess.Popen(command, start_new_session=True, stderr=stderr) as proxy:
            for offset_s, signum in [*notice, (0, signal.SIGTERM), (GRACE_S, signal.SIGKILL)]:
                time.sleep(max(0, start_at + end_s + offset_s - time.time()))
                for pid in family(proxy.pid) if proxy.poll() is None else ():
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signum)
