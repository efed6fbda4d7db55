"""What a process may hold at a cut comes back whole; anything else is refused with its cause."""

import errno
import fcntl
import os
import resource
import socket
import subprocess
import sys
import textwrap

import msgspec
import pytest

from tests.image.node import build
from towline.pilot.contracts import CannotCut
from towline.pilot.image import address_space, capture, parking, records, refusals, sockets
from towline.pilot.image.limits import naming_the_limit
from towline.pilot.image.records import CannotRestore
from towline.protocol.settings import SETTINGS_FILE, SETTINGS_VERSION, ProcessSettings

PREAMBLE = "import ctypes, fcntl, mmap, os, select, signal, socket, subprocess, sys, tempfile, threading, time\n"
PAUSE = (
    "\nprint('ready', flush=True)\nwhile not os.path.exists('go') and not os.path.exists('../go'): time.sleep(0.005)\n"
)


async def start_python(job, before, after=""):
    code = PREAMBLE + textwrap.dedent(before) + PAUSE + textwrap.dedent(after)
    await job.start(sys.executable, "-c", code)
    await job.until_printed("ready")


SURVIVORS = {
    "dups share an offset": (
        "a = os.open('f', os.O_RDWR | os.O_CREAT); b = os.dup(a); c = os.open('f', os.O_RDONLY); os.write(a, b'12')",
        "os.write(b, b'34'); os.write(a, b'5'); assert os.read(c, 9) == b'12345' and not os.get_inheritable(a)",
    ),
    "dups of stdout": (
        "a = os.dup(1); b = os.open('/dev/stdout', os.O_WRONLY); os.close(0)",
        "assert os.path.sameopenfile(a, 1) and os.path.sameopenfile(b, 1) and os.open('go', 0) == 0",
    ),
    "high descriptors": (
        "import resource; resource.setrlimit(7, (1500, resource.getrlimit(7)[1])); r, w = os.pipe(); os.dup2(w, 1400)",
        "os.write(1400, b'x'); assert os.read(r, 1) == b'x' and resource.getrlimit(7)[0] == 1500",
    ),
    "a pipe with data and no writer": (
        "r, w = os.pipe(); os.write(w, b'x' * 60000); os.close(w)",
        "assert os.read(r, 99999) == b'x' * 60000 and os.read(r, 1) == b''",
    ),
    "a long write to a pipe": (
        """
        r, w = os.pipe(); written = []
        writer = threading.Thread(target=lambda: written.append(os.write(w, bytes(300000)))); writer.start()""",
        "assert len(open(r, 'rb').read(300000)) == 300000; writer.join(); assert written == [300000]",
    ),
    "an unlinked file": (
        "f = tempfile.TemporaryFile(); f.write(b'kept' * 2000000); f.seek(4)",
        "assert f.read() == b'kept' * 1999999",
    ),
    "eventfd and epoll": (
        "e = os.eventfd(3); p = select.epoll(); p.register(e, select.EPOLLIN)",
        "assert p.poll(5) == [(e, select.EPOLLIN)] and os.eventfd_read(e) == 3",
    ),
    "locks": (
        """
        a, b = open('a', 'w'), open('b', 'w'); fcntl.flock(a, fcntl.LOCK_EX); fcntl.lockf(b, fcntl.LOCK_EX, 5, 10)
        def free(call):
            return not subprocess.run([sys.executable, '-c', 'from fcntl import *;' + call], stderr=-3).returncode""",
        """
        assert not free("flock(open('a'), LOCK_SH | LOCK_NB)")
        assert not free("lockf(open('b'), LOCK_SH | LOCK_NB, 1, 14)")
        assert free("lockf(open('b'), LOCK_SH | LOCK_NB, 1, 15)")""",
    ),
    "mapped files": (
        """
        open('f', 'wb').write(b'x' * 8192); f = open('f', 'r+b')
        private, shared = mmap.mmap(f.fileno(), 0, mmap.MAP_PRIVATE), mmap.mmap(f.fileno(), 0)
        private[:4096] = bytes(4096)""",
        "shared[5000] = 1; assert private[0] == 0 and open('f', 'rb').read()[5000] == 1",
    ),
    "a mapping of a deleted file, past its end": (
        """
        f = tempfile.TemporaryFile(); f.write(b'x' * 16384); f.flush()
        m = mmap.mmap(f.fileno(), 0, mmap.MAP_PRIVATE); f.truncate(4096)""",
        "assert m[:4096] == b'x' * 4096",
    ),
    "a listed directory": (
        "os.mkdir('d'); os.chdir('d'); [open(n, 'w') for n in 'abc']; i = os.scandir(); first = next(i).name",
        "assert sorted([first, *(e.name for e in i)]) == ['a', 'b', 'c', ] and os.getcwd().endswith('/work/d')",
    ),
    "the executable's name": ("name = os.readlink('/proc/self/exe')", "assert os.readlink('/proc/self/exe') == name"),
    "files of /proc": ("f = open('/proc/self/statm')", "assert int(f.read().split()[0]) > 1000"),
    "children": (
        """
        zombie = subprocess.Popen(['sh', '-c', 'kill $$']); os.waitid(os.P_PID, zombie.pid, os.WEXITED | os.WNOWAIT)
        cat = subprocess.Popen(['cat'], stdin=-1, stdout=-1, start_new_session=True); cat.stdin.write(b'hi')""",
        "assert os.getsid(cat.pid) == cat.pid and cat.communicate()[0] == b'hi' and zombie.wait() == -15",
    ),
    "a child with an environment of its own": (
        "child = subprocess.Popen(['/bin/sh', '-c', 'read x; echo $LD_PRELOAD'], stdin=-1, stdout=-1, env={})",
        "assert b'libtowline-image' in child.communicate()[0]",
    ),
    "a child that was spawned with all descriptors closed": (
        """
        import ctypes; libc, actions, pid = ctypes.CDLL(None), ctypes.create_string_buffer(80), ctypes.c_int()
        spare = os.dup2(1, 77); libc.posix_spawn_file_actions_addclosefrom_np(actions, 3)
        words = (ctypes.c_char_p * 4)(b'sh', b'-c', b'until [ -e go ]; do sleep 0.1; done; [ ! -e /dev/fd/77 ]')
        assert libc.posix_spawn(ctypes.byref(pid), b'/bin/sh', actions, None, words, None) == 0""",
        "open('go', 'w'); assert os.waitpid(pid.value, 0)[1] == 0",
    ),
    "socket pairs": (
        """
        a, b = socket.socketpair(); a.send(b'1' * 100000); b.send(b'2'); b.shutdown(socket.SHUT_WR)
        c, d = socket.socketpair(); d.send(b'3'); d.close(); b.setblocking(False)""",
        """
        a.send(b'4'); assert b.recv(200000) == b'1' * 100000 + b'4' and not os.get_blocking(b.fileno())
        assert [a.recv(9), a.recv(9), c.recv(9), c.recv(9)] == [b'2', b'', b'3', b'']""",
    ),
    "pairs of datagram and packet sockets": (
        """
        sent = [b'1', b'22' * 30000, *(b'%d' % n for n in range(100))]
        pairs = [socket.socketpair(type=kind) for kind in (socket.SOCK_DGRAM, socket.SOCK_SEQPACKET) * 2]
        for a, b in pairs: [b.send(message) for message in sent]
        for a, b in pairs[2:]: b.close()""",
        """
        for a, b in pairs: assert a.recv(9, socket.MSG_PEEK) == b'1' and [a.recv(99999) for _ in sent] == sent
        for a, b in pairs[:2]: a.send(b''); a.send(b'back'); assert (b.recv(9), b.recv(9)) == (b'', b'back')
        assert not select.select([a for a, _ in pairs[:3]], [], [], 0)[0] and pairs[3][0].recv(9) == b''""",
    ),
    "the ids of threads": (
        """
        done, seen = threading.Event(), []
        def ask(): done.wait(); seen.append(threading.get_native_id())
        thread = threading.Thread(target=ask, daemon=True); thread.start()
        tid, libc = thread.native_id, ctypes.CDLL(None)""",
        """
        assert libc.tgkill(os.getpid(), tid, 0) == 0 and os.sched_getaffinity(tid)
        handle, name, policy = ctypes.c_ulong(thread.ident), ctypes.create_string_buffer(16), ctypes.c_int()
        assert libc.pthread_setname_np(handle, b'solver') == libc.pthread_getname_np(handle, name, 16) == 0
        assert libc.pthread_setschedparam(handle, os.SCHED_BATCH, bytes(4)) == 0
        assert libc.pthread_getschedparam(handle, ctypes.byref(policy), ctypes.byref(ctypes.c_int())) == 0
        assert (name.value, policy.value) == (b'solver', os.SCHED_BATCH)
        done.set(); thread.join(); assert seen == [tid]""",
    ),
    "an event loop": (
        """
        import asyncio; loop = asyncio.new_event_loop()
        runner = threading.Thread(target=loop.run_forever); runner.start()""",
        "loop.call_soon_threadsafe(loop.stop); runner.join()",
    ),
    "a pool of workers with shared memory": (
        """
        import multiprocessing as mp; counter = mp.Value('i', 5); plain = mmap.mmap(-1, 8192); plain[5000] = 1
        def count(n):
            with counter.get_lock(): counter.value += n; plain[5000] += 1
        pool = mp.get_context('fork').Pool(2); pool.map(count, [1, 2])""",
        "pool.map(count, range(10)); pool.close(); pool.join(); assert (counter.value, plain[5000]) == (53, 13)",
    ),
    "system and popen": (
        """
        libc = ctypes.CDLL(None); libc.popen.restype = ctypes.c_void_p; statuses = []
        stream = ctypes.c_void_p(libc.popen(b'until [ -e go ]; do sleep 0.01; done; echo A; exit 2', b'r'))
        command = 'until [ -e go ]; do sleep 0.01; done; exit 3'
        caller = threading.Thread(target=lambda: statuses.append(os.system(command)))
        caller.start()""",
        "caller.join(); assert (libc.fgetc(stream), libc.pclose(stream), statuses) == (65, 2 << 8, [3 << 8])",
    ),
    "a lock on an open file description": (
        "import struct; f = open('f', 'w'); span = struct.pack('hhqqi4x', fcntl.F_WRLCK, 0, 3, 4, 0)\n"
        "fcntl.fcntl(f, fcntl.F_OFD_SETLK, span)",
        "assert fcntl.fcntl(open('f'), fcntl.F_OFD_GETLK, span)[:24] == span[:24]",
    ),
    "memory that a child must not get": (
        """
        wiped, kept = (mmap.mmap(-1, 4096, mmap.MAP_PRIVATE) for _ in range(2)); wiped[0] = kept[0] = 1
        wiped.madvise(18); kept.madvise(mmap.MADV_DONTFORK)""",
        """
        if not os.fork(): os._exit(wiped[0] or kept[0] + 1)
        assert wiped[0] == kept[0] == 1 and os.WTERMSIG(os.wait()[1]) == signal.SIGSEGV""",
    ),
    "queued signals": (
        """
        libc = ctypes.CDLL(None); n = signal.SIGRTMIN; signal.pthread_sigmask(signal.SIG_BLOCK, [n, signal.SIGUSR1])
        for value in range(1, 100): libc.sigqueue(os.getpid(), n, value)
        child = subprocess.Popen(['sh', '-c', 'kill -USR1 $PPID']); child.wait()""",
        """
        infos = iter(lambda: signal.sigtimedwait([n], 0), None)  # si_status is where the value lies
        assert [(i.si_status, i.si_pid, i.si_errno) for i in infos] == [(v, os.getpid(), 0) for v in range(1, 100)]
        assert signal.sigtimedwait([signal.SIGUSR1], 0).si_pid == child.pid""",
    ),
    "signals that wait for one thread": (
        """
        libc = ctypes.CDLL(None); n = signal.SIGRTMIN; signal.pthread_sigmask(signal.SIG_BLOCK, [n, signal.SIGUSR1])
        wake, got = threading.Event(), []
        def take(): return [i.si_status for i in iter(lambda: signal.sigtimedwait([n, signal.SIGUSR1], 0), None)]
        other = threading.Thread(target=lambda: (wake.wait(), got.extend(take()))); other.start()
        for value in range(50): libc.pthread_sigqueue(ctypes.c_ulong(other.ident), n, value)
        libc.pthread_sigqueue(ctypes.c_ulong(threading.get_ident()), signal.SIGUSR1, 77)""",
        "assert take() == [77]; wake.set(); other.join(); assert got == list(range(50))",
    ),
    "a signal at the parent's death": (
        """
        (r, w), (hold, let_go) = os.pipe(), os.pipe()
        if not os.fork():
            os.close(let_go)
            if not os.fork():
                signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]); ctypes.CDLL(None).prctl(1, signal.SIGTERM)
                os.write(w, b'.'); os.write(w, signal.sigwait([signal.SIGTERM]).name.encode())
            else:
                os.read(hold, 1)
            os._exit(0)
        os.read(r, 1)""",
        "os.close(let_go); assert select.select([r], [], [], 30)[0] and os.read(r, 9) == b'SIGTERM'",
    ),
    "pidfds": (
        """
        live, gone = subprocess.Popen(['sleep', '100']), subprocess.Popen(['true'])
        fds = [os.pidfd_open(child.pid) for child in (live, gone)]; gone.wait()""",
        """
        assert select.select(fds, [], [], 0)[0] == fds[1:]
        later = subprocess.Popen(['sleep', '100']); signal.pidfd_send_signal(os.pidfd_open(later.pid), signal.SIGTERM)
        signal.pidfd_send_signal(fds[0], signal.SIGUSR1); info = os.waitid(os.P_PIDFD, fds[0], os.WEXITED)
        assert (info.si_pid, info.si_status, later.wait()) == (live.pid, signal.SIGUSR1, -signal.SIGTERM)""",
    ),
    "tail, which follows a file by inotify": (
        """
        log = open('log', 'w', buffering=1); tail = subprocess.Popen(['tail', '-F', 'log'], stdout=-1, stderr=-3)
        for _ in range(3): log.write('a\\n'); assert tail.stdout.readline() == b'a\\n'""",
        """
        log.write('b\\n'); assert tail.stdout.readline() == b'b\\n'
        os.remove('log'); open('log', 'w').write('c\\n'); assert tail.stdout.readline() == b'c\\n'; tail.kill()""",
    ),
    "timerfds": (
        """
        libc = ctypes.CDLL(None); far, due = libc.timerfd_create(1, 0), libc.timerfd_create(1, 0)
        s = (ctypes.c_long * 4)(7, 0, 500); libc.timerfd_settime(far, 0, s, None)
        libc.timerfd_settime(due, 0, (ctypes.c_long * 4)(0, 0, 0, 1), None); select.select([due], [], [])""",
        """
        assert libc.timerfd_gettime(far, s) == 0 and s[0] == 7 and 400 < s[2] < 500
        assert select.select([far, due], [], [], 0)[0] == [due] and os.eventfd_read(due) == 1""",
    ),
    "a listening socket and its connections": (
        """
        server = socket.create_server(f'\\0towline-test-{os.getpid()}', family=socket.AF_UNIX)
        def connect():
            client = socket.socket(socket.AF_UNIX); client.connect(server.getsockname())
            return client, server.accept()[0]
        pairs = [connect(), connect()]; limit = bytes([5] + [0] * 15); pairs[0][0].setsockopt(1, 20, limit)""",
        """
        pairs.append(connect()); assert pairs[0][0].getsockopt(1, 20, 16) == limit
        for n, (client, accepted) in enumerate(pairs):
            client.send(bytes([n])); assert accepted.recv(9) == bytes([n])""",
    ),
    "named semaphores and shared memory": (
        """
        import multiprocessing as mp, _posixshmem as shm
        lock = mp.get_context('spawn').Semaphore(3); lock.acquire(); name = f'/towline-test-{os.getpid()}'
        fd = shm.shm_open(name, os.O_CREAT | os.O_RDWR); os.write(fd, b'kept'); os.close(fd)
        import multiprocessing.resource_tracker as tracker, termios  # it reads its pipe once it has done its imports
        pipe = tracker.getfd()
        while any(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4))): time.sleep(0.01)""",
        """
        opened_by_name = type(lock._semlock)._rebuild(0, lock._semlock.kind, 9, lock._semlock.name)
        opened_by_name.acquire(); assert lock.get_value() == 1
        assert os.read(shm.shm_open(name, os.O_RDONLY), 9) == b'kept'""",
    ),
    "a System V segment that is marked for removal": (
        """
        libc = ctypes.CDLL(None); libc.shmat.restype = ctypes.POINTER(ctypes.c_int)
        made = libc.shmget(0, 4096, 0o600); memory = libc.shmat(made, None, 0)
        libc.shmctl(made, 0, None); memory[9] = 5""",
        "assert memory[9] == 5",
    ),
    "resource limits": (
        """
        from resource import *
        wanted = {RLIMIT_AS: (1 << 40, 1 << 41), RLIMIT_CPU: (5000, 6000), RLIMIT_MSGQUEUE: (7, 9)}
        wanted |= {RLIMIT_NOFILE: (50, 60), RLIMIT_FSIZE: (4096, 4096)}
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL); high = os.dup2(1, 77)
        for limit, pair in wanted.items(): setrlimit(limit, pair)""",
        "assert {limit: getrlimit(limit) for limit in wanted} == wanted and os.path.sameopenfile(high, 1)",
    ),
    "settings of the process": (
        """
        libc = ctypes.CDLL(None); nice = os.nice(3); os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        libc.prctl(36, 1, 0, 0, 0); libc.prctl(41, 1, 0, 0, 0); libc.prctl(29, 12345, 0, 0, 0);
        libc.personality(0x40000); assert libc.syscall(324, 16, 0, 0) == 0  # registers for membarrier""",
        """
        is_subreaper = ctypes.c_int(); libc.prctl(37, ctypes.byref(is_subreaper), 0, 0, 0)
        assert (os.nice(0), os.sched_getscheduler(0), is_subreaper.value) == (nice, os.SCHED_BATCH, 1)
        assert (libc.prctl(42, 0, 0, 0, 0), libc.prctl(30, 0, 0, 0, 0), libc.personality(-1)) == (1, 12345, 0x40000)
        assert libc.syscall(324, 8, 0, 0) == 0""",
    ),
    "guard pages": (
        """
        used, unused = (mmap.mmap(-1, 3 * 4096, mmap.MAP_PRIVATE | flag) for flag in (0, 0x4000))
        used[0] = used[-1] = 1
        def faults(memory): return os.waitpid(os.fork() or os._exit(memory[5000]), 0)[1] & 127 == signal.SIGSEGV
        try: used.madvise(102, 4096, 4096); unused.madvise(102, 4096, 4096)
        except OSError: pass  # before Linux 6.13
        before = faults(used), faults(unused)""",
        "assert (faults(used), faults(unused)) == before and used[0] == used[-1] == 1",
    ),
    "timers": (
        """
        signal.setitimer(signal.ITIMER_REAL, 1000)
        libc = ctypes.CDLL(None); t = ctypes.c_void_p(); s = (ctypes.c_long * 4)(0, 0, 500)
        for _ in range(120_000): libc.timer_create(1, None, ctypes.byref(t)); libc.timer_delete(t)
        for _ in range(3): libc.timer_create(1, None, ctypes.byref(t))
        libc.timer_settime(t, 0, s, None)""",
        "assert 900 < signal.getitimer(0)[0] < 1000 and libc.timer_gettime(t, s) == 0 and 400 < s[2] < 500",
    ),
}


