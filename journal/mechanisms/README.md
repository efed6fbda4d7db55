# Mechanisms

How each part works inside, and its exact rules, as of `30c39928`. These sections were in the manual, which had grown to 71,000 words that a scientist could not
find a way through. The manual kept what a user or an operator can meet, and it holds where the two differ. The journal's other files say why each design was chosen.

- [The proxy](proxy.md)
- [Process images](images.md)
- [How messages travel](messages.md)
- [The scheduler's rules](scheduling.md)
- [Inside the stores](storage.md)
- [The deterministic simulation](simulation.md)
- [The promise checker's rules](testing.md)
- [The working directory, call by call](files.md)
- [Paths and fetching, case by case](paths.md)
- [How a job's software is chosen and found](software.md)
- [Leases, epochs and the coordinator](how-it-works.md)
- [A site's libfabric inside a rank](networks.md)
- [How sick nodes are found](sick-nodes.md)
- [How the agent handles queues](sites.md)
- [What the lab emulates](lab.md)
- [The simulator's model](traces.md)
- [How replicas recover, and where formats lie](operations.md)
- [When a job has caught up with its user](steering.md)
- [How delivery keeps pace](delivery.md)
- [Tables, keys and background processes, case by case](jobs.md)
- [What a checkpoint refuses and changes](unchanged.md)
