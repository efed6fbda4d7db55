# A retry waited for a drained site beside an idle one

**Found by** a model testing the core. After two failures on a site's only node, the third try never began.

**Cause.** The failures were recorded as if the site lacked a file that the job needs, and the scheduler took the site from the job for the rest of the term.

**Fix.** They now come as `JobAvoids`. The job keeps off the site only while another is open and large enough, which is judged afresh at each look, and for at
most `patience_s` beyond the queue wait there. Each further failure doubles that. The price is that a later move may bring the job back to that node.

**Tests.** The last one in `tests/coordinator/test_only_node.py`.
