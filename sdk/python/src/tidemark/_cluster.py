"""What a scheduler, a tenant or an admin asks of the nodes."""

from __future__ import annotations

import json
import os
import ssl
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from datetime import timedelta
from pathlib import Path

from . import _grants, messages, services
from ._codec import Message, milliseconds, present
from ._endpoint import NodeEndpoint
from ._failure import ConfigurationError, TidemarkError
from ._hosts import Hosts
from ._listing import PAGE_SIZE, named, pages
from ._remote import RemoteAgent, RemoteEndpoint
from ._sandboxes import Sandboxes
from ._spread import Spreader
from ._tokens import new_token, time_of_token
from ._transport import Transport
from .errors import NotFoundError, SnapshotDeletedError, TokenExpiredError

_TRY_TIMEOUT = 2.0
_MAX_IN_FLIGHT = 64
_PROMPT_REFUSAL = 1.0
_SETTING_PATIENCE = 5.0
_EVENT_POLL_INTERVAL = 1.0
_BYTE_ORDER_MARK = "\ufeff"  # A text from a file that was saved on Windows may begin with it.


class Cluster:
    """A client of a cluster's nodes. It is safe to use from many threads.

    Each call is repeated, on one node after another and under one token, until its
    answer is final or `timeout` seconds have passed. The default is 30, and 90 for a call that reads a whole namespace or waits for every shard.
    """

    def __init__(
        self,
        nodes: str | Sequence[str] | None = None,
        *,
        api_key: str | None = None,
        authority: str | os.PathLike[str] | None = None,
        credential: str | os.PathLike[str] | None = None,
        timeout: float | None = None,
        early_answers: bool = False,
    ) -> None:
        """It does not wait for the cluster.

        `nodes` are URLs, as a list or with commas between them. `authority` is the path of the
        cluster's authority.crt, and `credential` that of a file from `tidemark certs issue`.
        The defaults are in TIDEMARK_NODE, TIDEMARK_API_KEY, TIDEMARK_AUTHORITY and TIDEMARK_CREDENTIAL.
        With no TIDEMARK_NODE, the nodes are those of the cluster.json that TIDEMARK_CLUSTER names.

        With `early_answers`, bare pins, adds and releases do not wait for the bucket, and so go on while it is down.
        It is off because a crash of the nodes then needs an operator. Set it if such calls cannot wait. See journal/tickets.md.
        """
        if nodes is None:
            nodes = os.environ.get("TIDEMARK_NODE") or _nodes_in(os.environ.get("TIDEMARK_CLUSTER"))
        urls = nodes.removeprefix(_BYTE_ORDER_MARK).replace(",", " ").split() if isinstance(nodes, str) else nodes
        if not urls:
            raise ConfigurationError("give the URL of at least one node, or set TIDEMARK_NODE or TIDEMARK_CLUSTER")
        # Who the caller is comes from the arguments or from the environment, and never from both.
        if api_key is None and credential is None:
            api_key = os.environ.get("TIDEMARK_API_KEY") or None
            credential = os.environ.get("TIDEMARK_CREDENTIAL") or None
        if api_key is not None:
            api_key = api_key.removeprefix(_BYTE_ORDER_MARK).strip()
            _grants.split_key(api_key)
        tls = _tls_context(authority or os.environ.get("TIDEMARK_AUTHORITY"), credential)
        self._api_key = api_key
        self._tls = tls
        endpoints = [NodeEndpoint(url, tls, api_key) for url in urls]
        self._transport = Transport(endpoints, timeout, try_timeout=_TRY_TIMEOUT, max_in_flight=_MAX_IN_FLIGHT, early_answers=early_answers)
        self.repository = services.RepositoryService(self._transport)
        self._spreader = Spreader(self.repository)
        self.tenants = services.TenantService(self._transport)
        self.access = services.AccessService(self._transport)
        self.sandboxes = Sandboxes(services.SandboxService(self._transport), self.resolve)
        self.hosts = Hosts(self.repository, self.sandboxes.service)

    def close(self) -> None:
        """Closes the idle connections."""
        self._transport.close()

    def __enter__(self) -> Cluster:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def agent(self, url: str, *, timeout: float = 600) -> RemoteAgent:
        """Returns a client of an agent that has --listen, for the namespaces of this client's API key. It makes no call.

        `url` is like "https://vm-17:7402". If the address is not the host's name, give that too: "https://vm-17@10.0.0.7:7402".
        """
        if self._api_key is None:
            raise ConfigurationError("calling a remote agent takes an API key; give api_key, or set TIDEMARK_API_KEY")
        return RemoteAgent(self, RemoteEndpoint(url, self._tls, self._api_key), timeout)

    # Snapshots

    def get_snapshot(self, snapshot: str) -> messages.Snapshot:
        """Takes an ID or a name."""
        snapshot_id = self.resolve(snapshot)
        while True:
            try:
                return present(self.repository.get_snapshot(messages.GetSnapshotRequest(snapshot=snapshot_id)).snapshot)
            except (SnapshotDeletedError, NotFoundError):
                moved_to = self.resolve(snapshot)
                if moved_to == snapshot_id:
                    raise
                snapshot_id = moved_to

    def list_snapshots(
        self, namespace: str, *, labels: Mapping[str, str] | None = None, sizes: bool = False, trashed: bool = False
    ) -> Iterator[messages.Snapshot]:
        """Lists those that have all of the labels, in no particular order. With `trashed`, it lists the trash instead."""
        for page in pages(
            lambda token: self.repository.list_snapshots(
                messages.ListSnapshotsRequest(
                    namespace=namespace, labels=dict(labels or {}), sizes=sizes, trashed=trashed, page_size=PAGE_SIZE, page_token=token
                )
            )
        ):
            yield from page.snapshots

    def delete_snapshot(
        self,
        snapshot_id: str,
        *,
        trash_for: timedelta | None = None,
        purge: bool = False,
        names: Sequence[str] = (),
        undeletions: int | None = None,
    ) -> messages.DeleteSnapshotResponse:
        """It is refused while the snapshot has a name other than `names`, which go with it. Volumes that were opened from it run on.

        The deletion can be undone for `trash_for`, or for its namespace's least time. With `purge`, a snapshot goes
        even if it is in the trash. One that has been undeleted raises SnapshotUndeletedError, unless you give its
        `undeletions`. So a call that is late or repeated cannot undo an undeletion.
        """
        if isinstance(names, str):
            raise TypeError("names is a list")
        request = messages.DeleteSnapshotRequest(
            snapshot=snapshot_id,
            trash_for_ms=milliseconds(trash_for),
            trash_mode="TRASH_MODE_PURGE" if purge else "TRASH_MODE_UNSPECIFIED",
            names=list(names),
            undeletions=undeletions or 0,
        )
        # Citing refusals keeps a late try from taking effect once the call has been refused.
        reply = self.repository.delete_snapshot(replace(request, after_refusal=0))
        while reply.uncited_refusal is not None:
            reply = self.repository.delete_snapshot(replace(request, after_refusal=reply.uncited_refusal.serial))
        return reply

    def undelete_snapshot(self, snapshot_id: str) -> messages.Snapshot:
        """Brings a snapshot back from the trash, with those of its `former_names` that are free."""
        found = present(self.repository.get_snapshot(messages.GetSnapshotRequest(snapshot=snapshot_id, or_trashed=True)).snapshot)
        if found.deleted:
            request = messages.UndeleteSnapshotRequest(snapshot=snapshot_id, undeletions=found.undeletions, names=found.former_names)
            found = replace(present(self.repository.undelete_snapshot(request).snapshot), former_names=found.former_names)
        return found

    def set_trash(self, namespace: str, least: timedelta | None, *, token: str | None = None) -> None:
        """Keeps each snapshot that is deleted from a namespace in the trash for at least this long. Only an admin may shorten that."""
        request = messages.SetTrashRequest(namespace=named(namespace), least_trash_ms=milliseconds(least))
        self._change_setting(token, lambda token: self.tenants.set_trash(replace(request, token=token)))

    def set_expiry(self, snapshot_id: str, ttl: timedelta | None, *, token: str | None = None) -> messages.Snapshot:
        """Has the cluster delete a snapshot once `ttl` has passed and it has no name. None means never.

        None is refused with `invalid_argument` if the namespace's retention rule could then delete the snapshot.
        To keep a snapshot for good, give it a name.
        """
        request = messages.SetExpiryRequest(snapshot=snapshot_id, ttl_ms=milliseconds(ttl))
        return present(self._change_setting(token, lambda token: self.tenants.set_expiry(replace(request, token=token)), snapshot_id).snapshot)

    def events(self, namespace: str, *, after: str | None = None, from_now: bool = False, follow: bool = False) -> Iterator[messages.ListEventsResponse]:
        """Yields pages of events. Store each page's `cursor` once you have handled its `events`, even if there are none.

        With no cursor in `after`, it begins at the oldest event that is kept, or with `from_now` at the present.
        With `follow` it waits for more. It raises CursorExpiredError if events after the cursor may be gone.
        """
        request = messages.ListEventsRequest(namespace=named(namespace), cursor=after or "", from_now=from_now, page_size=PAGE_SIZE)
        while True:
            page = self.tenants.list_events(request)
            yield page
            request = replace(request, cursor=page.cursor)
            if page.more:
                continue
            if not follow:
                return
            time.sleep(_EVENT_POLL_INTERVAL)

    # Names

    def resolve(self, snapshot: str) -> str:
        """Returns the ID that a name points to, or an ID as it is."""
        if ":" not in snapshot:
            return snapshot
        return self.repository.get_name(messages.GetNameRequest(name=snapshot)).snapshot

    def set_name(self, name: str, snapshot_id: str, *, expected: str | None = None, token: str | None = None) -> str | None:
        """Points a name, such as "team/app:latest", at a snapshot, and returns what it pointed to before.

        With `expected`, it raises NameMovedError unless the name points to that ID, or for "" is new.
        """
        if not snapshot_id:
            raise ValueError("give a snapshot's ID; remove_name removes a name")
        return self._change_name(name, snapshot_id, expected, token)

    def remove_name(self, name: str, *, expected: str | None = None, token: str | None = None) -> str | None:
        """Like set_name. The snapshot stays."""
        return self._change_name(name, "", expected, token)

    def _change_name(self, name: str, snapshot_id: str, expected: str | None, token: str | None) -> str | None:
        request = messages.SetNameRequest(name=name, snapshot=snapshot_id, expected=expected)
        return self._change_setting(token, lambda token: self.repository.set_name(replace(request, token=token))).previous or None

    def list_names(self, prefix: str = "", *, snapshot_id: str = "") -> Iterator[messages.Name]:
        """Lists names in order. A tenant gives a snapshot, or a prefix that starts with "NAMESPACE/"."""
        for page in pages(
            lambda token: self.repository.list_names(
                messages.ListNamesRequest(prefix=prefix, snapshot=snapshot_id, page_size=PAGE_SIZE, page_token=token)
            )
        ):
            yield from page.names

    # Usage, quotas and retention

    def plan_deletion(self, namespace: str, snapshots: Sequence[str] | None = None) -> messages.PlanDeletionResponse:
        """Says what deleting the snapshots with these IDs would free, or with None, all that the namespace has."""
        if isinstance(snapshots, str):
            raise TypeError("snapshots is a list")
        request = messages.PlanDeletionRequest(namespace=named(namespace), snapshots=list(snapshots or ()), everything=snapshots is None)
        return self.tenants.plan_deletion(request)

    def delete_namespace(self, namespace: str, *, skip_trash: bool = False) -> list[messages.Leftover]:
        """Moves its sandboxes and snapshots to the trash, and returns what it has left, such as running sandboxes. It may be repeated."""
        request = messages.DeleteNamespaceRequest(namespace=named(namespace), skip_trash=skip_trash)
        return [left for page in pages(lambda token: self.tenants.delete_namespace(replace(request, page_token=token))) for left in page.left]

    def get_namespace(self, namespace: str) -> messages.Namespace:
        """Returns its usage, which may be a second old, its quota and its retention rule."""
        return present(self.tenants.get_namespace(messages.GetNamespaceRequest(namespace=namespace)).namespace)

    def list_namespaces(self, prefix: str = "") -> Iterator[messages.Namespace]:
        """Lists them in order. A tenant gets its own, and must give a prefix if its key has a pattern among others."""
        for page in pages(
            lambda token: self.tenants.list_namespaces(messages.ListNamespacesRequest(prefix=prefix, page_size=PAGE_SIZE, page_token=token))
        ):
            yield from page.namespaces

    def get_quota(self, scope: str | messages.QuotaScope) -> messages.GetQuotaResponse:
        """For admins. A string is a namespace."""
        return self.tenants.get_quota(messages.GetQuotaRequest(scope=_scope(scope)))

    def set_quota(self, scope: str | messages.QuotaScope, quota: messages.Quota, *, token: str | None = None) -> messages.SetQuotaResponse:
        """For admins. It replaces all limits: one that is None is inherited, and -1 is no limit."""
        request = messages.SetQuotaRequest(scope=_scope(scope), quota=quota)
        return self._change_setting(token, lambda token: self.tenants.set_quota(replace(request, token=token)))

    def set_retention(self, namespace: str, rule: messages.RetentionRule | None, *, token: str | None = None) -> None:
        """Has the cluster delete what the rule selects, from now on. None removes the rule."""
        request = messages.SetRetentionRequest(namespace=named(namespace), rule=rule)
        self._change_setting(token, lambda token: self.tenants.set_retention(replace(request, token=token)))

    def plan_retention(self, namespace: str, rule: messages.RetentionRule | None = None) -> messages.PlanRetentionResponse:
        """Says what a rule, or else the namespace's own, would delete now. It changes nothing."""
        return self.tenants.plan_retention(messages.PlanRetentionRequest(namespace=named(namespace), rule=rule))

    def prune(self, namespace: str, rule: messages.RetentionRule, *, dry_run: bool = False) -> list[messages.Pruned]:
        """Runs a rule once, and says what has become of each snapshot that was due. Deleted ones stay in the trash for 30 minutes."""
        return list(self.prune_each(namespace, rule, dry_run=dry_run))

    def prune_each(self, namespace: str, rule: messages.RetentionRule, *, dry_run: bool = False) -> Iterator[messages.Pruned]:
        """Is prune for any number of snapshots. It asks for each page when the loop reaches it, so nothing is deleted unless you loop."""
        request = messages.PruneRequest(namespace=named(namespace), rule=rule)
        for page in pages(lambda token: self.tenants.prune(replace(request, dry_run=True, page_token=token))):
            yield from page.snapshots if dry_run else self._carry_out(request, page.snapshots)

    def _carry_out(self, request: messages.PruneRequest, planned: Sequence[messages.Pruned]) -> Iterator[messages.Pruned]:
        """Deletes only what a dry run has listed, so that a lost reply hides no deletion."""
        yield from (one for one in planned if one.outcome != "due")
        due = {present(one.snapshot).id: one for one in planned if one.outcome == "due"}
        if not due:
            return
        request = replace(request, only=list(due))
        unlisted = "gone"
        for page in pages(lambda token: self.tenants.prune(replace(request, page_token=token))):
            for one in page.snapshots:
                due.pop(present(one.snapshot).id, None)
                yield one
            if page.incomplete:
                unlisted = "spared"
        yield from (replace(one, outcome=unlisted) for one in due.values())

    def _change_setting(self, token: str | None, send: Callable[[str], Message], expiry_of: str = "") -> Message:
        """Begins and sends a request that overwrites a name, an expiry, a rule or a quota, under the caller's token or a new one.

        A node refuses it if a later request has changed the setting. If that happens at once, it has only lost a race, or the
        callers' clocks differ, so it is sent again with a new token, whose date is to be ignored. One that was really late stays refused.
        """
        began = time.monotonic()
        again = False
        while True:
            sent = time.monotonic()
            request = messages.BeginChangeRequest(token=token or new_token(), expiry_of=expiry_of, ignore_date=again)
            self._begin_change(request)
            try:
                return send(request.token)
            except TokenExpiredError:
                now = time.monotonic()
                if token or now - sent > _PROMPT_REFUSAL or now - began > _SETTING_PATIENCE:
                    raise
                time.sleep((now - began) / 2)
            again = True

    def _begin_change(self, request: messages.BeginChangeRequest) -> None:
        try:
            self.tenants.begin_change(request)
        except TidemarkError as error:
            # If the caller may not make the change, the request itself says so.
            if error.reason != "permission_denied":
                raise

    def token_to_spread(self) -> str:
        """Returns a token that names a shard, for a bare AddLayers of a new chain or of a popular parent's child. That saves a write to the bucket."""
        return self._spreader.token_for_any_shard()

    # Grants and API keys

    def sign_grant(
        self,
        host: str,
        *,
        snapshot: str | None = None,
        sandbox: messages.Sandbox | str | None = None,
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
        """It is `tidemark.sign_grant` with this client's key. It makes a call only to resolve a name, or to spread a hot snapshot's pins."""
        if self._api_key is None:
            raise ConfigurationError("signing a grant takes an API key; give api_key, or set TIDEMARK_API_KEY")
        snapshot = snapshot and self.resolve(snapshot)
        if snapshot and not token:
            token = self._spreader.token_to_grant(snapshot)
        return _grants.sign_grant(
            self._api_key,
            host,
            snapshot=snapshot,
            sandbox=self.sandboxes.get(sandbox) if isinstance(sandbox, str) else sandbox,
            take_over=take_over,
            may_roll_back=may_roll_back,
            new_sandbox=new_sandbox,
            source=source and self.sandboxes.source_id(source),
            ttl=ttl,
            namespace=namespace,
            labels=labels,
            host_labels=host_labels,
            valid_for=valid_for,
            token=token,
        )

    def get_caller(self) -> messages.Caller:
        """Says who the nodes take this client for."""
        return present(self.access.get_caller(messages.GetCallerRequest()).caller)

    def create_api_key(
        self,
        name: str,
        *,
        read: Sequence[str] = (),
        write: Sequence[str] = (),
        signs_grants: bool = False,
        hosts: Sequence[str] = (),
        admin: bool = False,
        many_quotas: bool = False,
        valid_for: timedelta = timedelta(days=365),
        token: str | None = None,
    ) -> messages.CreateApiKeyResponse:
        """For admins. A repeat with the same token gets the same key."""
        if isinstance(read, str) or isinstance(write, str):  # "team-*" would become a list that has "*"
            raise TypeError("read and write are lists of namespaces")
        if isinstance(hosts, str):
            raise TypeError("hosts is a list of names")
        token = token or new_token()
        expires = time_of_token(token) + milliseconds(valid_for)
        key = messages.ApiKey(
            name=name, read=list(read), write=list(write), signs_grants=signs_grants, hosts=list(hosts), admin=admin, expires_unix_ms=expires
        )
        return self.access.create_api_key(messages.CreateApiKeyRequest(token=token, key=key, many_quotas=many_quotas))

    def list_api_keys(self) -> Iterator[messages.ApiKey]:
        """For admins."""
        for page in pages(lambda token: self.access.list_api_keys(messages.ListApiKeysRequest(page_token=token))):
            yield from page.keys

    def revoke(self, credential_id: str) -> None:
        """For admins. It takes the ID of an API key, a grant or a certificate."""
        self.access.revoke(messages.RevokeRequest(credential=credential_id))


@contextmanager
def _in_utf8(path: str | os.PathLike[str]) -> Iterator[str | os.PathLike[str]]:
    """Yields the path, or that of a private copy if the file was saved on Windows. OpenSSL takes keys only from files."""
    data = Path(path).read_bytes()
    encoding = json.detect_encoding(data)
    if encoding == "utf-8":
        yield path
        return
    with tempfile.TemporaryDirectory() as private:
        copy = Path(private, "copy.pem")
        copy.write_bytes(data.decode(encoding).encode())
        yield copy


def _nodes_in(cluster_file: str | None) -> list[str]:
    if not cluster_file:
        return []
    try:
        return [str(node["url"]) for node in json.loads(Path(cluster_file).read_bytes())["nodes"]]
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise ConfigurationError(f"TIDEMARK_CLUSTER: {cluster_file} is not the cluster.json of a running `tidemark up`: {error}") from error


def _tls_context(authority: str | os.PathLike[str] | None, credential: str | os.PathLike[str] | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trusted = authority or credential  # a credential has its authority's certificate too
    try:
        if trusted:
            with _in_utf8(trusted) as path:
                context.load_verify_locations(path)
        else:
            context.load_default_certs()
    except (OSError, UnicodeError) as error:
        raise ConfigurationError(f"cannot read a certificate from {trusted}: {error}") from error
    try:
        if credential:
            with _in_utf8(credential) as path:
                context.load_cert_chain(path)
    except (OSError, UnicodeError) as error:
        raise ConfigurationError(f"cannot read a credential from {credential}: {error}") from error
    return context


def _scope(scope: str | messages.QuotaScope) -> messages.QuotaScope:
    return messages.QuotaScope(namespace=scope) if isinstance(scope, str) else scope
