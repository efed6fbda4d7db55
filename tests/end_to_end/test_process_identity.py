"""A process has one id and one command line, whoever asks and however, before a move and after it."""

import pytest

from tests.programs.test_resolve import script

CHECKS = r"""
import ctypes, os, resource, shutil, subprocess, sys, threading, time

def output(*command):
    return subprocess.check_output(command, text=True).split()

def check_program_links(pid, program):
    here, content = os.getcwd(), open(program, "rb").read()
    os.symlink(f"/proc/{pid}/exe", "link")
    os.chdir(f"/proc/{pid}")
    for link in ("exe", "./exe", f"../{pid}/exe", f"task/{pid}/exe", f"/proc/{pid}/exe", f"{here}/link"):
        assert open(link, "rb").read() == content and os.stat(link).st_size == len(content), (pid, link)
    assert subprocess.check_output(["cat", "exe"]) == content
    folder = os.open(".", os.O_RDONLY)
    os.chdir(here)
    assert open(os.open("exe", os.O_RDONLY, dir_fd=folder), "rb").read() == content
    os.close(folder)
    os.rename("link", "exe")  # of that name, but not the kernel's
    assert os.readlink("/proc/self/cwd/exe") == f"/proc/{pid}/exe"
    os.remove("exe")

def check(child):
    pid, ids = os.getpid(), [os.getppid(), os.getpgrp(), os.getsid(0)]
    assert os.readlink("/proc/self") == str(pid) == str(threading.get_native_id())
    threads = sorted([str(pid), str(thread.native_id)])
    assert sorted(os.listdir("/proc/self/task")) == threads == sorted(output("ps", "-L", "-o", "tid=", "-p", str(pid)))
    assert ctypes.CDLL(None).syscall(121, 0) == ids[1]  # getpgid
    number, _, rest = open(f"/proc/{pid}/stat").read().partition(" ")
    assert [int(number), *map(int, rest.rpartition(")")[2].split()[1:4])] == [pid, *ids]
    status = dict(line.split(":", 1) for line in open(f"/proc/{child.pid}/status"))
    assert (int(status["Pid"]), int(status["PPid"])) == (child.pid, pid)
    assert str(child.pid) in open(f"/proc/{pid}/task/{pid}/children").read().split()
    assert {str(pid), str(child.pid)} <= set(os.listdir("/proc")) and os.access(f"/proc/{child.pid}", os.R_OK)
    assert open(f"/proc/{child.pid}/cmdline").read() == "napper\0" "1000\0"
    assert os.path.basename(os.readlink(f"/proc/{child.pid}/exe")) == "sleep"
    check_program_links(pid, sys.executable)
    check_program_links(child.pid, shutil.which("sleep"))
    for name in ("self", "thread-self", pid):
        assert output(f"/proc/{name}/exe", "-c", "print(1)") == ["1"]
    assert os.path.realpath("/proc/self/exe") == os.path.realpath(sys.executable)
    assert output("ps", "-o", "pid=,ppid=,comm=,args=", "-p", str(child.pid)) == [
        str(child.pid), str(pid), "sleep", "napper", "1000"
    ]
    assert str(child.pid) in output("pgrep", "-P", str(pid), "-x", "sleep")
    assert output("ps", "-o", "comm=,args=", "-p", str(ids[0])) == ["go.sh", "/bin/bash", "./go.sh", "an", "argument"]
    assert output("sh", "-c", "echo $PPID") == [str(pid)]
    assert os.getpriority(os.PRIO_PROCESS, child.pid) == os.getpriority(os.PRIO_PROCESS, 0)
    assert resource.prlimit(child.pid, resource.RLIMIT_STACK) == resource.getrlimit(resource.RLIMIT_STACK)

def nap():
    return subprocess.Popen(["napper", "1000"], executable="sleep")

thread = threading.Thread(target=time.sleep, args=[1000], daemon=True)
thread.start()
early = nap()
time.sleep(0.5)
held = os.open(f"/proc/{early.pid}", os.O_RDONLY)
ended = subprocess.Popen(["true"])
ended.wait()
check(early)
monitored = open("/proc/self/status", "rb", buffering=0)
while not os.path.exists(os.environ["HURRY"]):
    monitored.seek(0)
    time.sleep(0.1)
for name in (b"first", b"second"):
    ctypes.CDLL(None).prctl(15, name)  # PR_SET_NAME
    monitored.seek(0)
    assert b"Name:\t%s\n" % name in (text := monitored.read()) and b"\nPid:\t%d\n" % os.getpid() in text
ctypes.CDLL(None).prctl(15, b"third")
assert os.pread(monitored.fileno(), 11, 0) == b"Name:\tthird"
late = nap()
time.sleep(0.5)
assert late.pid > 1 << 22 and not os.path.exists(f"/proc/{ended.pid}")
assert open(os.open("stat", os.O_RDONLY, dir_fd=held)).read().split()[0] == str(early.pid)
for child in (early, late):
    check(child)
if not (forked := os.fork()):
    time.sleep(1000)
check_program_links(forked, sys.executable)
os.kill(forked, 9)
subprocess.run(["pkill", "-P", str(os.getpid()), "-x", "sleep"], check=True)
print(early.wait(), late.wait())
"""
WAITS = """#!/bin/bash
set -e
(until [ -e "$HURRY" ]; do sleep 0.1; done; sleep 1; echo written >record) &
writer=$!
(while ps -p $writer >/dev/null; do sleep 0.05; done; cat record >archive) &
/usr/bin/python3 checks.py  # cat sleep ps pgrep pkill
wait
cat archive
"""


@pytest.mark.parametrize("software", ["mine", "site"])
def test_ids_and_command_lines_agree_through_a_move(lab, submit, tmp_path, software):
    (tmp_path / "in").mkdir()
    (tmp_path / "in/checks.py").write_text(CHECKS)
    script(tmp_path / "in/go.sh", WAITS.encode())
    job = submit(1, ["./go.sh", "an argument"], "--software", software)
    job.suffer(lab.kill, lab.preempt)
    assert job.finish(tmp_path / "out")[1] == "-15 -15\nwritten\n"
