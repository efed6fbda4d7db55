"""An account at each of two real Slurm clusters, reached through a real sshd."""

import contextlib

from tests.support.slurm import slurm_clusters
from tests.support.sshd import SshClient, running_sshd


@contextlib.contextmanager
def slurm_accounts(directory, **options):
    """Yields the clusters and their servers by name, and the client. Slurm works there only in a login shell."""
    with contextlib.ExitStack() as stack:
        clusters = stack.enter_context(slurm_clusters(directory, ["kestrel", "marlin"], **options))
        ssh, servers = SshClient(directory / "ssh"), {}
        for name, cluster in clusters.items():
            servers[name] = stack.enter_context(running_sshd(directory / f"at-{name}", cluster.prefix(), cluster.login))
            profile = f"echo Welcome to {name}\nexport SLURM_CONF={cluster.config} PATH={ssh.bin}:$PATH\n"
            (servers[name].home / ".bash_profile").write_text(profile)
            ssh.add(name, servers[name])
        yield clusters, servers, ssh
