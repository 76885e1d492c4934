"""Nodes that cannot reach the bucket do not know that a recovery has deposed them, and go on with stale answers."""

import json
import re

from ._endpoint import Endpoint
from .errors import UnavailableError


class Groups:
    """The groups that have answered for each shard. It needs no lock, because it changes each set in one step."""

    def __init__(self) -> None:
        self._seen: dict[int, set[int]] = {}

    def check(self, endpoint: Endpoint, header: str, timeout: float) -> None:
        """Raises an error that can be retried if a reply names a lower group than an earlier one did."""
        for item in re.finditer(r"(\d+):(\d+)", header):
            shard, group = int(item[1]), int(item[2])
            seen = self._seen.setdefault(shard, set())
            higher = {known for known in seen.copy() if known > group}
            if not higher:
                seen.add(group)
                continue
            # A lower group that can write to the bucket shows that the bucket has gone back in time too.
            status, reply, _ = endpoint.post("/tidemark.v1.RepositoryService/ConfirmGroup", json.dumps({"shard": shard}).encode(), timeout)
            if status == 200 and int(json.loads(reply).get("group", 0)) == group:
                seen.difference_update(higher)
            raise UnavailableError(f"unavailable: it answers for shard {shard}, which other nodes have recovered since")
