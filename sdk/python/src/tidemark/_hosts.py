"""A scheduler's calls about its hosts. docs/how-to/sandboxes.md explains them."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import replace

from . import messages, services
from ._listing import PAGE_SIZE, pages
from ._tokens import new_token

_MAX_FENCED = 4000


class Hosts:
    """It is `Cluster.hosts`. Listing holders and fencing need an admin, or a key that names the host."""

    def __init__(self, repository: services.RepositoryService, sandboxes: services.SandboxService) -> None:
        self._repository = repository
        self._sandboxes = sandboxes

    def holders(self, host: str | None = None) -> Iterator[messages.Holder]:
        """Lists the lives of a host and of its parts, such as HOST/cli. With None, it lists all that the caller may see."""
        for name in [""] if host is None else [_named(host), host + "/"]:
            yield from self._holders(name)

    def _holders(self, host: str) -> Iterator[messages.Holder]:
        request = messages.ListHoldersRequest(host=host, page_size=PAGE_SIZE)
        for page in pages(lambda token: self._repository.list_holders(replace(request, page_token=token))):
            yield from page.holders

    def fence(self, host: str, reason: str) -> None:
        """Attests that a host can no longer run its VMs, and ends its holds for good.

        It raises HolderAliveError if the host still sends heartbeats, and can take 20 s to find out.
        """
        # An earlier fence is repeated, because it may not have reached every shard. The others come first, so that a refusal fences none.
        holders = [holder.id for holder in sorted(self.holders(_named(host)), key=lambda holder: holder.fenced)]
        if not holders:
            raise ValueError(f"no host is called {host!r}")
        for start in range(0, len(holders), _MAX_FENCED):
            request = messages.FenceHostsRequest(token=new_token(), holders=holders[start : start + _MAX_FENCED], reason=reason)
            self._repository.fence_hosts(request)

    def sandboxes(self, host: str) -> Iterator[messages.Sandbox]:
        """Lists those that a host has open, in all namespaces that the caller may read.

        After a fence they are listed with no writer, until somebody opens them.
        """
        request = messages.ListSandboxesRequest(host=_named(host), page_size=PAGE_SIZE)
        for page in pages(lambda token: self._sandboxes.list_sandboxes(replace(request, page_token=token))):
            yield from page.sandboxes


def _named(host: str) -> str:
    """A node takes an empty name for all hosts, but it is more likely a variable that was not set."""
    if not host:
        raise ValueError("give a host")
    return host