@pytest.mark.parametrize("case", SURVIVORS)
async def test_survives(job, case):
    await start_python(job, *SURVIVORS[case])
    await job.move()
    await job.move(stay_parked=True)
    job.go_on("d/go" if case == "a listed directory" else "go")
    assert (await job.output()) == "ready\n"


REFUSED = {
    "holds a socket": "s = socket.socket(socket.AF_UNIX)",
    "inotify": "libc = ctypes.CDLL(None); libc.inotify_add_watch(libc.inotify_init(), b'/usr', 0x100)",
    "named pipe": "os.mkfifo('../p'); os.open('../p', os.O_RDWR)",
    "open for writing, outside": "f = open('../outside', 'w')",
    "other end no checkpoint": """
        server = socket.socket(socket.AF_UNIX); server.bind('../s'); server.listen()
        client = socket.socket(socket.AF_UNIX); client.connect('../s')""",
    "listens at ../s": "server = socket.create_server('../s', family=socket.AF_UNIX)",
    "shares memory through": "f = open('../m', 'w+b'); f.truncate(4096); m = mmap.mmap(f.fileno(), 0)",
    "half-way through listing": "[open(f'{n:0200}', 'w') for n in range(400)]; next(i := os.scandir())",
    "/dev/ptmx open": "terminal = os.openpty()",
    "pidfd of a thread, or of a process outside the rank": "os.pidfd_open(os.getppid())",
    "System V message queue": "c = ctypes.CDLL(None); q = c.msgget(0, 0o600); undo = lambda: c.msgctl(q, 0, 0)",
    "System V semaphore set": "c = ctypes.CDLL(None); s = c.syscall(64, 0, 1, 0o600); undo = lambda: c.semctl(s, 0, 0)",
    "System V shared memory": """
        made = subprocess.check_output(['ipcmk', '-M', '4096']).split()[-1]  # by a process that has ended
        undo = lambda: subprocess.run(['ipcrm', '-m', made])""",
    "POSIX message queue": """
        libc, name = ctypes.CDLL(None), b'/towline-test-%d' % os.getpid(); undo = lambda: libc.mq_unlink(name)
        os.close(libc.mq_open(name, os.O_CREAT | os.O_RDWR, 0o600, None))""",
    "a namespace of its own": "assert ctypes.CDLL(None).unshare(0x10000000 if os.getuid() else 0x20000) == 0",
    "seccomp filter of its own": """
        libc, allow = ctypes.CDLL(None), ctypes.c_uint64(0x7FFF0000 << 32 | 6); libc.prctl(38, 1, 0, 0, 0)
        for _ in range(2): assert libc.prctl(22, 2, (ctypes.c_long * 2)(1, ctypes.addressof(allow))) == 0""",
    "shares its descriptors": "ctypes.PyDLL(None).syscall(56, 0x400 | 17, 0, 0, 0, 0) or time.sleep(100)",
    "O_ASYNC": "r, w = os.pipe(); fcntl.fcntl(r, fcntl.F_SETFL, os.O_ASYNC)",
    "packet mode": "os.pipe2(os.O_DIRECT)",
    "has mapped the device": """
        context = ctypes.c_long()
        assert ctypes.CDLL(None).syscall(206, 1, ctypes.byref(context)) == 0  # io_setup, which maps a ring""",
    "processor time of another process": """
        clock = ~subprocess.Popen(['sleep', '100']).pid << 3 | 2
        assert ctypes.CDLL(None).timer_create(clock, None, ctypes.byref(ctypes.c_void_p())) == 0""",
    "holds a socket whose": """
        server, client = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2))
        server.bind('../s'); client.connect('../s'); server.connect(client.bind('') or client.getsockname())""",
    "removed its current directory": "os.mkdir('d'); os.chdir('d'); os.rmdir('../d')",
    "passing a descriptor": "a, b = socket.socketpair(); socket.send_fds(a, [b'x'], [0])",
    "holds a lock on": "f = open('/proc/self/statm'); fcntl.flock(f, fcntl.LOCK_EX)",
    "does not load Towline's library": "p = subprocess.Popen('./idle')",
}


