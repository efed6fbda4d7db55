# One job's outputs as another's inputs

## The problem

A cycle of data assimilation meant fetching 300 outputs to the user's machine and uploading them again, twice a cycle, with a script
that had to stay alive for days.

## Who joins the trees

Outputs and inputs are both trees that name chunks, so only a new list is needed. Three places could write it. Only the last was built.

| Who | Against it |
|---|---|
| The client | It has to be running when the sources end. |
| Each node, at the job's first launch | A pattern that matches nothing shows only after hours in a queue. Every node reads 600 manifests. The sources must be kept until the job ends, and `fetch` and `rerun` need their own copy of the logic. |
| **The coordinator, when the last source completes** | It now reads and writes trees, which it never did. That runs in threads, eight jobs at a time. |

After one commit, the job is an ordinary job with ordinary inputs. Launch, repair, collection, `fetch` and `rerun` did not change.

The only stored state is in the spec: `needs`, and `submitted_inputs` once they are met. Keeping the submitted digest lets a repeat
under the same key be compared with what was submitted, and lets `rerun` copy a spec whose sources are long gone.

A waiting job is known to the scheduler, as blocked. So its age counts, and `why`, `hold` and `cancel` needed no new case.

Waiting jobs are not polled: 3,000 of them with 300 sources each would be 900,000 look-ups a tick. Each source has a list of who
waits for it, which a new leader builds again from the specs.

## Names

A bare array name could have meant "all its members". But after `rerun --failed`, a name's members come from two submissions, and a
later, smaller ensemble of the same name would be mixed with an earlier one. So members are always listed, and each is the newest.
