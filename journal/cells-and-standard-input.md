# Cells and standard input: one rule in place of reading scripts

## The problem

The client read scripts to guess two things: whether a filled text would be run as code, and whether a pipe belonged to the job or to a loop around `submit`. Each guess had been widened several times, and
a function, a computed name or another shell still changed the job's result ([cells](bugs/computed-name-sources-a-cell.md), [pipes](bugs/looping-script-keeps-its-pipe.md)).

## Cells

Every command, step and template takes only plain values, unless the placeholder says `:text` or `:quoted`. The detection of interpreters and of sourced files is deleted.

| Question | Choice |
|---|---|
| What is plain? | What `shlex.quote` leaves alone was too little: it refuses `Køge`. Any printable character beyond ASCII is safe in a shell too. A leading `~` is not, since only a shell expands it. A test gives random values to bash. |
| Paths, names and `env` values | Take anything. Towline reads these itself, so there is nothing to guess. |
| `2020-01-01 06:00` | Spreadsheets and pandas write dates so, and one of our own tests had one. Calling it plain would let `sh -c './model {t}'` split it in silence, which was refused before. It is taken as a whole argument, or between quotes. |
| Quote every value by default | Wrong for namelists, and inside a script's own quotes. |

## Standard input

`submit` copies an input that its caller holds too, and consumes nothing: `tee(2)` for a pipe, `MSG_PEEK` for ksh's socket pairs, `pread` for a file. The job gets what `mpiexec` would, and the loop keeps its list.
The earlier code read the pipe and wrote the bytes back. All that is still looked up is whether a process above holds the pipe.

**A pipe that has not ended** cannot be waited for, since its writer may be waiting for the loop. It is enlarged to 1 MiB and given a second. After that the input is withheld: rank 0 gets a file that the proxy
watches with inotify, and the first read fails the job. We considered giving the bytes so far and failing only beyond them. But stdio reads ahead, so most programs would fail anyway, and a file's offset cannot be
read once the process has gone. A descriptor that returns an error was rejected too: many programs take that for the end of input.

**Under a key,** three things are wanted, and only two can be had without knowing whether the job will read its input:

| Option | A loop whose list has grown | A changed deck through a wrapper script |
|---|---|---|
| The copy counts | Refused, though nothing differs | Refused, rightly |
| The copy does not count | A repeat | A repeat: a wrong answer |
| It counts unless the job has ended without reading | Refused while the jobs run, which is for days | Refused |
| The input is withheld | A repeat | The first job fails when it reads, and names `--stdin -` |

We chose the last. It costs a here-document under dash its `--key`, until `--stdin -` is added: dash opens a here-document in the shell itself, just as it does a loop's.

## The property

`tests/cli/test_rewording.py` words one job in random ways: four of sourcing a template, four of reading a queue's variable, seven of feeding a deck, under three shells. Each is refused with a remedy that
the test then applies, or prints the one right line.
