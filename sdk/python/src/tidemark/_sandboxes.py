"""A scheduler's calls about sandboxes. docs/how-to/sandboxes.md explains them."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from datetime import timedelta

from . import messages, services
from ._codec import milliseconds, present
from ._listing import PAGE_SIZE, named, pages
from ._tokens import new_token
from .errors import NotFoundError

_Labels = Mapping[str, str] | None


class Sandboxes:
    """It is `Cluster.sandboxes`.

    A call that changes a sandbox takes it as you last read it, and raises SandboxTakenError
    or SandboxMovedError if it has changed since. So it is safe to repeat after a crash.
    With the same `token`, the repeat succeeds too.
    """

    def __init__(self, service: services.SandboxService, resolve: Callable[[str], str]) -> None:
        self.service = service
        self._resolve = resolve

    def create(
        self, name: str, snapshot: str | None, *, ttl: timedelta | None = None, labels: _Labels = None, token: str | None = None
    ) -> messages.Sandbox:
        """Creates a sandbox with a name like "acme/box", from a snapshot's ID or name. With None, it is empty.

        It raises AlreadyExistsError if the name is taken, unless that sandbox starts from the same layers and has no checkpoint yet.
        Its `labels` never change, and their names and values may have 512 bytes together.
        """
        if snapshot == "":
            raise ValueError("give a snapshot, or None for an empty sandbox")
        if snapshot is None or ":" not in snapshot:
            return self._create(name, snapshot or "", ttl, labels, token)
        try:
            source = self._resolve(snapshot)
        except NotFoundError:
            if token is None:
                raise
            source = snapshot  # The token may have its answer all the same.
        return self._create(name, source, ttl, labels, token, source_name=snapshot)

    def fork(
        self, original: messages.Sandbox, name: str, *, ttl: timedelta | None = None, labels: _Labels = None, token: str | None = None
    ) -> messages.Sandbox:
        """It is `create` from the head that another sandbox has now. That one becomes its `parent`."""
        return self._create(name, original.id, ttl, labels, token)

    def _create(
        self, name: str, source: str, ttl: timedelta | None, labels: _Labels, token: str | None, source_name: str = ""
    ) -> messages.Sandbox:
        request = messages.CreateSandboxRequest(
            token=token or new_token(),
            name=name,
            source=source,
            source_name=source_name,
            ttl_ms=milliseconds(ttl),
            labels=dict(labels or {}),
        )
        return present(self.service.create_sandbox(request).sandbox)

    def create_many(
        self, names: Sequence[str], source: str, *, ttl: timedelta | None = None, labels: _Labels = None, token: str | None = None
    ) -> Sequence[messages.SandboxResult]:
        """Creates up to 1,000 sandboxes from one snapshot or sandbox, given by its ID or its name.

        Each succeeds or fails by itself, and its result has its `sandbox`, or else a `reason` and a `message`.
        After the reason "unavailable" or "overloaded", repeat the call.
        """
        if isinstance(names, str):
            raise TypeError("names is a list of names")
        if not source:
            raise ValueError("give a snapshot or a sandbox as the source")
        source_id = self.source_id(source)
        request = messages.CreateSandboxesRequest(
            token=token or new_token(),
            names=[*names],
            source=source_id,
            source_name="" if source == source_id else source,
            ttl_ms=milliseconds(ttl),
            labels=dict(labels or {}),
        )
        return self.service.create_sandboxes(request).results

    def source_id(self, source: str) -> str:
        """Returns the ID of a snapshot or a sandbox that may be given by its name."""
        if ":" in source:
            return self._resolve(source)
        return self.get(source).id if "/" in source else source

    def get(self, sandbox: str) -> messages.Sandbox:
        """Takes a name or an ID. Only its ID finds a sandbox that is in the trash."""
        return present(self.service.get_sandbox(messages.GetSandboxRequest(sandbox=sandbox)).sandbox)

    def list(
        self, namespace: str, *, deleted: bool = False, labels: _Labels = None, parent: str | None = None
    ) -> Iterator[messages.Sandbox]:
        """Lists a namespace's sandboxes, or with `deleted` those in its trash.

        It lists only those that have all the `labels`, and that are forks of `parent`, which is an ID or a name.
        """
        if parent == "":
            raise ValueError("give a sandbox as the parent, or None for any")
        request = messages.ListSandboxesRequest(
            namespace=named(namespace), deleted=deleted, labels=dict(labels or {}), parent=self.source_id(parent or ""), page_size=PAGE_SIZE
        )
        for page in pages(lambda token: self.service.list_sandboxes(replace(request, page_token=token))):
            yield from page.sandboxes

    def log(self, sandbox: messages.Sandbox) -> Iterator[messages.Snapshot]:
        """Lists its checkpoints, oldest first."""
        for page in pages(
            lambda token: self.service.list_checkpoints(
                messages.ListCheckpointsRequest(sandbox=sandbox.id, page_size=PAGE_SIZE, page_token=token)
            )
        ):
            yield from page.snapshots

    def roll_back(self, seen: messages.Sandbox, to_sequence: int, *, token: str | None = None) -> messages.Sandbox:
        """Adds a checkpoint with the files of an earlier one, and deposes the writer."""
        request = messages.RollBackSandboxRequest(
            token=token or new_token(),
            sandbox=seen.id,
            expected_generation=seen.generation,
            expected_sequence=seen.sequence,
            to_sequence=to_sequence,
        )
        return present(self.service.roll_back_sandbox(request).sandbox)

    def set_expiry(self, seen: messages.Sandbox, ttl: timedelta | None, *, token: str | None = None) -> messages.Sandbox:
        """Has the cluster delete it after `ttl`, once it has no writer. None is never."""
        request = messages.SetSandboxExpiryRequest(
            token=token or new_token(), sandbox=seen.id, expected_expiry_version=seen.expiry_version, ttl_ms=milliseconds(ttl)
        )
        return present(self.service.set_sandbox_expiry(request).sandbox)

    def delete(
        self, seen: messages.Sandbox, *, trash_for: timedelta | None = None, purge: bool = False, token: str | None = None
    ) -> messages.Sandbox:
        """Deletes it with its checkpoints, and deposes the writer.

        That can be undone for `trash_for`, or for its namespace's least time. With `purge`, it goes even if it is in the trash.
        """
        request = _deletion(seen, trash_for, purge, token or new_token())
        return present(self.service.delete_sandbox(request).sandbox)

    def delete_many(
        self, seen: Sequence[messages.Sandbox], *, trash_for: timedelta | None = None, purge: bool = False, token: str | None = None
    ) -> Sequence[messages.SandboxResult]:
        """It is `delete` for up to 1,000 sandboxes, with results as from `create_many`. Repeat it with the same `token`."""
        requests = [_deletion(sandbox, trash_for, purge, "") for sandbox in seen]
        return self.service.delete_sandboxes(messages.DeleteSandboxesRequest(token=token or new_token(), requests=requests)).results

    def undelete(self, deleted: messages.Sandbox, *, token: str | None = None) -> messages.Sandbox:
        """Takes it out of the trash, unless another sandbox has its name now."""
        request = messages.UndeleteSandboxRequest(token=token or new_token(), sandbox=deleted.id, expected_generation=deleted.generation)
        return present(self.service.undelete_sandbox(request).sandbox)


def _deletion(seen: messages.Sandbox, trash_for: timedelta | None, purge: bool, token: str) -> messages.DeleteSandboxRequest:
    return messages.DeleteSandboxRequest(
        token=token,
        sandbox=seen.id,
        expected_generation=seen.generation,
        expected_sequence=seen.sequence,
        undeletions=seen.undeletions,
        trash_for_ms=milliseconds(trash_for),
        trash_mode="TRASH_MODE_PURGE" if purge else "TRASH_MODE_UNSPECIFIED",
    )
