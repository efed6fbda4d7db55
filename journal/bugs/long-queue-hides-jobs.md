# Jobs that were set aside starved, or lost their turn

Found by reading `scheduler/backlog.py`. Each has a test in `tests/scheduler/test_backlog.py` that failed. All need over 2,000 waiting jobs, and all are fixed.

| What happened | The wrong guess | Now |
|---|---|---|
| Ten jobs that had run, and were tied to the processors of a drained site, kept new jobs off an idle site for good. | Jobs of one size can go to the same places. | Only jobs that have never run count as a line's front. |
| With over 200 lines, a lower priority started before a higher one. Weights of 9 and 1 got 38 and 22 of 60 places, not 54 and 6. | A pass never uses up a line's front. But it places ten jobs, and a front may have two. | A pass that has placed a whole front starts again. |
| Behind 100 hours of work of a higher priority, `why` promised a start in 6 hours. | Only admitted jobs are ahead. | It says "at least", and gives no time. |
| Once a command had a baseline, every pass admitted more of its repeats, with no end. | A job is of the same kind before and after its admission. | A front is counted by the baseline that its next job will have. |

Admitting enough of each line to fill all free slots would also keep the order, but costs lines times slots in each pass. It was not built.
