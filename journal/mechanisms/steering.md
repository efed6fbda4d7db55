# When a job has caught up with its user

## After lost work

You may have sent the event because of something that a restart has undone. So it waits until the job has begun as many steps as before, has printed the
lines that `run` or `logs -f` had shown, and has made or removed the files as `ls` and `cat` had shown them. A file must be as long as it was, and one of up to 64 KiB
that the job keeps rewriting must have the same bytes. The last of those steps must also have run for as long as it had, in case you went by the clock.
A signal then waits for a handler too.

The event is refused, and `put` exits 1, if the job has not caught up after ten times the lost time plus `patience_s`, as when a listed name had the time in it.
So are files for a job that is held before it has caught up. Send the event again to have it come at once.
