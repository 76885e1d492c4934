"""The agent of another machine. docs/how-to/fleet.md is the guide."""

from __future__ import annotations

import contextlib
import http.client
import socket
import ssl
import urllib.parse
from collections.abc import Mapping, Sequence
from datetime import timedelta
from typing import TYPE_CHECKING

from ._agent import Agent, Volume
from ._endpoint import Endpoint
from ._failure import ConfigurationError, TidemarkError
from ._grants import pass_for

if TYPE_CHECKING:
    from ._cluster import Cluster

# A call may take minutes, so only the connection's probes show that its host has gone.
_PROBE_SECONDS = 5


class RemoteEndpoint(Endpoint):
    def __init__(self, url: str, tls: ssl.SSLContext, api_key: str) -> None:
        super().__init__(url)
        mistake = ConfigurationError(f'{url!r} is not an agent\'s URL; give one like "https://vm-17:7402" or "https://vm-17@10.0.0.7:7402"')
        try:
            parts = urllib.parse.urlsplit(url)
            self._address = (parts.hostname or "", parts.port or 443)
        except ValueError:
            raise mistake from None
        if parts.scheme != "https" or not parts.hostname:
            raise mistake
        self.host = parts.username or parts.hostname
        self._tls = tls
        self._pass = pass_for(api_key, self.host)

    def _headers(self, connected: socket.socket) -> dict[str, str]:
        return {**super()._headers(connected), "Authorization": "Bearer " + self._pass}

    def _connect(self, timeout: float) -> http.client.HTTPConnection:
        plain = socket.create_connection(self._address, timeout)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in ("TCP_KEEPIDLE", "TCP_KEEPINTVL"):
            if hasattr(socket, option):
                plain.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), _PROBE_SECONDS)
        connection = http.client.HTTPConnection(*self._address)
        connection.auto_open = 0  # it must never connect again by itself, without TLS
        try:
            connection.sock = self._tls.wrap_socket(plain, server_hostname=self.host + ".host.invalid")
        except ssl.SSLCertVerificationError as error:
            raise ConfigurationError(
                f"the certificate of {self.name} is not that of host {self.host}: {error.verify_message}; "
                "give the cluster's authority.crt, and the host's name as in https://NAME@ADDRESS:PORT"
            ) from error
        except ssl.SSLError as error:
            if error.reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
                raise ConfigurationError(f"{self.name} does not speak TLS; give the address of the agent's --listen") from error
            raise
        finally:
            plain.close()
        return connection


class RemoteAgent(Agent):
    """It comes from `Cluster.agent`. Its volumes are called NAMESPACE@NAME, and their paths are those on their host."""

    def __init__(self, cluster: Cluster, endpoint: RemoteEndpoint, timeout: float) -> None:
        self._use(endpoint, timeout)
        self._cluster = cluster
        self.host = endpoint.host
        """The host's name, which its grants must have."""

    def __repr__(self) -> str:
        return f"<RemoteAgent {self.host!r}>"

    def run(
        self,
        sandbox: str,
        machine: str,
        *,
        source: str | None = None,
        ttl: timedelta | None = None,
        take_over: int = 0,
        may_roll_back: bool = False,
        labels: Mapping[str, str] | None = None,
        host_labels: Sequence[str] = (),
        valid_for: timedelta = timedelta(days=1),
    ) -> Volume:
        """Signs a grant for the sandbox with a name like "acme/box", opens that as the volume "acme@box", and starts its VM.

        With `source`, which is a snapshot or a sandbox, it first creates the sandbox, with `ttl` and `labels`.
        `host_labels` names the labels that its checkpoints may have. The other arguments are as in `sign_grant`.
        If the VM does not start, it closes the volume again. A sandbox that it has created stays.
        """
        if "/" not in sandbox or source == "":
            raise ValueError('give a sandbox\'s name, like "acme/box", and a source that is not empty')
        if labels:  # A grant cannot label a sandbox.
            if not source:
                raise ValueError("only a new sandbox takes labels, so give its source")
            self._cluster.sandboxes.create(sandbox, self._cluster.sandboxes.source_id(source), ttl=ttl, labels=labels)
            source, ttl = None, None
        grant = self._cluster.sign_grant(
            self.host,
            sandbox=None if source else sandbox,
            new_sandbox=sandbox if source else None,
            source=source,
            ttl=ttl,
            take_over=take_over,
            may_roll_back=may_roll_back,
            host_labels=host_labels,
            valid_for=valid_for,
        )
        volume = self.open_volume(sandbox.replace("/", "@"), grant=grant)
        try:
            volume.start(machine)
        except TidemarkError:
            with contextlib.suppress(TidemarkError):  # the first error says more
                volume.close(discard=True)
            raise
        return volume
