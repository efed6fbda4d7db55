"""Commands that set a deployment up, and start and stop its daemons."""

import asyncio
import contextlib
import os
import re
import sys
import time
from pathlib import Path

import click
import click.shell_completion

from towline import deploy
from towline.cli.common import connect, note, site_names
from towline.client.session import default_home
from towline.deploy import chains, keep_revoking
from towline.deploy.description import shared_paths
from towline.deploy.holders import learn_revocations, revoked_among
from towline.deploy.leftovers import settle_pilots, vacate_local_pilots
from towline.host import supervisor
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.host.stopping import starts_forbidden
from towline.net.revocation import list_file
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

_LAST_FIRST_PORT = 65000  # a site also uses the next few ports
_LOOK_EVERY_S = 0.2
_NONE_RUN = "no daemons of this deployment run on this host"
_site = click.argument("site", shell_complete=site_names)
_directory = click.argument("directory", type=click.Path(file_okay=False, path_type=Path), metavar="DIR")


def _site_plans(_: click.Context, __: click.Parameter, texts: tuple[str, ...]) -> list[deploy.SitePlan]:
    plans = []
    for text in texts:
        found = re.fullmatch(r"([\w.-]+)=(\w+)@([\w.-]+)(?::([0-9]{1,5}))?", text, re.ASCII)
        if not found or found[2] not in deploy.PROVIDER_TEMPLATES:
            kinds = ", ".join(deploy.PROVIDER_TEMPLATES)
            raise click.BadParameter(f"write {text!r} as NAME=KIND@HOST or NAME=KIND@HOST:PORT. KIND is one of {kinds}")
        if not 0 < int(found[4] or deploy.FIRST_PORT) <= _LAST_FIRST_PORT:
            raise click.BadParameter(f"the first port of {found[1]} must be from 1 to {_LAST_FIRST_PORT}")
        plans.append(deploy.SitePlan(found[1], found[2], found[3], int(found[4] or deploy.FIRST_PORT)))
    return plans


@click.command()
@click.option(
    "--site",
    "plans",
    multiple=True,
    callback=_site_plans,
    metavar="NAME=KIND@HOST[:PORT]",
    help="A site, its queue and the host for its daemons, as in kestrel=slurm@login1.example.org. Repeatable.",
)
def init(plans: list[deploy.SitePlan]) -> None:
    """Write deployment.toml and the credentials in TOWLINE_HOME.

    With no --site, the deployment is this machine alone. If deployment.toml exists, it is checked, and credentials
    are issued for whatever you have added to it.
    """
    home = Home(default_home())
    deploy.initialise(home, plans)
    note(f"{home.file} and its credentials are ready")
    if plans:
        note("edit the limits and accounts in it. Then, for each site: towline export SITE DIR")
    elif len(home.deployment.sites) == 1:
        note("start it with: towline up")
    else:
        note("to put an edit into effect at a site: towline export SITE DIR, copy that there, and restart its daemons")


def _home_to_export_from() -> Home:
    home = Home(default_home())
    with contextlib.suppress(
        Refusal, OSError
    ):  # an export needs neither a daemon nor a sound credential of the admin's
        asyncio.run(learn_revocations(home))
    return home


@click.command()
@_site
@_directory
def export(site: str, directory: Path) -> None:
    """Write a home for one site, with only that site's credentials. Again after each edit."""
    deploy.export_site(_home_to_export_from(), site, directory)
    note(f"copy {directory} to where {site}'s daemons and compute nodes can read it. With TOWLINE_HOME set: towline up")


@click.command("add-user")
@click.argument("name")
@_directory
@click.option("--admin", is_flag=True, help="May see and cancel everybody's jobs, and drain sites.")
def add_user(name: str, directory: Path, admin: bool) -> None:
    """Issue a credential, and write a home for its holder in DIR."""
    deploy.export_person(home := _home_to_export_from(), Identity("admin" if admin else "user", name), directory)
    note(f"give {directory} to {name}, to use as TOWLINE_HOME")
    if home.deployment.users_trust_each_other:
        note("users_trust_each_other is set, so their jobs can read other users' data, and others' can read theirs")
    else:
        note("once they submit, all jobs run behind a fence. `towline doctor` tells whether each site can make one")


@click.command()
@click.argument("name", required=False)
def revoke(name: str | None) -> None:
    """Shut out a person's credential, or a daemon's such as store-kestrel-0, at every daemon.

    Run it where `towline init` ran. Exits with 1 if a daemon could not be told yet. With no NAME, it takes the list of
    revoked credentials to every daemon again.
    """
    home = Home(default_home())
    holders = [] if name is None else deploy.holders_named(home, name)
    held = [each for each in holders if home.credential(each).exists()]
    missed = asyncio.run(deploy.revoke(home, holders))
    for holder in held:
        if not holder.is_person and not home.credential(holder).exists():
            note(f"{holder} is revoked. It is not in deployment.toml, so it gets no new credential")
        elif not holder.is_person:
            note(
                f"{holder} is revoked, and has a new credential. Run `towline apply`, or for a site that was set up by "
                f"hand: `towline export {holder.site} DIR`, and restart it"
            )
        elif home.credential(holder).exists():
            note(f"{holder} is revoked. This home had no other admin, so it has a new credential of that name")
        else:
            note(f"{holder} is revoked. Their jobs go on until an admin cancels them")
    if len(home.deployment.coordinators) > 1 and any(each.role == "coordinator" for each in held):
        note("etcd keeps its open connections until the other replicas restart: `towline apply` restarts them in turn")
    for daemon, reason in missed.items():
        note(f"{daemon.name} has not been told: {reason}")
    if list_file(home).exists() and sum(each.kind == "coordinator" for each in missed) == len(
        home.deployment.coordinators
    ):
        keep_revoking.start(home)
        note("a process on this host goes on trying until a coordinator has been told")
    if missed:
        note("those accept the credential until a daemon that knows tells them. To try them again: towline revoke")
    if etcd_may_admit := deploy.etcd_may_still_admit(home, holders):
        note(
            "an earlier release drew the serial numbers of this deployment's credentials at random. If it issued that"
            " coordinator one that this home never had, etcd may still accept it. To be sure, replace all credentials,"
            " as operations.md says"
        )
    if missed or etcd_may_admit:
        sys.exit(1)


