# `doctor` named an earlier error than the refusal

A test failed once under load: `doctor` said "/bin/sh exited with status 1", where the queue had since said "no such account".

The first guess was that the command's stderr had been lost. But the status was that of the first try. `doctor` read the sites' problems, then saw that a pilot had been refused, and reported the problem that it had read before.
A delay of 1 s between the two questions did not show it, since the refusal takes just over that. With 2 s the test failed three times in three.

It now asks for the pilots first. An agent reports a pilot's end and the problem in one message. The test keeps the delay, but only after an answer that shows a problem. Delaying every answer could let `doctor` miss the first error, which the test is about.
