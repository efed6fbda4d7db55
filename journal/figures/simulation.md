# The deterministic simulation

Tier: simulated. [simulation.md](../mechanisms/simulation.md) says what is real in it.

```sh
python -m tests.simulation --first 3000000 --seeds 7000 --processes 8   # ranges can run on separate machines
```

| Seeds | Commit | Steps | Faults drawn | Jobs | Incarnations | Checkpoints | Breaches |
|---|---|---|---|---|---|---|---|
| 7,000 | `9c2ae3c` | 118 million | 110,887 | 20,949 | 37,930 | 60,773 | 0 |

The run took 984 s on one 8-core virtual machine (AMD EPYC). A fault that finds no victim is counted too.