@pytest.mark.parametrize("cause", REFUSED)
async def test_is_refused_and_runs_on(job, cause):
    if "idle" in REFUSED[cause]:
        build("idle.c", job.inputs, "-static")
    await start_python(job, REFUSED[cause], "globals().get('undo', int)(); os.close(1); os.kill(0, signal.SIGKILL)")
    with pytest.raises(CannotCut, match=f"{cause}.*--checkpoint files") as refusal:
        await job.cut()
    assert refusal.value.lasting == cause.startswith(("System V", "POSIX"))
    job.go_on()
    await job.output(status=-9)


async def test_timers_of_threads_and_of_processor_time_go_on(job):
    await job.start(build("timers.c", job.inputs).name)
    await job.until_printed("ready")
    await job.move()
    await job.move(stay_parked=True)
    job.go_on()
    assert await job.output() == "ready\nall expired\n"


async def test_an_empty_datagram_is_not_lost_by_a_second_cut(job):
    before = "a, b = socket.socketpair(type=socket.SOCK_DGRAM); a.send(b'1'); a.send(b'')"
    await start_python(job, before, "print([b.recv(1), b.recv(1)], flush=True); time.sleep(1000)")
    for _ in range(2):
        with pytest.raises(CannotCut, match="an empty message"):
            await job.cut()
    job.go_on()
    await job.until_printed("[b'1', b'']")
    await job.move()


