"""Protocol levels: what lets a job, and a deployment, outlive an upgrade.

A restored process keeps the C that it was started with, while each new child loads today's. So the processes of one
job agree to speak as the release that first launched it did.

- A job's level is fixed at its first launch, and stored. A job that has none was launched by the first release.
- The proxy's parts read it as `Launch.level`, and a rank's C as `shim_level()`. Neither uses, between processes or
  between a process and its proxy, anything that came with a higher level.
- Each proxy states its release's level. One below the coordinator's gets no further job, since it might not read the
  job's checkpoint. A proxy likewise takes no job from a coordinator below its own level, which would not know that.
"""

FIRST_LEVEL = 0
LEVEL = 5  # of this release
