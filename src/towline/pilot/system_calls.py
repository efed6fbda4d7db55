"""Every system call of x86-64 Linux, by what becomes of the state that it can leave behind when the job moves.

A call that is not here, as a later kernel's would be, is absent: the seccomp filter of pilot/files/tracing/filters.py
answers it with ENOSYS, as an older kernel does. File names without a folder are in pilot/image/.
"""

import enum
import itertools

FIRST_X32_CALL = 0x40000000


class Fate(enum.Enum):
    CARRIED = "a checkpoint holds it"
    SAME = "there is none that a program could tell from another node's"
    REFUSED = "a cut that meets it fails, with the cause and a remedy"
    ABSENT = "the call fails with ENOSYS from the start"


def _calls(fate: Fate, text: str) -> dict[int, tuple[str, Fate]]:
    return {int(number): (name, fate) for name, number in (word.split(":") for word in text.split())}


CALLS = {
    # Memory: address_space.py. A mapping with a flag that it does not know is refused.
    **_calls(
        Fate.CARRIED,
        "mmap:9 mprotect:10 munmap:11 brk:12 mremap:25 madvise:28 mlock:149 munlock:150 mlockall:151 munlockall:152 "
        "remap_file_pages:216 process_vm_writev:311 memfd_create:319 mlock2:325 process_madvise:440 mseal:462",
    ),
    # Descriptors and what they hold: open_files.py, sockets.py. Any kind that they do not know is refused.
    **_calls(
        Fate.CARRIED,
        "read:0 write:1 open:2 close:3 lseek:8 ioctl:16 pread64:17 pwrite64:18 readv:19 writev:20 pipe:22 dup:32 "
        "dup2:33 sendfile:40 socket:41 connect:42 accept:43 sendto:44 recvfrom:45 sendmsg:46 recvmsg:47 shutdown:48 "
        "bind:49 listen:50 socketpair:53 setsockopt:54 fcntl:72 flock:73 getdents:78 chdir:80 fchdir:81 umask:95 "
        "epoll_create:213 getdents64:217 epoll_wait:232 epoll_ctl:233 openat:257 splice:275 tee:276 vmsplice:278 "
        "epoll_pwait:281 timerfd_create:283 eventfd:284 timerfd_settime:286 accept4:288 eventfd2:290 "
        "epoll_create1:291 dup3:292 pipe2:293 preadv:295 pwritev:296 recvmmsg:299 sendmmsg:307 copy_file_range:326 "
        "preadv2:327 pwritev2:328 pidfd_open:434 close_range:436 pidfd_getfd:438 epoll_pwait2:441",
    ),
    # Watches on the job's own files: event_files.py. Any others are refused.
    **_calls(Fate.CARRIED, "inotify_init:253 inotify_add_watch:254 inotify_rm_watch:255 inotify_init1:294"),
    # Files: pilot/files/ rolls the job's directories back, and refuses changes outside them.
    **_calls(
        Fate.CARRIED,
        "truncate:76 ftruncate:77 rename:82 mkdir:83 rmdir:84 creat:85 link:86 unlink:87 symlink:88 chmod:90 "
        "fchmod:91 utime:132 mknod:133 setxattr:188 lsetxattr:189 fsetxattr:190 removexattr:197 lremovexattr:198 "
        "fremovexattr:199 utimes:235 mkdirat:258 mknodat:259 futimesat:261 unlinkat:263 renameat:264 linkat:265 "
        "symlinkat:266 fchmodat:268 utimensat:280 fallocate:285 renameat2:316",
    ),
    # Processes and threads: capture.py, native/image/resume.c.
    **_calls(
        Fate.CARRIED,
        "clone:56 fork:57 vfork:58 execve:59 exit:60 wait4:61 setpgid:109 setsid:112 futex:202 set_tid_address:218 "
        "exit_group:231 waitid:247 set_robust_list:273 execveat:322 rseq:334 clone3:435",
    ),
    # Signals: pending.py, and signals.c, pending.c and stacks.c in native/image/.
    **_calls(
        Fate.CARRIED,
        "rt_sigaction:13 rt_sigprocmask:14 rt_sigreturn:15 kill:62 rt_sigtimedwait:128 rt_sigqueueinfo:129 "
        "sigaltstack:131 tkill:200 tgkill:234 rt_tgsigqueueinfo:297 pidfd_send_signal:424",
    ),
    # Timers, limits and settings: capture.py, limits.py, native/image/settings.c.
    **_calls(
        Fate.CARRIED,
        "alarm:37 setitimer:38 personality:135 setpriority:141 sched_setparam:142 sched_setscheduler:144 prctl:157 "
        "arch_prctl:158 setrlimit:160 timer_create:222 timer_settime:223 timer_delete:226 prlimit64:302 "
        "sched_setattr:314 membarrier:324",
    ),
    # Waits in progress: native/image/continuation.c.
    **_calls(
        Fate.CARRIED,
        "poll:7 select:23 pause:34 nanosleep:35 rt_sigsuspend:130 restart_syscall:219 clock_nanosleep:230 "
        "pselect6:270 ppoll:271",
    ),
    # They only ask.
    **_calls(
        Fate.SAME,
        "stat:4 fstat:5 lstat:6 access:21 mincore:27 getitimer:36 getpid:39 getsockname:51 getpeername:52 "
        "getsockopt:55 uname:63 getcwd:79 readlink:89 gettimeofday:96 getrlimit:97 getrusage:98 sysinfo:99 times:100 "
        "getuid:102 syslog:103 getgid:104 geteuid:107 getegid:108 getppid:110 getpgrp:111 getgroups:115 getresuid:118 "
        "getresgid:120 getpgid:121 getsid:124 capget:125 rt_sigpending:127 ustat:136 statfs:137 fstatfs:138 sysfs:139 "
        "getpriority:140 sched_getparam:143 sched_getscheduler:145 sched_get_priority_max:146 "
        "sched_get_priority_min:147 sched_rr_get_interval:148 quotactl:179 gettid:186 getxattr:191 lgetxattr:192 "
        "fgetxattr:193 listxattr:194 llistxattr:195 flistxattr:196 time:201 sched_getaffinity:204 timer_gettime:224 "
        "timer_getoverrun:225 clock_gettime:228 clock_getres:229 get_mempolicy:239 ioprio_get:252 newfstatat:262 "
        "readlinkat:267 faccessat:269 get_robust_list:274 timerfd_gettime:287 name_to_handle_at:303 getcpu:309 "
        "process_vm_readv:310 kcmp:312 sched_getattr:315 getrandom:318 statx:332 faccessat2:439 quotactl_fd:443 "
        "cachestat:451 statmount:457 listmount:458 lsm_get_self_attr:459 lsm_list_modules:461 getxattrat:464 "
        "listxattrat:465 file_getattr:468",
    ),
    # They change only speed, or what is on the node's disk and not just in its cache.
    **_calls(
        Fate.SAME,
        "sched_yield:24 msync:26 fsync:74 fdatasync:75 sync:162 readahead:187 sched_setaffinity:203 fadvise64:221 "
        "mbind:237 set_mempolicy:238 ioprio_set:251 migrate_pages:256 sync_file_range:277 move_pages:279 syncfs:306 "
        "uretprobe:335 uprobe:336 process_mrelease:448 set_mempolicy_home_node:450",
    ),
    # They can change nothing without a privilege, which no job has.
    **_calls(
        Fate.SAME,
        "chown:92 fchown:93 lchown:94 setuid:105 setgid:106 setreuid:113 setregid:114 setgroups:116 setresuid:117 "
        "setresgid:119 setfsuid:122 setfsgid:123 capset:126 vhangup:153 pivot_root:155 adjtimex:159 acct:163 "
        "settimeofday:164 mount:165 umount2:166 swapon:167 swapoff:168 reboot:169 sethostname:170 setdomainname:171 "
        "iopl:172 ioperm:173 init_module:175 delete_module:176 clock_settime:227 kexec_load:246 fchownat:260 "
        "open_by_handle_at:304 clock_adjtime:305 finit_module:313 kexec_file_load:320 open_tree:428 move_mount:429 "
        "fsopen:430 fsconfig:431 fsmount:432 fspick:433 mount_setattr:442 open_tree_attr:467",
    ),
    # Linux no longer has them, or they need something that only an absent call makes.
    **_calls(
        Fate.SAME,
        "uselib:134 _sysctl:156 create_module:174 get_kernel_syms:177 query_module:178 nfsservctl:180 getpmsg:181 "
        "putpmsg:182 afs_syscall:183 tuxcall:184 security:185 io_destroy:207 io_getevents:208 io_submit:209 "
        "io_cancel:210 get_thread_area:211 lookup_dcookie:212 epoll_ctl_old:214 epoll_wait_old:215 vserver:236 "
        "pkey_mprotect:329 pkey_free:331 io_pgetevents:333 io_uring_enter:426 io_uring_register:427 "
        "landlock_add_rule:445 landlock_restrict_self:446",
    ),
    # Objects of the node: node_objects.py.
    **_calls(
        Fate.REFUSED,
        "shmget:29 shmat:30 shmctl:31 semget:64 semop:65 semctl:66 shmdt:67 msgget:68 msgsnd:69 msgrcv:70 msgctl:71 "
        "semtimedop:220 mq_open:240 mq_unlink:241 mq_timedsend:242 mq_timedreceive:243 mq_notify:244 "
        "mq_getsetattr:245",
    ),
    # Descriptors of other kinds: open_files.py.
    **_calls(
        Fate.REFUSED,
        "perf_event_open:298 fanotify_init:300 fanotify_mark:301 bpf:321 userfaultfd:323",
    ),
    # Namespaces, sandboxes and debuggers: isolation.py.
    **_calls(
        Fate.REFUSED,
        "ptrace:101 chroot:161 unshare:272 setns:308 seccomp:317",
    ),
    # They would change files unseen.
    **_calls(
        Fate.ABSENT,
        "io_setup:206 io_uring_setup:425 openat2:437 fchmodat2:452 setxattrat:463 removexattrat:466 file_setattr:469",
    ),
    # No cut could see or save their state, and their users do without them on other kernels.
    **_calls(
        Fate.ABSENT,
        "modify_ldt:154 set_thread_area:205 add_key:248 request_key:249 keyctl:250 pkey_alloc:330 "
        "landlock_create_ruleset:444 memfd_secret:447 map_shadow_stack:453 lsm_set_self_attr:460",
    ),
    # They would go round the translation of signals or of deadlines.
    **_calls(
        Fate.ABSENT,
        "signalfd:282 signalfd4:289 futex_waitv:449 futex_wake:454 futex_wait:455 futex_requeue:456",
    ),
}


def absent_ranges() -> list[range]:
    """The numbers of absent calls, those without a class included, up to the first of the x32 interface."""
    present = sorted(number for number, (_, fate) in CALLS.items() if fate is not Fate.ABSENT)
    gaps = (range(below + 1, above) for below, above in itertools.pairwise([*present, FIRST_X32_CALL]))
    return [gap for gap in gaps if gap]
