"""Which faults can have touched a job that lay on certain nodes. A fault whose place is unknown touches all."""

import math

_HARMLESS = ("copy_disk", "clock_step", "queue_down", "submit_times_out")


def spans_of_blows(record, hosts, reads_stores=True):
    """When each began and ended. `hosts` is None if the job's nodes are not known."""
    machines = {}
    for event in record.lab_events:
        if event.event == "started":
            machines[event.pilot] = event.machines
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
