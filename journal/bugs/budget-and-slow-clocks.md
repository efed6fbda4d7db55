# A slow clock overran the budget

Fixed. A proxy whose agent has gone ends itself when the site's budget does, by its own clock. The margin for that was a fixed part of a lease, and had to cover both its shutdown and its clock's error.

It showed when an unrelated change moved the draws of a simulated test: 400.2 slot-seconds of 400. The first guess was a second pilot that the first had not heard of, but there was only one. It had been
told to end 1.9 s early, and ended 2 s after that. The simulation's clocks are off by up to 0.4%, which is 0.5 s of the 120 s that it was alone; the rest was not traced, and is taken to be its shutdown.

The time left is now divided by 1.01, the allowance that leases have too. So the margin grows with the time for which a pilot may be alone. `tests/site/test_budget.py` is unchanged.