async def test_memory_with_an_unknown_flag_is_refused(job, monkeypatch):
    """As a later kernel's might be. The flag of a stack stands in for it."""
    monkeypatch.setattr(address_space, "_KNOWN_FLAGS", address_space._KNOWN_FLAGS - {b"gd"})
    address_space._arguments_for.cache_clear()
    await start_python(job, "")
    with pytest.raises(CannotCut, match="has memory with the kernel's flag 'gd'"):
        await job.cut()


async def test_what_a_rank_made_in_shared_memory_goes_with_its_incarnation(job):
    name = f"towline-test-{os.getpid()}"
    await start_python(job, f"import _posixshmem; _posixshmem.shm_open('/{name}', os.O_CREAT | os.O_RDWR)")
    await job.move()
    assert os.path.exists(f"/dev/shm/{name}")
    await job.close()
    assert not os.path.exists(f"/dev/shm/{name}")


async def test_a_process_that_uses_amx_is_refused(job, monkeypatch):
    """Few machines have AMX, so the bit of its tiles is added to what the process reports."""
    read_report = capture.Report.read

    def with_tiles(report):
        yield from read_report(report)
        assert report.registers & 3  # the true set has arrived: x87 or SSE is in use
        report.registers |= 1 << 18

    monkeypatch.setattr(capture.Report, "read", with_tiles)
    await start_python(job, "")
    with pytest.raises(CannotCut, match="is using AMX"):
        await job.cut()


