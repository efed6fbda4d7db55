# The web page said ten things that were false

Found by a model that used the page in a browser, on the demo's lab.

| It showed | Cause | Fix |
|---|---|---|
| 5 GB on a link that had carried 0.4 | Each cut was counted whole | The stores count what they send to each site, and the chart draws that |
| "Preempted" for an idle pilot at its wall limit | The queue's signal at the limit was taken for a notice | A signal at or after the limit is none |
| "Up" for a cut-off site after a failover | A new leader waited for every agent, and the page showed that as up | A recorded outage goes on. Otherwise the page says "reconnecting", as `sites` does |
| All sites out of reach after the coordinators were frozen | Their silence was the coordinator's own | No outage begins within a lease of waking |
| A pilot that ran on through an outage | No news of its end had come | It is drawn to its limit |
| "In about 0s", or a time that held members cannot keep | What was left was rounded up to nothing | There is no estimate, and `status` says so |
| No shading in a simulated timeline | The trace's faults were left out | They are added |
| No slowdown for a spanning job | The timeline lacked the field | It has it |
| "No jobs" for a site at which ended members ran; old ensembles dropped | Only live runs were searched | An ended job's last sites count, and a note gives the number of ensembles left out |
| "its stderr ends:" and nothing; raw colour codes | Lists show a reason's first line | Lists drop those words, and reasons lose the codes |

For the first, estimating from each cut's changed bytes was considered. It misses outputs, inputs, repairs, and the whole copy that a third site needs.

A failed try: the totals by site were first kept as one fact of the store's index. A fact must be a plain SQL value, so each write made the server
reopen its index. The new test showed it, since the chart had an eighth of what was sent.

**Tests.** `tests/coordinator/test_timeline.py`, `test_the_lists_leave_nothing_out_in_silence` in `tests/web/test_using_the_page.py`, and
`test_the_timeline_shades_a_site_that_is_cut_off` in `tests/sim/test_simulate.py`.
