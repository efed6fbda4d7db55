"""Which faults can have touched a job that lay on certain nodes. A fault whose place is unknown touches all."""

import math
import signal

_HARMLESS = ("copy_disk", "clock_step", "queue_down", "submit_times_out")
_GIVING_UP_S = 5.0


def spans_of_blows(record, hosts, reads_stores=True, process=None):
    """When each began and ended. `hosts` is None if the job's nodes are not known.

    A `process` of the job shows that the earlier pilots on its node are not the job's.
    """
    machines, former = {}, _former_pilots(record, process) if process else []
    for event in record.lab_events:
        if event.event == "started":
            machines[event.pilot] = set(event.machines) - ({process.host} if event.pilot in former else set())
        elif event.event == "ended" and event.ending not in ("cancelled", "exited"):
            if _meets(hosts, machines.get(event.pilot)):
                yield event.at_s, event.at_s
        elif event.event == "fault" and _touches(event, hosts, machines) and (reads_stores or not _is_of_stores(event)):
            yield event.at_s, event.at_s + (getattr(event, "duration_s", 0) or 0)


def signals_s(record, hosts):
    """When a process on one of them was killed or stopped."""
    blows = record.all("signalling")
    return [each.at_s for each in blows if _meets(hosts, [each.host] if hasattr(each, "host") else None)]


def first_fault_s(record):
    return min([math.inf, *signals_s(record, None), *(at_s for at_s, _ in spans_of_blows(record, None))])


def unexplained_exits(record):
    """Of daemons. Only one that has met its own full disk may give up, and then by no other signal than that disk's."""
    filled, stricken = [], {}
    for event in record.lab_events:
        if event.event == "fault" and event.kind in ("disk_full", "storage_full"):
            filled.append(event)
            for faults in stricken.values():
                faults.append(event)
        elif event.event == "healed":
            healed = (each for each in filled if event.fault == f"{each.kind}: {each.targets[0]}")
            if fault := min(healed, key=_end_s, default=None):
                filled.remove(fault)
        elif event.event == "daemon started":
            stricken[event.daemon] = list(filled)
        elif event.event == "daemon exited" and not event.expected:
            own = [each for each in stricken.get(event.daemon, ()) if _fills(each, event.daemon)]
            has_crashed = event.status < 0 and event.status != -signal.SIGXFSZ
            if has_crashed or not any(event.at_s <= _end_s(each) + _GIVING_UP_S for each in own):
                yield event


def _end_s(fault):
    return fault.at_s + (fault.duration_s or math.inf)


def _fills(fault, daemon):
    return daemon == fault.targets[0] or daemon.startswith(f"store-{fault.targets[0]}-")


def _former_pilots(record, process):
    """The lab gives a node to the next pilot only once nothing runs on it."""
    starts = [each for each in record.lab_events if each.event == "started" and process.host in each.machines]
    return [each.pilot for each in starts if each.at_s < process.born_s][:-1]


def _is_of_stores(fault):
    return fault.kind.startswith("storage_") or getattr(fault, "targets", [""])[0].startswith("store-")


def _meets(hosts, struck):
    return hosts is None or struck is None or not hosts.isdisjoint(struck)


def _touches(fault, hosts, machines):
    """Coordinators, stores and the ways between sites serve jobs at every site."""
    if fault.kind in _HARMLESS:
        return False
    if hosts is None or not hasattr(fault, "targets"):
        return True
    sites = {host.split("-")[1] for host in hosts}

    def serves(target):
        if target in machines or target.startswith("node-"):
            return _meets(hosts, machines.get(target, [target]))
        if target.startswith("agent-"):
            return target.split("-")[1] in sites
        return fault.kind != "queue_hides" or target in sites

    return any(map(serves, fault.targets))
