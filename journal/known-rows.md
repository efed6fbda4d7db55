# What became of each bug that was admitted or suspected at 1d6c495b

A model read that release's known issues, tests, journal and CI's refusals, and listed every way in which they said or suspected that Towline goes wrong.
These tables give each row's outcome. A link leads to the bug's own file. An open bug's test is `tests/known_issues/cases/NAME/`, or carries that name in `tests/known_issues/test_*.py`.
"Not tried" means that nobody has tried to show it since, and says nothing of whether it is a bug.

## A. The 39 known issues of that release

| Id | What goes wrong | Outcome |
|---|---|---|
| A1 | A job of the stand-ins missed an input that came late. | Fixed: [stand-in-job-misses-late-input](bugs/stand-in-job-misses-late-input.md). |
| A2 | Equal writes hid a lost update. | Fixed: [equal-writes-hide-a-lost-update](bugs/equal-writes-hide-a-lost-update.md). |
| A3 | A program that the profile ran could act on one value of a variable. | Fixed: [profiles-program-reads-a-variable](bugs/profiles-program-reads-a-variable.md). |
| A4 | A move can build on a cut that a disk has damaged in silence. | Open, with a test: [move-builds-on-a-damaged-cut](bugs/move-builds-on-a-damaged-cut.md). |
| A5 | A finished output that no store has room for is lost with its pilot. | Open, with a test: [finished-output-is-made-again](bugs/finished-output-is-made-again.md). |
| A6 | On very many nodes, two ranks can have one process id. | Fixed: [many-nodes-share-process-ids](bugs/many-nodes-share-process-ids.md). |
| A7 | checkpoint-ends-undecoded-wait. | Open, with a test: [checkpoint-ends-undecoded-wait](bugs/checkpoint-ends-undecoded-wait.md). |
| A8 | After a move, an epoll that had another event waiting reports a used-up edge again. | Open, with a test: [busy-epoll-repeats-an-edge](bugs/busy-epoll-repeats-an-edge.md). |
| A9 | A shared robust mutex stays locked if a process from before a move dies with it. | Open, with a test: [shared-robust-mutex-stays-locked](bugs/shared-robust-mutex-stays-locked.md). |
| A10 | A program built with Intel MPI aborts at its 2,046th communicator. | Open, with a test: [intel-runs-out-of-communicators](bugs/intel-runs-out-of-communicators.md). |
| A11 | long-flood-runs-out-of-memory. | Open, with a test: [long-flood-runs-out-of-memory](bugs/long-flood-runs-out-of-memory.md). |
| A12 | collective-waits-for-neighbour. | Open, with a test: [collective-waits-for-neighbour](bugs/collective-waits-for-neighbour.md). |
| A13 | A long send that Intel MPI buffers can still hang. | Partly fixed, and the rest is open with a test: [intel-long-send-waits-for-receive](bugs/intel-long-send-waits-for-receive.md). |
| A14 | A scatter into a larger room aborts, and so does an alltoall whose ranks send different sizes. | Open, with a test: [scatter-with-room-aborts](bugs/scatter-with-room-aborts.md). |
| A15 | A logical `MPI_Accumulate` of a real type aborts. | Open, with a test: [logical-accumulate-of-reals-aborts](bugs/logical-accumulate-of-reals-aborts.md). |
| A16 | intel-aliased-collective-is-accepted. | Open, with a test: [intel-aliased-collective-is-accepted](bugs/intel-aliased-collective-is-accepted.md). |
| A17 | open-mpi-cannot-connect. | Open, with a test: [open-mpi-cannot-connect](bugs/open-mpi-cannot-connect.md). |
| A18 | comm-join-fails-across-sites. | Fixed: [comm-join-fails-across-sites](bugs/comm-join-fails-across-sites.md). |
| A19 | A job that e28670a launched still crashes on two long puts. | Open, with a test: [old-releases-job-crashes-on-long-puts](bugs/old-releases-job-crashes-on-long-puts.md). |
| A20 | A pilot can start beyond `node_limit`. | Open, with a test: [pilot-starts-beyond-node-limit](bugs/pilot-starts-beyond-node-limit.md). |
| A21 | static-tool-cannot-print-to-a-batch-log. | Fixed: [static-tool-cannot-print-to-a-batch-log](bugs/static-tool-cannot-print-to-a-batch-log.md). |
| A22 | `ld.so --library-path DIR PROGRAM` exits with status 127. | Fixed: [loaders-own-library-path-fails](bugs/loaders-own-library-path-fails.md). |
| A23 | A command that only a Makefile names stays behind. | Fixed: [command-in-makefile-stays-behind](bugs/command-in-makefile-stays-behind.md). |
| A24 | A leg cannot deliver a name that an earlier leg has removed. | Fixed: [remade-file-waits-to-be-delivered](bugs/remade-file-waits-to-be-delivered.md). |
| A25 | A job cannot write in a folder that was made to hold a dataset. | Fixed: [inner-datasets-parent-is-read-only](bugs/inner-datasets-parent-is-read-only.md). |
| A26 | A relative link into a dataset dangles after a fetch elsewhere. | Fixed: [link-into-inner-dataset-dangles](bugs/link-into-inner-dataset-dangles.md). |
| A27 | A delivered link leaves a needless `.yours`. | Fixed: [delivered-link-gets-needless-copy](bugs/delivered-link-gets-needless-copy.md). |
| A28 | A key counts a program that its own job has made. | Open, with a test: [key-counts-program-that-job-made](bugs/key-counts-program-that-job-made.md). |
| A29 | The success check doubts a model without MPI. | Open, with a test: [success-check-doubts-serial-model](bugs/success-check-doubts-serial-model.md). |
| A30 | A script's own `echo` is taken for a trace that has no prompt. | Open, with a test: [echo-is-taken-for-a-trace](bugs/echo-is-taken-for-a-trace.md). |
| A31 | An exit status of 132 passes for SIGILL. | Open, with a test: [exit-132-passes-for-sigill](bugs/exit-132-passes-for-sigill.md). |
| A32 | A pilot that no agent watches can spend beyond the budget. | Partly fixed, and the rest is open with a test: [unwatched-pilot-overruns-budget](bugs/unwatched-pilot-overruns-budget.md). |
| A33 | Stores keep unneeded chunks for an ended job whose last files are gone. | Open, with a test: [missing-last-files-keep-garbage](bugs/missing-last-files-keep-garbage.md). |
| A34 | A full store could not free a pack of which little was needed. | Open, with a test: [full-store-keeps-thin-packs](bugs/full-store-keeps-thin-packs.md). |
| A35 | A home from a backup exports a credential that has been revoked since. | Open, with a test: [restored-home-exports-revoked-credential](bugs/restored-home-exports-revoked-credential.md). |
| A36 | Two sound replicas answer nothing until the third is back. | Open, with a test: [two-sound-replicas-never-start](bugs/two-sound-replicas-never-start.md). |
| A37 | A restarted lone coordinator waits for every witness. | Fixed for one absent server. The rest is open with a test: [restarted-coordinator-waits-for-absent-site](bugs/restarted-coordinator-waits-for-absent-site.md). |
| A38 | A job at a silent site stood still for three times its uncopied work. | Partly fixed, and the rest is open with a test: [silent-site-pauses-beyond-patience](bugs/silent-site-pauses-beyond-patience.md). |
| A39 | A healthy member is listed as silent. | Fixed: [quiet-member-is-listed-as-silent](bugs/quiet-member-is-listed-as-silent.md). |

