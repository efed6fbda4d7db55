# The baseline

The tag `baseline` is commit `fb34c54be34c455ec0ce4ecbad034909eb9780f5`. Later versions are measured against it.

It is the first commit on which the demo also passed on two cores. The main job had worked on 32 cores for about twenty
minutes by then; what stood in the way is in [connections.md](connections.md), under "What failed". Because the parts were built
side by side, the baseline already has shared-memory rings, the shared working directory and etcd. It is not a naive first
version, so gains over it are small where the first design was the one that stayed.
