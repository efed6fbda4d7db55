# A program that a job makes anew below `TOWLINE_WRITABLE` ran as it was submitted

**Found** by a model that ran `cp rev $W/tool; $W/tool`, with `tac` at that path when the job was submitted and `$W` on a shared disk. The job completed with the output of `tac`.
A script names the program, so it travels. Below `TOWLINE_WRITABLE` a write goes to the site's file if there is one, but `exec` and the loader take the brought copy.
The second run of any job that builds there would meet it.

| Option | Verdict |
|---|---|
| Run the site's file, as a read does | No. With `TOWLINE_WRITABLE=/scratch`, another cluster's older build at the same path would run in silence. |
| Fail the write | No. It turns away a job that unpacks the same program at every start. |
| Fail if the bytes differ and the site's file has changed since this node began the job | Built first. It missed a write before a move. |
| **Fail if the bytes differ and the site's file has changed since submission** | Chosen, for programs and libraries. The answer to such an `exec` is no longer kept on the node, so each one asks the proxy. |

**Costs.** Nothing tells the job's write from its owner's. So a job also fails if its owner rebuilds such a program on a shared disk before the job starts it, and the reason says what to do.
The check compares the coordinator's clock with the file server's, and misses a write only if the latter lags by more than the job's age.

**Tests.** `tests/end_to_end/test_replaced_programs.py`. A test of `DT_RPATH` had used such a write to stand for a site with other libraries, and now gives the site other libraries.
