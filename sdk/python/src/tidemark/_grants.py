"""Signs grants and bound keys. docs/how-to/grants.md has the format."""

import base64
import hmac
import json
import re
import time
from collections.abc import Mapping, Sequence
from datetime import timedelta

from ._codec import complete, milliseconds
from ._failure import ConfigurationError
from ._tokens import new_token
from .messages import Sandbox

_KEY_FORM = re.compile(r"tmk1\.([\w-]+)\.([\w-]{43})", re.ASCII)


def split_key(api_key: str) -> tuple[str, bytes]:
    """Returns a key's claims, as they are written, and its secret."""
    match = _KEY_FORM.fullmatch(api_key)
    if not match:
        raise ConfigurationError("that is not an API key; `tidemark api-key create` makes one")
    return match[1], base64.urlsafe_b64decode(match[2] + "=")


def sign_grant(
    api_key: str,
    host: str,
    *,
    snapshot: str | None = None,
    sandbox: Sandbox | None = None,
    take_over: int = 0,
    may_roll_back: bool = False,
    new_sandbox: str | None = None,
    source: str | None = None,
    ttl: timedelta | None = None,
    namespace: str | None = None,
    labels: Mapping[str, str] | None = None,
    host_labels: Sequence[str] = (),
    valid_for: timedelta = timedelta(days=1),
    token: str | None = None,
) -> str:
    """Lets one host open or create one volume. It makes no call, and the grant does not reveal the key.

    With `snapshot`, which is an ID, the host may read that. With `namespace` it may
    checkpoint there until `valid_for` has passed. Each checkpoint gets `labels`, and the
    host may add only those that `host_labels` names. Pass a `token` if you may want to
    revoke the grant, whose ID is "grant-" and its token.

    With `sandbox` in place of a snapshot, the host may open that and checkpoint in its
    namespace. It may depose the writer whose generation is `take_over`. `Volume.roll_back` of a sandbox needs `may_roll_back`.

    With `new_sandbox`, which is a name, the host may create that sandbox and open it. It starts from
    `source`, which is the ID of a snapshot or a sandbox, and is deleted after `ttl`.
    """
    if new_sandbox or source or ttl:
        if not new_sandbox or not source or snapshot or sandbox:
            raise ValueError("a grant for a new sandbox has its name and its source, and no snapshot or other sandbox")
        if ":" in source or "/" in source:
            raise ValueError(f"a grant needs its source's ID, and {source!r} is a name; Cluster.sign_grant finds the ID")
        namespace = namespace or new_sandbox.rpartition("/")[0]
    if sandbox and snapshot:
        raise ValueError("a grant names a snapshot or a sandbox, and not both")
    if take_over and not sandbox:
        raise ValueError("take_over needs a sandbox")
    if sandbox:
        namespace = namespace or sandbox.namespace
    if not snapshot and not namespace:
        raise ValueError("a grant needs a snapshot, a namespace or both")
    if snapshot and ":" in snapshot:
        raise ValueError(f"a grant needs a snapshot's ID, and {snapshot!r} is a name; Cluster.resolve finds the ID")
    if not namespace and (labels or host_labels):
        raise ValueError("a grant has labels only if it has a namespace")
    if isinstance(host_labels, str):
        raise TypeError("host_labels is a list of names")
    fields = {
        "host": host,
        "token": token or new_token(),
        "snapshot": snapshot,
        "namespace": namespace,
        "labels": complete(dict(labels or {})),
        "host_labels": list(host_labels),
        "deadline_unix_ms": time.time_ns() // 1_000_000 + milliseconds(valid_for) if namespace else None,
        "sandbox": sandbox and sandbox.id,
        "take_over": take_over and str(take_over),
        "may_roll_back": may_roll_back,
        "new_sandbox": new_sandbox,
        "source": source,
        "ttl_ms": milliseconds(ttl),
    }
    text = json.dumps({name: value for name, value in fields.items() if value}, separators=(",", ":"))
    return _sign(api_key, "tmg1", _base64(text.encode()))


def bind_key(api_key: str, serial: str) -> str:
    """Returns what to send in a key's place to a server whose certificate has this serial number."""
    return _sign(api_key, "tmb1", serial)


def pass_for(api_key: str, host: str) -> str:
    """Returns what to show a host's agent in a key's place. It is of no use anywhere else."""
    return _sign(api_key, "tmh1", _base64(host.encode()))


def _sign(api_key: str, kind: str, content: str) -> str:
    claims, secret = split_key(api_key)
    signed = f"{kind}.{claims}.{content}"
    return f"{signed}.{_base64(hmac.digest(secret, signed.encode(), 'sha256'))}"


def _base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()