## B. Bugs that only the journal admitted

| Id | What goes wrong | Outcome |
|---|---|---|
| B1 | A file that the user has removed still reaches a later job of the stand-ins. | Fixed: [follower-gets-file-you-removed](bugs/follower-gets-file-you-removed.md). |
| B2 | With no MPI in any leg, a last step that prints the logs hides a failed leg from the success check. | Fixed for like commands: [earlier-serial-leg-passes-success-check](bugs/earlier-serial-leg-passes-success-check.md). The rest is open, with a test: [unlike-serial-leg-passes-success-check](bugs/unlike-serial-leg-passes-success-check.md). |
| B3 | The trace of a script that the job wrote passes the success check. | Fixed: [generated-scripts-trace-passes-success-check](bugs/generated-scripts-trace-passes-success-check.md). Fixed: [trace-of-trap-passes-success-check](bugs/trace-of-trap-passes-success-check.md). |
| B4 | An earlier leg's words pass the success check if the legs run without a launcher. | Fixed for like commands: [earlier-serial-leg-passes-success-check](bugs/earlier-serial-leg-passes-success-check.md). The rest is open, with a test: [unlike-serial-leg-passes-success-check](bugs/unlike-serial-leg-passes-success-check.md). |
| B5 | The copy of `tail -f log >copy &` is short if another node writes the log. | It did not show, for short lines on two nodes. A like fault did. Fixed: [copy-behind-tail-is-empty](bugs/copy-behind-tail-is-empty.md). |
| B6 | A quoted cell inside double quotes runs as code. | Fixed: [quoted-cell-inside-a-sentence-runs-as-code](bugs/quoted-cell-inside-a-sentence-runs-as-code.md). |
| B7 | With an exported function, `x=$(false; echo a)` no longer fails `--before`. | No bug in that form: the job fails with or without a function. The shells differ only where the status is tested, as before an "or", and [the manual names both](../docs/jobs.md). |
| B8 | A late input goes unreported after many vain looks or if clocks differ, and a namesake in another folder raises a false alarm. | Fixed: [many-looks-hide-a-late-input](bugs/many-looks-hide-a-late-input.md), [neighbours-stop-file-fails-run](bugs/neighbours-stop-file-fails-run.md), [unchecked-job-passes-in-silence](bugs/unchecked-job-passes-in-silence.md). The clocks are a [stated limit](../docs/workflows.md#stale-versions). The new check had two more gaps. Fixed: [second-read-misses-your-edit](bugs/second-read-misses-your-edit.md), [listing-misses-your-change](bugs/listing-misses-your-change.md). |
| B9 | A branch's changed file counts as read if `cp` reads it. | Fixed: [copy-of-branch-file-passes-for-a-read](bugs/copy-of-branch-file-passes-for-a-read.md). |
| B10 | A repeat under a key returns the old job although a file has been made since. | It did not show for ended jobs on one machine: a new file refused the repeat, whether the job had named it, computed its name or used a glob. Running jobs at other sites, and a folder's time, were not tried. |
| B11 | An inline `getpid` gives the node's id in a jump table, or in code that is made at run time. | One jump table was tried, and rightly refused. Code made at run time is a [stated limit](../docs/files.md#static-programs-go-programs-and-raw-system-calls). |
| B12 | A deferred file reads as missing if a link on its way is replaced during the call. | Not tried. |
| B13 | A change to a node's copy, from outside the job and through a hard link, is not found by the next cut. | It did not show: among 3,000 files on one node, the next cut failed the job and named the file. Where a cut does miss it, [it holds what the job wrote](audit-by-watches.md). |
| B14 | A large input that is written twice in a second is submitted with old bytes, if the file server's clock lags. | It did not show on a local disk, where four edits of an 80 MB input, each just before a submission, all arrived. A lagging file server was not tried, for lack of one. |
| B15 | Before Linux 5.8, raw mappings go stale and raw looks see the node. | Not tried: it needs such a kernel. A [stated limit](../docs/files.md#static-programs-go-programs-and-raw-system-calls) of `--raw-calls allow`. |
| B16 | An abstract socket that serves as a lock has a winner on each node. | Fixed: [abstract-socket-lock-has-two-winners](bugs/abstract-socket-lock-has-two-winners.md). |
| B17 | A static tool, `/proc/ID/fd/N` or a subfolder evades the owner's check in `/dev/shm`. | Fixed: [shm-owner-check-misses-static-tools](bugs/shm-owner-check-misses-static-tools.md). |
| B18 | A `dlopen` that a move interrupts may take one library for another. | Not tried. |
| B19 | Another process's `/proc/ID/exe` gives the program that has replaced its own. | Fixed: [other-processes-exe-is-its-replacement](bugs/other-processes-exe-is-its-replacement.md). |
| B20 | A launcher with no stand-in is not found, and the script completes without its model. | No bug: the script does the same under any queue that lacks that launcher. |
| B21 | `wait` and `fetch` exit 0 for a job that missed a late input. | Fixed: [late-forcing-file-reads-as-absent](bugs/late-forcing-file-reads-as-absent.md). |
| B22 | A checkpoint counts with a damaged chunk at its second site. | For new chunks, fixed: [copy-counts-before-it-is-read-back](bugs/copy-counts-before-it-is-read-back.md). Rot in a reused chunk is a [stated limit](../docs/storage.md#what-is-checked). |
| B23 | A rerun, or a job that a script submits, is acknowledged without counting its dataset's copies again. | Fixed: [scripts-job-is-accepted-with-one-dataset-copy](bugs/scripts-job-is-accepted-with-one-dataset-copy.md). |
| B24 | After a store is wiped, archived jobs' data has one copy until a whole audit ends, which with 83,000 roots was never seen. | [Fixed](bugs/archive-repair-waits-for-the-audit.md). |
| B25 | A cut that a node took by itself is forgotten when two servers restart. | Fixed: [self-saved-cut-is-forgotten-at-a-restart](bugs/self-saved-cut-is-forgotten-at-a-restart.md). |
| B26 | Revoking a `local` site's agent loses unsaved work, and `down` names the wrong cause. | No loss: the nodes saved the job by themselves. At the release `down` waited 100 s and gave a false warning, which has no test and was not tried again. |
| B27 | A drain loses work while the other site's store is full. | Fixed: [drain-discards-work-while-a-store-is-full](bugs/drain-discards-work-while-a-store-is-full.md). |
| B28 | If a fault holds up a delivery's end, pieces stay in `.towline-delivery`, and delivered files in the stores. | The pieces, fixed: [held-up-delivery-is-never-cleared-up](bugs/held-up-delivery-is-never-cleared-up.md). The stores' copies are a [stated limit](../docs/delivery.md#when-the-stores-let-go), which costs room until `remove`, and no data. Not tried again. |
| B29 | Nothing deletes `.towline-delivery/earlier-jobs`. | A [stated limit](../docs/delivery.md#the-folder-towline-delivery). |
| B30 | A fenced job can signal another user's processes, and test a guessed name. | A [stated limit](../docs/security.md#privacy-between-users). Not tried. |
| B31 | etcd accepts a revoked credential that an earlier release issued. | A [stated limit](../docs/security.md#revoking-a-credential), which `revoke` reports. Not tried. |
| B32 | A secret in a variable with an ordinary name is stored unencrypted. | A [stated limit](../docs/software.md#environment-and-limits). |
| B33 | `add-site --daemons batch` stops the service. | While its job is queued, fixed: [add-site-with-queued-daemons-stops-service](bugs/add-site-with-queued-daemons-stops-service.md). It still does so for three minutes if the compute nodes have no way out. Fixed: [batch-site-without-a-route-stops-service](bugs/batch-site-without-a-route-stops-service.md). |
| B34 | A fetch waits without a limit for a server whose reads hang. | Fixed: [hung-reads-at-one-store-hang-fetch](bugs/hung-reads-at-one-store-hang-fetch.md), [hung-reads-at-one-store-stop-jobs](bugs/hung-reads-at-one-store-stop-jobs.md), [hung-reads-at-one-store-block-submissions](bugs/hung-reads-at-one-store-block-submissions.md). |
| B35 | A delivery waits while its one store server is down, though the site has another. | A [stated limit](../docs/delivery.md#when-dir-is-full-missing-or-out-of-reach). Not tried. |
| B36 | An accumulate never reaches a target that spins with no MPI call, where `mpiexec` on one node delivers it. | Open, with a test: [mpich-accumulate-waits-for-spinning-target](bugs/mpich-accumulate-waits-for-spinning-target.md). |
| B37 | A process that spins and cannot park keeps its job without checkpoints. | Not tried. |
| B38 | A thread that wakes on a timer hides a deadlock. | Fixed: [heartbeat-thread-hides-a-deadlock](bugs/heartbeat-thread-hides-a-deadlock.md). |
| B39 | A wait with a time limit passes for stuck. | Fixed: [timed-wait-passes-for-stuck](bugs/timed-wait-passes-for-stuck.md). |
| B40 | Under PBS, one broken node can keep a job off an idle cluster. | Not tried: it needs a real PBS. |
| B41 | A mount that dies between its test and its listing holds `submit` up. | Open, with a test: [mount-that-dies-holds-submit-up](bugs/mount-that-dies-holds-submit-up.md). |
| B42 | If the node of a site's daemons stays off, its store needs a person to start again. | A [stated limit](../docs/strict-centres.md), since two servers must never share a `path`. |
| B43 | An index of version 1 cannot be migrated on a full disk. | Open, with a test: [first-releases-index-needs-room](bugs/first-releases-index-needs-room.md). |
| B44 | A rank's own SIGKILL passes for a node's fault. | Fixed: [ranks-own-sigkill-runs-job-three-times](bugs/ranks-own-sigkill-runs-job-three-times.md). |
| B45 | A watchdog `(sleep 1h; kill $$) &`, or `ssh-agent`, fails a finished job after `--linger`. | No bug, and a [stated limit](../docs/jobs.md#background-processes). In a rank both fail the job and keep its files, where MPICH's `mpiexec` waits for them too. A batch script with the watchdog completes, unless `--linger` is given. |
| B46 | A purge that goes by modification times takes a running job's old inputs from its node. | Fixed: [purge-by-age-takes-running-jobs-input](bugs/purge-by-age-takes-running-jobs-input.md). |
| B47 | `uv run`, astropy, joblib and `script` fail a job. | Fixed: [astropy-and-joblib-fail-the-job](bugs/astropy-and-joblib-fail-the-job.md). `uv run` fails loudly, and ran with [the manual's remedy](../docs/files.md#what-is-refused). `script` fails, and the job goes on. |
| B48 | `scontrol requeue`, `sinfo` and `sshare` fail a batch script. A `#!/bin/sh` script that counts on bash goes wrong. | The first is a [stated limit](../docs/batch-scripts.md#the-queues-commands). The second is no bug, by reading: `/bin/sh` was dash on that machine, with or without Towline. |
| B49 | A signal mask that an inline `syscall` sets kills a rank on a provider. | Fixed: [inline-signal-mask-kills-rank-on-provider](bugs/inline-signal-mask-kills-rank-on-provider.md). |
| B50 | With Intel MPI, a scatter of zero items into a larger room aborts. | No bug: it aborts under Intel's own launcher too. |
| B51 | With `--needs-at-least` and `*.nc`, an unchanged `grid.nc` fails the analysis once a member has failed. | A [stated limit](../docs/ensembles.md#members-that-fail). Not tried. |
| B52 | After lost work, a name with a time in it has the next put or signal refused. | It shows, and the refusal has a remedy that works. A [stated limit](../docs/steering.md). |
| B53 | A later leg's login differs from a real one in 7 of 16 chains with modules: six lack an entry of `MANPATH`, and one is refused. | Those chains were not run again. A like fault, fixed: [profiles-program-reads-a-variable](bugs/profiles-program-reads-a-variable.md). Open, with a test: [profiles-library-reads-a-variable](bugs/profiles-library-reads-a-variable.md). |
| B54 | Installing any package refuses an honest repeat under a key. | It shows for a `tcsh` script, which lists its `PATH`. A [stated limit](../docs/jobs.md#repeats-under-a-key). |
| B55 | Two members that fail by themselves set a sound node aside. Strikes are lost at a change of leader. | The first did not show, in one sweep of 24 members. The second was not tried. |
| B56 | A job's last line keeps U+202E and the rest of an escape, and is missing after 9 MB of blank lines. | The first two are [fixed](bugs/quiet-member-is-listed-as-silent.md) for the command line, and the web page was not tried. The blank lines are not fixed, and have no test. |
| B57 | A script that sends no message runs on without a lease. | No harm showed: a cut-off script made no write, file, folder or link after its lease. |
| B58 | A site that its budget has closed does not open for a spanning job that it could afford. | Open, with a test: [closed-budget-strands-spanning-job](bugs/closed-budget-strands-spanning-job.md). |
| B59 | `logs` misses a rewritten output file whose first 4 KiB are unchanged. | Fixed: [logs-keeps-old-end-of-rewritten-output](bugs/logs-keeps-old-end-of-rewritten-output.md). |

## C. Suspicions, and failures that had never been run down

| Id | What was seen or suspected | Outcome |
|---|---|---|
| C1 | `apply` removes a site that has the last copy of a result. | Fixed: [apply-removes-last-copies](bugs/apply-removes-last-copies.md). |
| C2 | `apply` drops the warning that a job could not be checkpointed. | Fixed: [apply-drops-work-in-silence](bugs/apply-drops-work-in-silence.md). |
| C3 | An adopted site's daemons stay stopped if its `up` fails and its file is unchanged. | Not tried. |
| C4 | `apply` had never removed a site, resumed an upgrade or run with three coordinators. | Fixed: [apply-stops-the-whole-service](bugs/apply-stops-the-whole-service.md), [apply-leaves-revoked-coordinator-in-etcd](bugs/apply-leaves-revoked-coordinator-in-etcd.md), [failed-apply-leaves-sites-apart](bugs/failed-apply-leaves-sites-apart.md), [next-upgrade-holds-no-job](bugs/next-upgrade-holds-no-job.md), [upgrade-with-removed-site-cannot-save-jobs](bugs/upgrade-with-removed-site-cannot-save-jobs.md). |
| C5 | `add-site --via --daemons batch` had not returned after nine minutes. | It did not show: with a real sshd and Slurm, the command took 44 s, and a job then ran. |
| C6 | cron on another host could start a site during a backup. | Fixed: [backup-is-not-still-at-batch-site](bugs/backup-is-not-still-at-batch-site.md). |
| C7 | Nothing keeps a second server off a store's `path`. | Fixed: [two-stores-share-one-path](bugs/two-stores-share-one-path.md). |
| C8 | A counted checkpoint was whole at one site only, in a campaign of faults. | No loss, by reading, though the manual says that a job keeps its newest checkpoint until it has ended. A job drops its checkpoints once its output counts, though it reads as running until it has delivered. The checker's excuse is [narrowed to that](excuses-in-fault-tests.md). The seed was not run again. |
| C9 | In that campaign, four legs' last `hist.index` was "never delivered". | No bug, by [that run's record](final-promise-check.md): the watch began after the next leg had replaced the file, with the right bytes. The seed was not run again. |
| C10 | Three members lost both copies of a dataset's file, and only one failed for it. | No bug. With both copies changed under three real jobs, the one that had read the file before got the old bytes again, the one that never read it completed, and the one that read it first then failed with its name. |
| C11 | A delivery on three sites restarted seven times at one site. | It did not show, with 800 MB through quotas of 150 MB on three sites. |
| C12 | A script of 1,000 steps ended before its last step. | It did not show in two runs, in the second of which each step's output was compared. |
| C13 | A benchmark waited ten minutes for ranks that were not there. | Not tried. |
| C14 | ROMS printed other results than under `mpiexec` in two cases. | It did not show with small grids of ROMS's benchmark on one node. On 2 x 2, 2 x 3 and 3 x 2 tiles, the 200 steps' figures were those of MPICH 4.0's `mpiexec`, and other lines came in another order. For the last two, all 77 variables of the restart file were compared, and were equal to the bit. The 24 ranks of one original case were not tried. |
| C15 | Under Open MPI a random test stopped near an `MPI_Ialltoallv` on `MPI_COMM_SELF`. | It did not show, in 20,000 such calls under each of Open MPI and MPICH. |
| C16 | Fifteen lines that differed under Intel MPI were put down to the order of additions. | Not tried: the program is lost. |
| C17 | Two of six campaigns stalled with `setgid` on a provider, for a cause that was only reasoned. | Not tried. |
| C18 | One test run in ten passed a branch that never read its changed file. | It did not show: 32 of 32 such members failed. |
| C19 | A fenced program might mislead its proxy with links or a forged table. | The links, fixed: [proxy-follows-fenced-jobs-link](bugs/proxy-follows-fenced-jobs-link.md). Forged tables are a [stated limit](../docs/security.md#privacy-between-users). |
| C20 | At full size, a replica's return was never seen to end, and a lone coordinator's restart failed. | Not tried. |
| C21 | One guest in about 25 of the verbs test spun for half an hour. qemu is suspected. | Not tried. |
| C22 | A site read 20 chunks for 16. | Not tried. |
| C23 | `test_churn.py` and NetPIPE run out of their 90 s under load. | NetPIPE's test [timed the machine](changed-tests/netpipe.md). The other was not tried. |
| C24 | A freshly started child hung once in `guard.py`. | Not tried. |
| C25 | A process that `--before` leaves with its stdout open holds the ranks back. | It shows. A [stated limit](../docs/jobs.md#background-processes), of 6 minutes. |
| C26 | The trial cut may fail a short job whose `--before` leaves a process with a socket. | It did not show on one node. Two were not tried. |
| C27 | An early signal to `run` left something in `$TMPDIR`, 4 times in 46. | It did not show, in 14 runs. |
| C28 | A member waited 25 s for slots, and a link stayed booked. Short wall limits may end a budget's pilots early. | Not tried. |
| C29 | A pilot ended 2 s after it was told to, and overran its budget. | Not tried. |
| C30 | Three of the scheduler's decisions took over 0.5 s. A simulated member stood still for 59 h. | Not tried. |
| C31 | 5,120 ranks of Open MPI take over two minutes to their first step. | Not tried. |
| C32 | A case of HDF5 reading another file after a move could not set itself up. Two cases of cancels and budgets were judged not to apply. | The HDF5 case ran and passed. The other two were not tried. |
| C33 | RDMA hardware, `cxi`, `efa`, `opx`, `psm3`, a real PBS, NFS, Lustre and Cray's launchers had never been run. | Fixed: [psm3-never-passes-its-check](bugs/psm3-never-passes-its-check.md). PBS was [read against its source](bugs/pbs-provider-against-its-source.md). The rest was not tried, for lack of them. |
| C34 | The command line, `--writes`, `branch`, quotas, upgrades, the fence and more had never been run under faults. | No one suspicion. What testers have since found in these parts is in `bugs/`. |
| C35 | Seed 44 of the simulation with `--ensembles --events 2` reports collected data. | It replayed at the release, and a tester judged it the checker's fault: see [its file](bugs/rot-beside-a-surplus-sweep.md). |
| C36 | Seed 60086 with the same options fails. | At the release a tester found that it leaks room, and loses nothing. Not run again. |

## D. Excuses in the fault tests

See [excuses-in-fault-tests](excuses-in-fault-tests.md).

## E. Failures in CI

| Id | What was seen | Outcome |
|---|---|---|
| E1 | In a campaign of faults, a rank's `popen` gave nothing. | The campaign had probably killed that child, since a directed kill gave the same words. Not tried again. |
| E2 | In a campaign of deliveries, no process had been restored. | No fault had struck a pilot, and the test now adds one. Not tried again. |
| E3 | Equal chunks that arrived together each reserved room. The fix left out packs that nodes write themselves. | It shows, and costs only a cut. Four nodes with the same 169 MB filled a quota of 400 MB, since a pack keeps its duplicates. That cut failed, and the next counted 4 s later. A cut before a pilot's end was not tried. It has no test: in five later runs on four real proxies, with 15 MB under 55 MB and 169 MB under 400 MB, the first cut was stored. |

## What the fixes left over

A model searched the journal's new text for words such as "left", "still" and "not covered", so a remainder in other words may be missing.
Those that already had a file of their own are not repeated. The [other leads](leads-after-the-fixes.md) have not been tried.

| What goes wrong | Noted in | Outcome |
|---|---|---|
| A write just before a delivery's rename is lost. | [delivery-records-and-seals](delivery-records-and-seals.md) | Fixed: [edit-just-before-delivery-is-lost](bugs/edit-just-before-delivery-is-lost.md). |
| So is a later one through an open descriptor. | [delivery-records-and-seals](delivery-records-and-seals.md) | Open, with a test: [write-to-replaced-delivered-file-is-lost](bugs/write-to-replaced-delivered-file-is-lost.md). |
| A file that is made private keeps an open ledger. | [ledger-stops-a-copy-of-its-destination](bugs/ledger-stops-a-copy-of-its-destination.md) | Open, with a test: [delivered-file-made-private-stays-readable](bugs/delivered-file-made-private-stays-readable.md). |
| A job's link has `pairs.sock` made elsewhere. | [proxy-follows-fenced-jobs-link](bugs/proxy-follows-fenced-jobs-link.md) | Fixed: [proxy-makes-socket-behind-jobs-link](bugs/proxy-makes-socket-behind-jobs-link.md). |
| Its link leads an empty datagram, or a call, to another socket. | [proxy-follows-fenced-jobs-link](bugs/proxy-follows-fenced-jobs-link.md) | Not tried. It would read and change nothing, but the [manual](../docs/security.md#privacy-between-users) says that no link is followed into a hidden place. |
| A user keeps another's job from updating a delivered file. | [user-replaces-anothers-delivered-file](bugs/user-replaces-anothers-delivered-file.md) | Not tried. The job waits until the file is moved, and nothing is lost. |
| `SLURM_OPEN_MODE` stays behind. | [append-mode-does-not-reach-srun](bugs/append-mode-does-not-reach-srun.md) | Fixed: [shells-open-mode-does-not-reach-srun](bugs/shells-open-mode-does-not-reach-srun.md). |
| `apply` misses a branch whose parent has been removed. | [apply-removes-site-with-delivered-files](bugs/apply-removes-site-with-delivered-files.md) | Fixed: [apply-misses-branch-of-removed-job](bugs/apply-misses-branch-of-removed-job.md). |
| A follower builds the path of a folder of `--writes`. | [follower-lacks-writes-named-by-variable](bugs/follower-lacks-writes-named-by-variable.md) | Open, with a test: [follower-misses-writes-by-built-path](bugs/follower-misses-writes-by-built-path.md). |
| Members' `singleton` jobs miss each other's changes there. | [singleton-lets-members-jobs-overlap](bugs/singleton-lets-members-jobs-overlap.md) | Open, with a test: [members-singletons-miss-each-others-writes](bugs/members-singletons-miss-each-others-writes.md). |
| A removal is dated by its job's end. | [merging-followed-jobs](merging-followed-jobs.md) | Fixed: [follower-lacks-file-that-you-wrote-after-its-removal](bugs/follower-lacks-file-that-you-wrote-after-its-removal.md). |
| A write to an open input is missed after a `chmod`. | [rewind-of-replaced-file-fails-sound-job](bugs/rewind-of-replaced-file-fails-sound-job.md) | Fixed: [chmod-hides-write-to-open-input](bugs/chmod-hides-write-to-open-input.md). |
| A comparison of an array's ids is not seen. | [ids-and-ends-of-chains](ids-and-ends-of-chains.md) | Fixed: [submitted-array-picks-no-member](bugs/submitted-array-picks-no-member.md). |
| Under `set -v` a here-document counts as success. | [trace-of-trap-passes-success-check](bugs/trace-of-trap-passes-success-check.md) | Open, with a test: [echoed-data-passes-success-check](bugs/echoed-data-passes-success-check.md). It is [fixed for code](bugs/printed-here-document-passes-success-check.md). |
| A disk's late error is missed at `exec`. | [quota-at-close-fails-sound-job](bugs/quota-at-close-fails-sound-job.md) | Open, with a test: [refused-write-is-missed-at-exec](bugs/refused-write-is-missed-at-exec.md). |
| A loopback port is each node's own. | [abstract-socket-lock-has-two-winners](bugs/abstract-socket-lock-has-two-winners.md) | Open, with a test: [loopback-port-has-two-winners](bugs/loopback-port-has-two-winners.md). |
| A static program gets a link's size on the disk. | [absolute-link-has-wrong-size](bugs/absolute-link-has-wrong-size.md) | Open, with a test: [static-tool-sees-wrong-link-size](bugs/static-tool-sees-wrong-link-size.md). |
| The times of a folder outside are not judged. | [chmod-outside-is-lost-at-a-move](bugs/chmod-outside-is-lost-at-a-move.md) | Open, with a test: [times-of-outside-folder-change-unjudged](bugs/times-of-outside-folder-change-unjudged.md). |
| A folder's default ACL is not applied. | [delivered-file-gets-wrong-group](bugs/delivered-file-gets-wrong-group.md) | Open, with a test: [delivered-file-lacks-folders-acl](bugs/delivered-file-lacks-folders-acl.md). |
| A delivered link to a folder leaves a copy. | [delivered-link-gets-needless-copy](bugs/delivered-link-gets-needless-copy.md) | Open, with a test: [delivered-link-to-folder-leaves-a-copy](bugs/delivered-link-to-folder-leaves-a-copy.md). |
| A `touch` fails a job that has replaced the file. | a lead | Open, with a test: [your-touch-fails-job-that-replaced-the-file](bugs/your-touch-fails-job-that-replaced-the-file.md). |
| `mpiexec` dies of SIGALRM. | a lead | Open, with a test: [mpiexec-dies-of-sigalrm](bugs/mpiexec-dies-of-sigalrm.md). |
| A program must exist before its template is filled. | [filled-script-loses-its-mode](bugs/filled-script-loses-its-mode.md) | Open, with a test: [template-cannot-make-the-program](bugs/template-cannot-make-the-program.md). |
| A submission does not know `--library-path`. | [loaders-own-library-path-fails](bugs/loaders-own-library-path-fails.md) | Open, with a test: [loaders-library-path-is-not-searched](bugs/loaders-library-path-is-not-searched.md). |
| An unused step's `-c` adds cores. | [unused-step-inflates-exclusive-job](bugs/unused-step-inflates-exclusive-job.md) | Open, with a test: [unused-step-asks-for-more-cores](bugs/unused-step-asks-for-more-cores.md). |
| `qsub -v 'A=1\,2'` is refused. | a lead | Fixed: [qsub-refuses-escaped-comma](bugs/qsub-refuses-escaped-comma.md). |
| A static program ends a branch's check. | [cat-of-branch-file-ends-its-check](bugs/cat-of-branch-file-ends-its-check.md) | Did not show: a member that ran one and removed its changed file failed, as it should. |
| Ranks' logs beyond the limit of open files are opened by name. | [renamed-rank-log-loses-its-end](bugs/renamed-rank-log-loses-its-end.md) | Did not show with 10 ranks under `ulimit -n 12`. Not tried with hundreds. |
| A renamed loader reads zeros. | [ldd-reads-zeros](bugs/ldd-reads-zeros.md) | Did not show on one machine, with 20 MB of inputs. Not tried at a site. |
| `mpiexec --version` is refused, `busybox md5sum` prints `/dev/fd`, an ignored SIGSYS is lost through `system`, a link to `/` gives late inputs, and brought links get other texts. | leads | None showed on one machine. Not tried at a site. |
| Side jobs that overlap do not see each other. | [side-jobs-lose-rows](bugs/side-jobs-lose-rows.md) | Shows. `run` names the file and exits 1, and keeps both versions, as for any [stale version](../docs/workflows.md#stale-versions). |
| Appenders that look first and begin alike fail. | [equal-first-lines-fail-appenders](bugs/equal-first-lines-fail-appenders.md) | Shows, and is a [stated limit](../docs/workflows.md#stale-versions). |
| Fetching a rerun chain in order is refused. | [resumed-leg-repeats-side-jobs-rows](bugs/resumed-leg-repeats-side-jobs-rows.md) | Shows. Nothing is changed, the remedy is named, and the last leg's fetch leaves the right table. |
| A retry resumes from after the failed step. | a lead | Shows, and the job fails again. A retry is [promised](../docs/promises.md) to resume from the newest checkpoint. |
| Java's `hsperfdata` fails the job, and a loader cannot be the job's command. | a lead, and [loaders-own-library-path-fails](bugs/loaders-own-library-path-fails.md) | Both show, with the cause and a remedy. |
| `sacct` leaves a step's times and nodes blank. | a lead | Shows. The [manual](../docs/batch-scripts.md) promises no figures of use. |
| `1.500` is read as one and a half. | [digits-grouped-by-dots-pass](bugs/digits-grouped-by-dots-pass.md) | A [stated limit](../docs/jobs.md). |
| A job that keeps a helper suspended does not run. | [suspended-forked-helper-restarts-the-job](bugs/suspended-forked-helper-restarts-the-job.md) | A [stated limit](../docs/unchanged.md). Not tried again. |
| Nothing is delivered to a mounted subfolder. | [mounted-subfolder-stops-delivery](bugs/mounted-subfolder-stops-delivery.md) | A [stated limit](../docs/delivery.md). |
| A branch's templates are not recorded. | [put-replaces-filled-template-with-raw-one](bugs/put-replaces-filled-template-with-raw-one.md) | By reading, `client/branching.py` now records them. Jobs of earlier releases were not tried. |
| A leg that submits through a helper is not seen. | [removed-side-job-loses-its-rows](bugs/removed-side-job-loses-its-rows.md) | Fixed: [side-job-is-removed-before-helper-submits](bugs/side-job-is-removed-before-helper-submits.md). |
| A job that was never polled passes for another after a restore. | [new-job-reads-as-completed-after-restore](bugs/new-job-reads-as-completed-after-restore.md) | Fixed: [stand-in-takes-new-job-for-one-before-restore](bugs/stand-in-takes-new-job-for-one-before-restore.md). With no coordinator at the submission: not tried. |
| What earlier releases did not record is guessed. | [follower-gets-removed-file-after-upgrade](bugs/follower-gets-removed-file-after-upgrade.md), [old-chain-ignores-success-line-after-upgrade](bugs/old-chain-ignores-success-line-after-upgrade.md), [delivered-file-blocks-follower-after-upgrade](bugs/delivered-file-blocks-follower-after-upgrade.md), [whose-changes-a-directory-has](whose-changes-a-directory-has.md) | Not tried. |
| After a restore, a lost job's id passes for an earlier leg's. | [whose-changes-a-directory-has](whose-changes-a-directory-has.md) | Not tried. |
| Old records are believed if the first agent has lost its disk too. | [vouched-records](vouched-records.md) | Not tried. |
| A crash while a coordinator moves needs all three replicas. | [moving-one-of-three-coordinators-stops-all](bugs/moving-one-of-three-coordinators-stops-all.md) | Not tried. |
| Two outputs leave no room for each other's copies. | [room-for-outputs-and-repairs](room-for-outputs-and-repairs.md) | Not tried. |
| A job that needs a delivered file waits for a site that is gone for good. | [apply-removes-site-with-delivered-files](bugs/apply-removes-site-with-delivered-files.md) | Not tried. |
| A mapped page that cannot be read is blamed on the program. | [failed-read-on-node-passes-for-end-of-file](bugs/failed-read-on-node-passes-for-end-of-file.md) | Not tried. |
| A removal that a long chain has forgotten leaves a delivery waiting. | [remade-file-waits-to-be-delivered](bugs/remade-file-waits-to-be-delivered.md) | Not tried. |
| `checkpoint` reports a loss if the pilot dies with no notice. | [checkpoint-reports-loss-after-nodes-saved-it](bugs/checkpoint-reports-loss-after-nodes-saved-it.md) | Not tried. |
| Fortran appenders fail under another compiler. | [fortran-appenders-fail-as-rivals](bugs/fortran-appenders-fail-as-rivals.md) | Not tried. |
| A long array after another script's fails late. | [long-array-after-array-fails](bugs/long-array-after-array-fails.md) | Not tried. |
| `run` stops when one member is removed. | [run-says-removed-results-are-kept](bugs/run-says-removed-results-are-kept.md) | Not tried. |
| A new `--python` has no effect while the old one works. | [site-stays-broken-after-its-python-is-replaced](bugs/site-stays-broken-after-its-python-is-replaced.md) | Not tried. |
| A piece stays at a destination if somebody reads during the last round. | [finished-reader-leaves-a-piece-at-the-destination](bugs/finished-reader-leaves-a-piece-at-the-destination.md) | Not tried. |
| A launcher exits 1 if its proxy hangs up. | [launcher-loses-its-answer](bugs/launcher-loses-its-answer.md) | Not tried: no way to bring it about is known. |
| A quiet member reads as silent after 9 MB of blank lines. | [quiet-member-is-listed-as-silent](bugs/quiet-member-is-listed-as-silent.md) | Not tried. |
