# A spanning job is judged by its first two seconds, which are its set-up, and with `--max-slowdown` it then waits for ever although its steps lose almost nothing

**Open.** `tests/known_issues/cases/set-up-is-taken-for-the-cost-of-spanning/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 2
Promise: docs/scheduling.md, "`--max-slowdown 2` keeps a job from spanning at a higher cost", and a job "gives the slots up if it proves much slower".
Trigger: A job that no site can hold has `--max-slowdown 2`. It begins with 200 small collectives, as a model does that agrees on its settings and its decomposition. Each step then computes for 0.5 s and makes one. The round trip is 30 ms.
Expected: It completes. Its steps take under 1.1 times as long as at one site.
Got: It is stopped 2 s after its start, and stays queued: "it has to span sites, where a step takes 123 times as long, and its max_slowdown is 2". It never ran a step. `why` adds that it "should start in about 1 s".
Cause: pilot/lead/lead.py:61 sends the first profile after 2 s, and scheduler/event_handlers.py (`JobProfiled`) with moves.py:312 acts on it at once. The figure is never measured again, since the job may no longer run on those sites. Seen. Without `--max-slowdown` the same first figure starts `span-is-stopped-with-nowhere-better`. That fits the job on separate machines, which was stopped with its third profile, after 14 s, and whose steps were only 1.2 times slower.
Repeats: 2 of 2
Control: Without the set-up, the job completes across the same sites.
Fix: Stop a job for its slowdown only once it has run for many times the cost of a move, and for some minutes, and judge it by the newest stretch and not by the mean since its start. The seconds after a restore, in which connections are opened again, need the same grace. A verdict should also expire, so that a job which is barred from all its sites is tried again now and then, for longer each time. By reading, the first profile is also lent to the user's other jobs of that size (`user.profiles`).
Found by: a model testing wide jobs
