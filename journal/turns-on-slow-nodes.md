# Members take turns on slow nodes

**Problem.** In a run of an eighth on separate machines, one of Marlin's nine computers had over half of its processor time stolen. A pilot uses eight of the nine, so eight members ran at half speed for over 300 s.
They ended up to 200 s after the median member, and nobody moved them.

**The wrong guess** was that the comparison of paces had given up, on too wide a spread or too much noise. Replaying the record's step times showed a spread of 1 to 2%, and that it had seen them.
But a member could move only to free slots, and all spare pilots were at Marlin, and as slow. The slow pilots had to be used by somebody.

## What was kept

`scheduler/laggards.py` gives a member that is slow and behind the place of the one that is furthest ahead. The lead must be three times a move's cost, and the square root of that cost times the loss to come if that is more.
That balances the turns' cost against the spread that they leave.

Makespans are simulated, at an eighth, and each row adds to those above it. The first column has one computer 1.8 times slower for the whole run, and one 1.15 times (8 seeds).
The second draws every computer's loss with a median of 1% and a sigma of 1.8 (12 seeds), and the third has the fitted computers (12 seeds). These are the tuning seeds.

| Seconds | One slow computer | A heavy tail | As fitted |
|---|---|---|---|
| Before | 789 | 718 | 552 |
| A laggard takes a leader's place, or free slots for half the usual gain. A wide site may have a few moves under way. | 748 | 686 | 552 |
| A loss of five standard errors needs one measurement, and not four. A move that is due anyway trades by speed too. A member that has met slow nodes twice is not taken to be slow by itself. | 704 | 669 | 552 |
| With 7% of noise in each measurement. No turn begins while many members wait for slots. | 701 | 671 | 555, and 555 before |

The mean member of the first column ends after 651 s, where it ended after 628, and the moves double. So the last member's gain of 88 s costs the mean one 23.
A new leader is also told what each member's pace has cost it, which was not measured apart.

- **Replayed** with the real step times, the eight slow members are offered a leader's place 85 to 107 s after the submission. In the first 300 s of another real run, with no such computer, nobody is.
- **Real daemons with stand-in nodes** (`benchmarks.wide_control --members 38 --pilots 14 --hosts 2 --seed 2 --marlins-speed 0.55`, one run each, side by side): the makespan fell from 732 to 610 s, and the median member's time rose from 509 to 582 s.
  There were 128 moves in place of 53. Stand-ins' cuts take 3 s on slow nodes too, where real ones took 13.

## What was wrong on the way

- The first version left a member on its second slow place for 110 s, until it had been measured four times. It also made that member's trial fail, after which it was never moved again.
- With one measurement enough, a member that is slow by itself moved 937 times, since each move came before the last one's trial was judged. Now none comes while a trial is open.
- One move by choice at a time for each site had stopped nearly all of them at full size, where some job is always leaving.

## What is left

Turns cannot make up for the capacity that is lost, so the mean member's time is the floor. The last is still 50 s above it, which is about one turn's lead. At full size a slow computer holds a seventh of a site's pilots, and the gain is small:
601 to 597 s on six seeds with free slots alone, which is all that was tried there. Placement still takes nodes by the pilot, though a gang of the fast nodes of two pilots would avoid the slow computer if any were spare.
