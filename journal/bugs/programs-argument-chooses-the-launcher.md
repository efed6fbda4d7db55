# A program's own `-c` chose the launcher

`towline run` took a line for `srun`'s if any word of it was `-c` or `-N`. So `-n 2 -l sh -c ...` gave stdin to every rank, and `-n 2 -q ./a x -c y` ran `x`. `-np 2 -c 4` ran four ranks, since `srun` has no `-np`.

**Fixed.** Only flags before a program count, and `-np` is Towline's own name for `-n`.

**Test.** `tests/cli/test_launcher_line.py`.