async def test_a_thread_that_blocks_every_signal_is_refused(job, monkeypatch):
    monkeypatch.setattr(parking, "_LIMIT_S", 2)
    before = """
        block, blocked = ctypes.CDLL('libc.so.6').sigprocmask, threading.Event()
        def hide(): block(signal.SIG_BLOCK, b'\\xff' * 128, None); blocked.set(); time.sleep(1000)
        threading.Thread(target=hide, daemon=True).start(); blocked.wait()"""
    await start_python(job, before)
    with pytest.raises(CannotCut, match="a thread that blocks all signals"):
        await job.cut()
    job.go_on()
    assert await job.output() == "ready\n"


@pytest.mark.parametrize(
    "start",
    ["subprocess.Popen(['sleep', '100'])", "__import__('threading').Timer(1000, print).start()"],
    ids=["processes", "threads"],
)
async def test_too_many_processes_are_refused(job, monkeypatch, start):
    monkeypatch.setattr(capture, "MAX_THREADS", 2)
    await start_python(job, f"children = [{start} for _ in range(2)]")
    with pytest.raises(CannotCut, match="more than 2 processes and threads"):
        await job.cut()


async def test_a_handler_that_bypasses_the_shield_is_refused_for_good(job):
    await start_python(job, "libc = ctypes.CDLL('libc.so.6'); libc.sigset(signal.SIGTERM, libc.getpid)")
    with pytest.raises(CannotCut, match="the batch queue's would reach it") as refusal:
        await job.cut()
    assert refusal.value.lasting


