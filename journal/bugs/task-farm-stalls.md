# A script starts 1,200 background `srun`s on four slots and waits, and the farm crawls, though the same steps take half a minute when started four at a time.

Found by the tester of batch scripts. After 93 s, 256 of 1,200 steps had run.

**Cause.** Four costs grew with the number of waiting steps. Each of them tried for slots whenever any came free, and looked for its launcher four
times a second. Each start listed all of the script's processes. Each end made a full garbage collection, which visited the tasks of all that waited.

**Fix.** `pilot/lead/step_queue.py` holds the waiting steps by shape, and one task tries the first of each shape. A restore rebuilds the queue from
the stored records, which are unchanged. Waiting launchers are looked for 64 times a second in all, and each once more before its step starts. A start
lists only its own processes. There is one collection for as many ended steps as there are sixty-fours of waiting ones.

**Wrong guess.** The first three were taken for the whole cause. With them mended, 569 steps ran in 89 s, and a profile had most of the proxy's time
outside Python code, in the collections.

**Cost.** With 1,200 steps waiting, the shared memory of up to 19 ended ones stays mapped.

**Test.** `tests/pilot/test_step_queue.py` counts the tries.
