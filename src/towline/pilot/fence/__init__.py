"""Keeps a job's processes from other users' data, with user, mount and IPC namespaces. See docs/security.md."""

from towline.pilot.fence.fence import Fence, NoFence, fence_for, why_no_fence

__all__ = ["Fence", "NoFence", "fence_for", "why_no_fence"]
