# A pilot that ended during an outage was charged for all of it

Found by a model following up other testers' leads. A pilot of 4 s spent a budget of 130 s, and closed the site.

**Cause.** Its end was dated when the news came.

**Fix.** It is dated by the news's age, as in [usage-bills-time-while-down.md](usage-bills-time-while-down.md), and the scheduler is told the charge.

**Tried.** With only the record mended, `pilots` showed 4 s and the site stayed closed: the scheduler keeps a count of its own.

**Test.** `tests/coordinator/test_pilot_accounts.py`.
