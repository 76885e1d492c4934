"""Checkpoint, fork and resume microVM sandboxes with Tidemark.

`Agent` drives the volumes of this host, and `Cluster` manages snapshots, names,
grants and usage. `errors` has an exception for each reason that a call can fail
with, and `messages` has all the types of the API.
"""

from . import errors, messages
from ._agent import Agent, Capture, Volume
from ._cluster import Cluster
from ._failure import ConfigurationError, TidemarkError
from ._grants import sign_grant
from ._hosts import Hosts
from ._images import Image
from ._remote import RemoteAgent
from ._sandboxes import Sandboxes
from ._tokens import new_token
from .messages import Event, Firecracker, Namespace, NoVm, Qemu, Quota, QuotaScope, RetentionRule, Sandbox, Snapshot, Usage

__all__ = [
    "Agent",
    "Capture",
    "Cluster",
    "ConfigurationError",
    "Event",
    "Firecracker",
    "Hosts",
    "Image",
    "Namespace",
    "NoVm",
    "Qemu",
    "Quota",
    "QuotaScope",
    "RemoteAgent",
    "RetentionRule",
    "Sandbox",
    "Sandboxes",
    "Snapshot",
    "TidemarkError",
    "Usage",
    "Volume",
    "errors",
    "messages",
    "new_token",
    "sign_grant",
]
