"""Snapshots of container images. docs/how-to/images.md explains them."""

from __future__ import annotations

import time
from collections.abc import Mapping, Sequence
from datetime import timedelta
from itertools import islice

from . import messages
from ._agent import Agent
from ._cluster import Cluster
from ._codec import milliseconds, present
from ._tokens import new_token

_ROOT = "tidemark.image.root"
_STAGES = "tidemark.image.stages"
_OWN_LABELS = ("tidemark.image", _ROOT, _STAGES)
_MAX_CANDIDATES = 20_000


class Image:
    """A container image that an agent can reach, for a disk of `size` bytes.

    `source` is like "oci:/DIR:TAG", "docker-archive:/FILE" or "docker://REGISTRY/NAME:TAG".
    """

    def __init__(self, agent: Agent, source: str, *, size: int, platform: str = "", username: str = "", password: str = "") -> None:
        self._service = agent.service
        self._source = messages.ImageSource(source=source, platform=platform, username=username, password=password)
        self._size = size

    def inspect(self) -> messages.InspectImageResponse:
        """Returns its ID and its configuration, and reads none of its layers."""
        return self._service.inspect_image(messages.InspectImageRequest(image=self._source, size=self._size))

    def sign_grant(self, cluster: Cluster, host: str, namespace: str, *, labels: Mapping[str, str] | None = None) -> str:
        """Signs a grant for `publish`. It lets the host read the import of that namespace which has the most in common with this image."""
        base = _best_base(cluster, namespace, self.inspect().stages)
        return cluster.sign_grant(host, snapshot=base, namespace=namespace, labels=labels, host_labels=_OWN_LABELS)

    def publish(
        self,
        *,
        grant: str = "",
        memory: int = 0,
        base: str = "",
        namespace: str = "",
        labels: Mapping[str, str] | None = None,
        ttl: timedelta | None = None,
        token: str | None = None,
    ) -> messages.Snapshot:
        """Imports it as a snapshot whose file "disk" is an ext4 file system. `memory` adds a file "memory" with so many zeros.

        It raises DoesNotFitError if the disk is too small. After another failure, repeat it with the same `token` and a new grant.
        """
        request = messages.ImportImageRequest(
            image=self._source,
            size=self._size,
            memory_bytes=memory,
            base=base,
            namespace=namespace,
            labels=dict(labels or {}),
            ttl_ms=milliseconds(ttl),
            grant=grant,
            token=token or new_token(),
            started_unix_ms=time.time_ns() // 1_000_000,
        )
        return present(self._service.import_image(request).snapshot)


def _best_base(cluster: Cluster, namespace: str, stages: Sequence[str]) -> str | None:
    places = {stage: place for place, stage in enumerate(stages)}
    offers = [
        (places[stage], snapshot.created_unix_ms, snapshot.id)
        for snapshot in islice(cluster.list_snapshots(namespace, labels={_ROOT: stages[0]}), _MAX_CANDIDATES)
        for stage in snapshot.labels.get(_STAGES, "").split(".")
        if stage in places
    ]
    return max(offers)[2] if offers else None
