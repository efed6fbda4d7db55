# A last step that showed the logs hid a failed leg

Fixed, and never released. `srun ./model > leg.1; srun ./model > leg.2; srun cat leg.1 leg.2` passed the success check when the second leg had failed with status 0, because the last step
did print the text. It was noticed because a test's `srun -n 1 cat last` had lost its `srun` when the last step came to decide.

Now, if the last step has no MPI and several earlier ones had, the last of those must give the text too. A model without MPI that follows two MPI tools fails loudly, and needs
`--success-step`. If no leg has MPI, nothing tells such a tool from a leg, and only `--success-step` protects the job.
