# Tables, keys and background processes, case by case

## Several programs

They share one `MPI_COMM_WORLD`, in the order given. A program's own `cores_per_rank` and `memory_per_rank` take the place of the job's.

```toml
memory_per_rank = "2G"

[[programs]]
ranks = 504
command = "./nemo"

[[programs]]
ranks = 8
command = "./xios_server"
cores_per_rank = 4
memory_per_rank = "30G"
```

```sh
towline run --memory-per-rank 2G -n 504 -- ./nemo : -n 8 --cores-per-rank 4 --memory-per-rank 30G ./xios_server
```

After each `:` comes `-n N` or one of those two options; `mpiexec`'s others are refused there. In Python it is `Command(8, "./xios_server", cores_per_rank=4, memory_per_rank="30G")`.

- Each rank is bound to its own cores, gets their number in `OMP_NUM_THREADS`, and is held to its own memory. `status` shows the sizes.
- Such a job uses only sites whose nodes can hold a rank of every program. Its ranks fill the nodes in order, the largest first, and
  are not regrouped by their traffic.
- `rerun --memory-per-rank` sets the job's value. A program keeps its own only if that is higher.

## Members and parameters

`{member}` in the command, paths, name and `env` values stands for the member's number, and `{column}` for its value in the table.
The program also finds them in `TOWLINE_MEMBER` and `TOWLINE_PARAMETER_COLUMN`. A format may follow the name: `{member:03}`,
`{member:3d}`, `{viscosity:.2f}`, `{viscosity:.3e}`. With a table, any other `{word}` is refused as a missing column; write `{{word}}`
for the braces themselves.

A script may run any argument or template as code. So in a command, a step or a template, a value must be plain: letters, digits and
`_ . , : / + - = @ %`. A date with its time may also stand as a whole argument, or between quotes. For any other value, the placeholder says what is meant:

| Placeholder | Fills in | Use it |
|---|---|---|
| `{label:text}` | The value as it stands | In an argument or a namelist that no shell reads |
| `{label:quoted}` | The value as one word of a shell | In shell code, with no quotes around it |

Paths, names and `env` values take any value, and so does `TOWLINE_PARAMETER_LABEL`.

```csv
member,viscosity
1,1.5e3
2,2.0e3
```

The table is UTF-8, with commas, semicolons or tabs. Without a `member` column, rows count from 1.

| In the table | Result |
|---|---|
| A heading such as `Time step (s)` | The column `time_step_s`. A placeholder may have either spelling. |
| A title or `#` comments above the header, a first line `sep=;`, the row labels of pandas or R | Passed over. If a `#` line could be the header too, the columns that the job names decide, or it is refused. |
| A row that starts with `#` | Passed over if the first column is `member`, and otherwise refused |
| An empty cell, or `NA` or `NULL` among numbers | Refused if the job's command, steps or scripts name that column's variable, or build such names and name the column. Otherwise its variable is not set. |
| A spreadsheet's error, a decimal comma, grouped digits, a row of units, columns that only spaces separate | Refused, with its line |
| Text at the top or bottom of a column of numbers | Taken for a unit or a total, and refused, unless there is a column `member` |

### Templates

With `--template data`, each member finds its own values in the input file `data`. Your file stays as it is. The filled one is the
newest of the inputs when the job starts, so `make` and Python see that it has changed.

```
 &PARM01
 viscAh={viscosity:.3e},
 pickupSuff='{member:03}',
 &
```

`--template data.in:data` fills `data.in`, which may lie anywhere, and gives the job the result as `data`. Paths start at the input
directory. A template is text of up to 4 MiB. One with nothing to fill in, or with a name that the table lacks, is refused.

## Repeats under a key

A job with a `--key` records what it sees outside its input directory. A repeat is refused, with the name of what differs, unless all of this is as it was:

| When | Compared |
|---|---|
| Always | The options, variables and inputs, and the software and files that go with the job. Variables that describe the terminal, `make`'s flags or a workflow's try may differ. |
| Once the job has looked there | The bytes and times of each file that it has read or run, the size and times of one that it has only examined, each listing, each link, and each name that it did not find. Also the times of a directory or link that it has examined or listed, other than to resolve a path or import a module. |
| Until a job that was sent elsewhere has ended | Also the times of what it brought, all that went from beside its script, the names in such a folder, and files that it or its text inputs name. So keep a list of job ids elsewhere. |

A site's own files, whatever lies below `TOWLINE_WRITABLE`, and what describes the machine do not count. Nor does a file that you make after sending a job, unless the job names it or has already
looked for it. A job with over 200,000 such paths cannot be repeated. If neither the job's first node nor its stores can be asked, a repeat waits for up to two minutes, and then exits 1.

## Background processes

When all ranks have exited, or `after` has, the job waits for what they left running, as its own `mpiexec` would. If a process is still there after
`--linger`, the job fails and keeps its files. The wait goes on through moves, does not count towards `--max-time`, and uses no retry.

| The job | Waits for |
|---|---|
| Uses MPICH, Intel MPI or no MPI, or gives `--linger` | Every process |
| Uses Open MPI | Those that hold a rank's stdout or stderr |
| Gives `--linger 0` | Those too, but only for 5 s, and does not fail |

The standard `sleep` and `tail -f` are not waited for if nothing else is left, other than filters such as `grep` or `tee` that wait for them. Those get to finish.
Whatever still runs at the job's end is killed, and `history` and `run` name it.
So end a script with `wait` if the job needs its background work, and kill a monitor or a daemon there.