async def test_ranks_that_share_memory_are_refused(job):
    (shared := job.directory / "m").write_text("x")
    await job.start(sys.executable, "-c", f"{PREAMBLE}m = mmap.mmap(os.open('{shared}', 2), 0){PAUSE}", ranks=2)
    for rank in range(2):
        await job.until_printed("ready", rank)
    shared.unlink()
    with pytest.raises(CannotCut, match="shares memory with another rank"):
        await job.cut()


async def test_a_connection_to_a_host_service_comes_back_closed(job, tmp_path_factory, monkeypatch):
    path = str(tmp_path_factory.mktemp("s") / "nss")
    monkeypatch.setattr(sockets, "HOST_SERVICES", (path,))
    with socket.create_server(path, family=socket.AF_UNIX):
        await start_python(job, f"s = socket.socket(socket.AF_UNIX); s.connect('{path}')", "print(s.recv(1))")
        await job.move()
        await job.move()
        job.go_on()
        assert await job.output() == "ready\nb''\n"


async def verdicts_of_three_cuts(job):
    verdicts = []
    for _ in range(3):
        with pytest.raises(CannotCut) as refusal:
            await job.cut()
        verdicts.append(refusal.value.lasting)
    return verdicts


async def test_an_obstacle_that_stays_becomes_lasting(job, monkeypatch):
    monkeypatch.setattr(refusals, "_LASTING_AFTER_S", 0)
    await start_python(job, REFUSED["holds a socket"])
    assert await verdicts_of_three_cuts(job) == [False, False, True]