@click.command()
@click.option("--site", "sites", multiple=True, metavar="NAME", help="Only this site's. Repeatable.")
@click.option("--foreground", is_flag=True, help="Do not return, as for a service manager.")
@click.option("--resume", is_flag=True, help="Also after `down --stay`.")
@click.option(
    "--node-is-off",
    "nodes_off",
    multiple=True,
    metavar="NODE",
    help="Vouch that this node, on which the daemons ran as a batch job, has crashed or is switched off.",
)
def up(sites: tuple[str, ...], foreground: bool, resume: bool, nodes_off: tuple[str, ...]) -> None:
    """Start the daemons whose addresses are on this host, or their batch jobs. Does nothing if they run."""
    home = Home(default_home())
    chosen = deploy.services_here(home, sites)
    in_batch = [each for each in chosen if home.deployment.sites[each.site].daemons == "batch"]
    if foreground and in_batch:
        raise Refusal(f"the daemons of {in_batch[0].site} run in batch jobs, so leave out --foreground")
    if resume and (markers := supervisor.binding_markers(home, chosen)):
        for marker in markers:
            marker.unlink(missing_ok=True)
        time.sleep(10 * _LOOK_EVERY_S)  # a service manager's `up` goes first, if one waits
    # A service manager gives up on a command that keeps exiting.
    if foreground and supervisor.binding_markers(home, chosen):
        note("waiting for `towline up --resume`")
        while supervisor.binding_markers(home, chosen):
            time.sleep(_LOOK_EVERY_S)
    for text in chains.start_chains(home, chosen, nodes_off):
        note(text)
    if not (chosen := [each for each in chosen if each not in in_batch]):
        return None
    if supervisor.running_pid(home):
        return note("the daemons already run. After an edit, restart them: towline down, then towline up")
    supervisor.refuse_second_host(home)
    if problem := next(shared_paths(home, chosen, all_are_here=True), None):
        raise Refusal(f"{home.file}: {problem}")
    for daemon in revoked_among(home, chosen):
        note(
            f"the credential of {daemon.name} is revoked, so no daemon will answer it. Where `towline init` ran: "
            f"`towline revoke`, and then `towline export {daemon.site} DIR`"
        )
    if foreground:
        os.execv(sys.executable, supervisor.command(home, chosen))
    deploy.start_services(home, chosen, lambda late: note(f"waiting for {late.name}, which is slow to start"))
    note(f"started {', '.join(service.name for service in chosen)}. Their logs are in {home.path / 'logs'}")


@click.command()
@click.option("--stay", is_flag=True, help="Until `up --resume`, even if cron or systemd runs `up`. For a backup.")
def down(stay: bool) -> None:
    """Stop this host's daemons, or their batch jobs. Jobs are kept, and go on after `up`."""
    home = supervisor.as_started(Home(default_home()))
    if stay:
        home.make_private("run")
        replace_file(supervisor.stay_down_marker(home), b"")
    try:
        _ = home.file.exists() and home.deployment
    except Refusal as refusal:  # a half-made edit must not keep the daemons running
        note(f"{refusal}\nWithout that file, jobs on this host's `local` pilots cannot be checkpointed first")
        was_running = supervisor.stop(home)
        return note("the daemons have stopped" if chains.stop_chains(home) or was_running else _NONE_RUN)
    if home.file.exists() and not supervisor.running_pid(home):
        supervisor.refuse_second_host(home)
    waiting = "waiting until the work that jobs have on this host is saved. Ctrl-C leaves the daemons running"
    with starts_forbidden(home):  # or a job that has been saved would start again, only to be killed
        do_run = supervisor.running_pid(home) or chains.started_chains(home)
        for warning in vacate_local_pilots(home, lambda: note(waiting)) if do_run else ():
            note(warning)
        was_running = supervisor.stop(home)
    left = settle_pilots(home, were_vacated=was_running)
    note("the daemons have stopped" if chains.stop_chains(home) or was_running else _NONE_RUN)
    for text in left:
        note(text)


@click.command()
@_site
@click.option("--undo", is_flag=True, help="Use the site again.")
def drain(site: str, undo: bool) -> None:
    """Move all jobs off a site, and request no more pilots there."""
    with connect() as client:
        client.drain(site, draining=not undo)
    note(f"{site} is in use again" if undo else f"{site} is draining. `towline sites` shows when it is empty")


@click.command("accept-loss")
def accept_loss() -> None:
    """Go on with out-of-date records, accepting that what they lack is lost."""
    with connect() as client:
        client.accept_loss()
    note("the coordinator goes on with the records that it has")


@click.command()
@click.argument("shell", type=click.Choice(["bash", "zsh", "fish"]))
@click.pass_context
def completion(context: click.Context, shell: str) -> None:
    """Print the shell's completion script, as in: eval "$(towline completion bash)"."""
    click.shell_completion.shell_complete(
        context.find_root().command, {}, "towline", "_TOWLINE_COMPLETE", f"{shell}_source"
    )
