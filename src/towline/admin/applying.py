"""Brings every site to this home's `deployment.toml` and this machine's release. `rollout.py` has the rules."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from towline import deploy
from towline.admin.accounts import Account, one_change_at_a_time, read_accounts, write_accounts
from towline.admin.requests import Stop
from towline.admin.rollout import Outcome, Rollout
from towline.admin.visit import Tell, Visit, visiting
from towline.client.session import default_home
from towline.host.home import Home
from towline.protocol.base import Refusal


def apply(
    home: Path | str | None = None, *, hold: bool = True, may_prompt: bool = False, tell: Tell = lambda _: None
) -> dict[str, Outcome]:
    """Returns what became of each site. After a `Refusal` it can be run again.

    `hold` is whether the jobs are saved first. With `may_prompt`, ssh may ask for a password or a one-time code.
    `tell` is given a line about each step.
    """
    own = Home(Path(home) if home else default_home())
    if not (accounts := read_accounts(own)):
        raise Refusal(f"no site has been added from {own.path}: set TOWLINE_HOME, or run `towline add-site` for each")
    with one_change_at_a_time(own):
        staying = {name: account for name, account in accounts.items() if name in own.deployment.sites}
        deploy.initialise(own, [])
        with visiting_all(own, staying, may_prompt, tell) as visits:
            rollout = Rollout(own, visits, tell)
            rollout.run(hold=hold)
        for name in sorted(accounts.keys() - staying.keys()):  # last, so that a failure finds them still running
            rollout.outcomes[name] = _remove(own, name, accounts[name], may_prompt, tell)
    return rollout.outcomes


@contextlib.contextmanager
def visiting_all(home: Home, accounts: dict[str, Account], may_prompt: bool, tell: Tell) -> Iterator[dict[str, Visit]]:
    with contextlib.ExitStack() as stack:
        logins = {name: stack.enter_context(each.log_in(may_prompt=may_prompt)) for name, each in accounts.items()}
        yield {
            name: stack.enter_context(visiting(home, name, accounts[name], login, tell))
            for name, login in logins.items()
        }


def _remove(home: Home, name: str, account: Account, may_prompt: bool, tell: Tell) -> Outcome:
    """Stops a site that has left the file, and may have closed for good."""
    try:
        with visiting_all(home, {name: account}, may_prompt, tell) as visits:
            visits[name].ask(Stop(leaves_with=home.file.read_bytes()))
    except Refusal as refusal:
        tell(f"{name} could not be stopped: {refusal}. If it is gone for good, take it out of accounts.toml")
        return "not sent"
    write_accounts(home, {site: each for site, each in read_accounts(home).items() if site != name})
    tell(f"{name}: stopped, since it has left deployment.toml. Its files are still there")
    return "removed"
