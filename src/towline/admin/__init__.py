"""Sets sites up over ssh, and keeps them at this home's settings and this machine's release."""

from towline.admin.accounts import Account
from towline.admin.adding import NewSite, add_site
from towline.admin.applying import apply

__all__ = ["Account", "NewSite", "add_site", "apply"]
