"""One HTTP request to one node or agent, on a connection that is kept for the next."""

import contextlib
import http.client
import math
import os
import socket
import ssl
import threading
import urllib.parse

from ._failure import ConfigurationError
from ._grants import bind_key
from ._protocol import PROTOCOL_HEADER
from .errors import PermissionDeniedError

_CONNECT_TIMEOUT = 3.0
_MAX_IDLE_CONNECTIONS = 64
_PROBE = "/tidemark.v1.RepositoryService/GetTopology"


class Unreachable(OSError):
    """No connection could be made, so nothing was sent."""


class Endpoint:
    """It is safe to use from many threads."""

    def __init__(self, name: str) -> None:
        self.name = name
        self._lock = threading.Lock()
        self._idle: list[http.client.HTTPConnection] = []

    def post(self, path: str, body: bytes, timeout: float, probe_every: float = math.inf) -> tuple[int, bytes, str]:
        """Returns the reply's status, its body, and the groups that have given it."""
        connection = self._take_idle() or self._open(min(timeout, _CONNECT_TIMEOUT))
        ended = threading.Event()
        try:
            if probe_every < timeout:
                threading.Thread(target=self._watch, args=(connection.sock, probe_every, ended), daemon=True).start()
            connection.sock.settimeout(timeout)
            connection.request("POST", path, body, self._headers(connection.sock))
            response = connection.getresponse()
            reply = response.read()
        except BaseException:
            connection.close()
            self.close()  # the idle connections have probably met the same fate
            raise
        finally:
            ended.set()
        with self._lock:
            if response.will_close or len(self._idle) >= _MAX_IDLE_CONNECTIONS:
                connection.close()
            else:
                self._idle.append(connection)
        return response.status, reply, response.getheader("Tidemark-Group", "")

    def _headers(self, _connected: socket.socket) -> dict[str, str]:
        return {"Content-Type": "application/json", **PROTOCOL_HEADER}

    def _watch(self, waiting: socket.socket, period: float, ended: threading.Event) -> None:
        """Breaks a long call's connection if its node does not answer a short one."""
        try:
            while not ended.wait(period):
                self.post(_PROBE, b"{}", period)
        except (OSError, http.client.HTTPException, ConfigurationError):
            with contextlib.suppress(OSError):  # it has just been closed
                if not ended.is_set():
                    socket.socket.shutdown(waiting, socket.SHUT_RDWR)

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()

    def reset_after_fork(self) -> None:
        """The connections are the parent's, and one of its threads may have held the lock."""
        self._lock = threading.Lock()
        self.close()

    def _take_idle(self) -> http.client.HTTPConnection | None:
        with self._lock:
            return self._idle.pop() if self._idle else None

    def _open(self, timeout: float) -> http.client.HTTPConnection:
        try:
            return self._connect(timeout)
        except OSError as error:
            raise Unreachable(str(error)) from error

    def _connect(self, timeout: float) -> http.client.HTTPConnection:
        raise NotImplementedError


class NodeEndpoint(Endpoint):
    def __init__(self, url: str, tls: ssl.SSLContext, api_key: str | None) -> None:
        super().__init__(url)
        parts = urllib.parse.urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ConfigurationError(f'{url!r} is not a node\'s URL; give one like "https://host:7401"')
        self._address = parts.netloc
        self._tls = tls if parts.scheme == "https" else None
        self._api_key = api_key

    def _headers(self, connected: socket.socket) -> dict[str, str]:
        headers = super()._headers(connected)
        # A node without TLS has no use for a key, and a mistyped URL must not reveal one.
        if self._api_key and isinstance(connected, ssl.SSLSocket):
            certificate = connected.getpeercert() or {}
            headers["Authorization"] = "Bearer " + bind_key(self._api_key, str(certificate["serialNumber"]))
        return headers

    def post(self, path: str, body: bytes, timeout: float, probe_every: float = math.inf) -> tuple[int, bytes, str]:
        try:
            status, reply, groups = super().post(path, body, timeout, probe_every)
        except ssl.SSLError as error:  # in TLS 1.3, a node refuses a certificate after the handshake
            self._raise_if_misconfigured(error)
            raise
        if status == 400 and reply.startswith(b"Client sent an HTTP request to an HTTPS server"):
            raise ConfigurationError(f"{self.name} speaks TLS; use https://{self._address}")
        return status, reply, groups

    def _connect(self, timeout: float) -> http.client.HTTPConnection:
        if self._tls:
            connection: http.client.HTTPConnection = http.client.HTTPSConnection(self._address, timeout=timeout, context=self._tls)
        else:
            connection = http.client.HTTPConnection(self._address, timeout=timeout)
        try:
            connection.connect()
        except ssl.SSLError as error:
            self._raise_if_misconfigured(error)
            raise
        return connection

    def _raise_if_misconfigured(self, error: ssl.SSLError) -> None:
        reason = getattr(error, "reason", None) or ""
        if isinstance(error, ssl.SSLCertVerificationError):
            raise ConfigurationError(
                f"the certificate of {self.name} is not trusted: {error.verify_message}; "
                "give the cluster's authority.crt as authority or TIDEMARK_AUTHORITY, and use the URL that the node was given"
            ) from error
        if reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
            raise ConfigurationError(f"{self.name} does not speak TLS; use http://{self._address}") from error
        if "_ALERT_" in reason:
            raise ConfigurationError(f"{self.name} refused the TLS handshake: {reason}; check the credential") from error


class AgentEndpoint(Endpoint):
    def _connect(self, timeout: float) -> http.client.HTTPConnection:
        path = os.path.join(self.name, "agent.sock") if os.path.isdir(self.name) else self.name
        connection = http.client.HTTPConnection("agent")
        connection.sock = socket.socket(socket.AF_UNIX)
        try:
            connection.sock.settimeout(timeout)
            connection.sock.connect(path)
        except PermissionError as error:
            connection.close()
            raise PermissionDeniedError(f"permission_denied: only the agent's user may connect to {path}") from error
        except OSError:
            connection.close()
            raise
        return connection