@pytest.mark.parametrize(
    ("before", "lasting"),
    [
        ("os.openpty()", True),
        (REFUSED["holds a socket"], False),
        ("p = subprocess.Popen(['sh', '-c', 'exec 3</dev/ptmx; echo; sleep 100'], stdout=-1); p.stdout.read(1)", False),
    ],
)
async def test_unknown_state_of_the_program_itself_is_not_waited_for(job, monkeypatch, before, lasting):
    monkeypatch.setattr(refusals, "_PROBING_S", 0)
    await start_python(job, before)
    assert await verdicts_of_three_cuts(job) == [False, False, lasting]


async def test_a_late_obstacle_lasts_only_after_two_restarts_in_vain(job, monkeypatch):
    monkeypatch.setattr(refusals, "_LASTING_AFTER_S", 0)
    await start_python(job, "", f"{REFUSED['holds a socket']}; print('held', flush=True); time.sleep(1000)")
    checkpoint = await job.cut()
    for job.repeats in range(3):
        await job.restore(checkpoint)
        job.go_on()
        await job.until_printed("held")
        assert await verdicts_of_three_cuts(job) == [False, False, job.repeats == 2]


@pytest.mark.parametrize(("longest_pilot_s", "lasting"), [(100, True), (1000, False)])
def test_a_step_fails_on_an_obstacle_only_if_no_pilot_could_outlast_it(monkeypatch, longest_pilot_s, lasting):
    patience = refusals.Patience(0, longest_pilot_s)
    patience.step_started()
    for at_s in (10, 45, 90):
        monkeypatch.setattr(refusals, "now_s", lambda at_s=at_s: at_s)
        verdict = patience.judge(CannotCut("it holds a socket"))
    assert verdict.lasting == lasting and "it holds a socket" in str(verdict)


async def test_outside_inputs_and_libraries_travel_with_the_image(job, tmp_path):
    (tmp_path / "input").write_text("as it was")
    library = build("answer.c", tmp_path, "-shared", "-fPIC", "-DANSWER=1")
    await start_python(
        job,
        f"f = open('{tmp_path}/input'); library = ctypes.CDLL('{library}')",
        "print(f.read(), library.answer())",
    )
    checkpoint = await job.cut()
    await job.close()
    (tmp_path / "input").write_text("different")
    build("answer.c", tmp_path, "-shared", "-fPIC", "-DANSWER=2")
    await job.restore(checkpoint)
    await job.move()
    job.go_on()
    assert await job.output() == "ready\nas it was 1\n"


async def test_a_library_that_has_the_inode_number_of_one_from_before_a_move_is_not_taken_for_it(job, tmp_path):
    first, second = tmp_path / "first.so", tmp_path / "second.so"
    build("answer.c", tmp_path, "-shared", "-fPIC", "-DANSWER=1").rename(first)
    await start_python(
        job, f"first = ctypes.CDLL('{first}')", f"print(first.answer(), ctypes.CDLL('{second}').answer())"
    )
    checkpoint = await job.cut()
    await job.close()
    first.rename(second)
    second.write_bytes(build("answer.c", tmp_path, "-shared", "-fPIC", "-DANSWER=2").read_bytes())
    await job.restore(checkpoint)
    job.go_on()
    assert await job.output() == "ready\n1 2\n"


