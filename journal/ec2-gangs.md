# Launching a gang of EC2 workers

**Problem.** Each pilot was one `RunInstances` call, and EC2 allows two a second. Against a stand-in with that limit, a model that reviewed `deaa6be6` found that 100 workers took 50 s and lay in
three zones, because every error, a throttle included, put its zone last. All figures here are from mocks: no real EC2 has been tried.

Instances of one call share their user data and their tags, so two things needed a new home.

| How a worker learns its pilot | Verdict |
|---|---|
| Its launch index from the metadata service, and a list in the user data | Works, but adds a call that can fail before the worker can say so, and each service that imitates EC2 must have it. |
| **The agent says it in the handover** | Chosen. The worker already waits for its credential, and the agent sees the launch index in its listing. The token is then one for the whole call, which loses nothing, as all get the same credential. |

| How an agent finds a pilot's instance | Verdict |
|---|---|
| Tag each instance after the call | One more call for each, and an agent that dies between the two leaves instances that nobody finds. |
| One tag with all the names | A value has 256 characters, which is about 25 pilots, so a gang of 100 could again be split. |
| **The first pilot's name as before, and the list in further tags** | Chosen. An instance of an earlier release is its own first pilot. Each instance carries the whole list, so a call is held to 100. |

A call first asks each zone for all or nothing, and only then for as many as it has. A gang of over 100 takes several calls, which go to the same zone while it has room. With one call under way at a time, 1,000 workers are ten calls,
so no bucket is needed to pace them; a throttled call is repeated after a growing wait.

**Result.** With `moto`, 60 pilots that meet three throttles are launched by one call, in one subnet. The review's case passes, but shows less than it seems to: its stand-in starts one instance whatever the count, and books the count.

**Cost.** A repeat after a lost answer may be grouped otherwise, so its token no longer makes it harmless. It is made only after two polls have not shown the pilot, and a second instance of one pilot is ended with the first.
Placement groups and EFA still cannot be asked for.