async def test_a_changed_input_that_is_too_large_to_travel_refuses_the_restore(job, tmp_path):
    subprocess.run(["truncate", "-s", "1025M", tmp_path / "large"], check=True)
    await start_python(job, f"f = open('{tmp_path}/large')")
    checkpoint = await job.cut()
    await job.restore(checkpoint)
    subprocess.run("cp large copy && mv copy large", shell=True, cwd=tmp_path, check=True)  # as at another site
    await job.restore(checkpoint)
    before = (tmp_path / "large").stat()
    with open(tmp_path / "large", "r+b") as file:
        file.seek(5 << 20)
        file.write(b"x")
    os.utime(tmp_path / "large", ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(CannotRestore, match="large, which is missing or different here"):
        await job.restore(checkpoint)


async def test_the_bundle_can_be_loaded_and_run_from_after_a_move(job):
    (job.bundle_source / "lib").mkdir()
    build("answer.c", job.bundle_source / "lib", "-shared", "-fPIC", "-DANSWER=42")
    (job.bundle_source / "second").write_text("#!/bin/sh\necho second\n")
    (job.bundle_source / "first").write_text(
        f"#!{sys.executable}\n{PREAMBLE}{PAUSE}print(ctypes.CDLL('answer').answer(), flush=True)\n"
        "subprocess.run(os.path.dirname(sys.argv[0]) + '/second')"
    )
    for name in ("first", "second"):
        (job.bundle_source / name).chmod(0o755)
    await job.start("first")
    await job.until_printed("ready")
    await job.move()
    job.go_on()
    assert await job.output() == "ready\n42\nsecond\n"


async def test_a_restore_is_refused_where_the_submitters_open_files_would_be_fewer(job, monkeypatch):
    settings = ProcessSettings(SETTINGS_VERSION, {}, 0o22, {resource.RLIMIT_NOFILE: 3000})
    (job.bundle_source / SETTINGS_FILE).write_bytes(msgspec.msgpack.encode(settings))
    await start_python(job, "pass", "pass")
    checkpoint = await job.cut()
    real = resource.getrlimit
    monkeypatch.setattr(resource, "getrlimit", lambda n: (2000, 2000) if n == resource.RLIMIT_NOFILE else real(n))
    with pytest.raises(OSError, match="submit it after `ulimit -n 2000`"):
        await job.restore(checkpoint)


BUSY_EPOLL = """
poll, (read_end, write_end), used, waiting, once = select.epoll(), os.pipe(), *(os.eventfd(1) for _ in range(3))
os.write(write_end, b"x")
for fd in (read_end, used):
    poll.register(fd, select.EPOLLIN | select.EPOLLET)
assert len(poll.poll(0)) == 2
poll.register(waiting, select.EPOLLIN | select.EPOLLET)
poll.register(once, select.EPOLLIN | select.EPOLLONESHOT)
"""


@pytest.mark.parametrize("moves", [0, 2])
async def test_an_epoll_keeps_the_edges_that_wait_and_no_others(job, moves):
    await start_python(job, BUSY_EPOLL, "print(sorted(dict(poll.poll(0))) == [waiting, once], poll.poll(0))")
    await job.cut()
    for _ in range(moves):
        await job.move()
    job.go_on()
    assert await job.output() == "ready\nTrue []\n"


async def test_a_restore_is_put_off_while_the_account_gets_only_small_pipes(job, monkeypatch):
    await start_python(job, "ends = os.pipe(); os.write(ends[1], bytes(50_000))")
    checkpoint, control = await job.cut(), fcntl.fcntl

    def keep_small(fd, command, *arguments):
        if command == fcntl.F_SETPIPE_SZ:
            control(fd, command, 8192)
            raise PermissionError
        return control(fd, command, *arguments)

    monkeypatch.setattr(fcntl, "fcntl", keep_small)
    with pytest.raises(records.NodeIsBusy, match="pipe-user-pages-soft"):
        await job.restore(checkpoint)


@pytest.mark.parametrize(("found", "then"), [("1", "123"), ("other", "other3"), ("x", "x3")])
async def test_a_log_that_an_earlier_stay_has_left_on_the_node_is_brought_up_to_date(job, tmp_path, found, then):
    (log := tmp_path / "local/log").parent.mkdir()
    job.env["TOWLINE_WRITABLE"] = str(log.parent)
    await start_python(job, f"log = open('{log}', 'ab', 0); log.write(b'12')", "log.write(b'3')")
    checkpoint = await job.cut()
    log.rename(tmp_path / "on-the-other-node")
    log.write_text(found)
    await job.restore(checkpoint)
    job.go_on()
    await job.output()
    assert log.read_text() == then


def test_running_out_of_open_files_is_told_with_the_limit_and_other_errors_as_they_are():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    assert f"`ulimit -n` of {most} is too low" in naming_the_limit(OSError(errno.EMFILE, "Too many open files"))
    assert naming_the_limit(OSError(errno.EIO, "no")) == "[Errno 5] no"
