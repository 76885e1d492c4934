"""Spreads new layers, and the pins of a snapshot that is granted very often, over the shards by tokens that name them."""

import random
import threading
import time
from collections import Counter

from . import messages, services
from ._failure import TidemarkError
from ._tokens import new_token, new_token_for

# A snapshot is hot while it is granted this many times a second.
_MANY_GRANTS = 100
# Other schedulers may grant it too, so its shard is asked about one that is granted twice within a second or two.
_ASK_AGAIN_AFTER = 5.0
_HOT_FOR = 60.0
_MOST_ANSWERS = 4096
# All of them then choose among the same few shards, so that their links are shared.
_FEW_SHARDS = 8
# A request that names a dead shard has to wait for it, so the list of those that are well is used only for so long.
_SHARDS_LAST = 0.25


class Spreader:
    def __init__(self, repository: services.RepositoryService) -> None:
        self._repository = repository
        self._lock = threading.Lock()
        self._second = 0
        self._grants: Counter[str] = Counter()
        self._before: Counter[str] = Counter()
        self._shards: list[int] = []
        self._asked = 0.0
        self._answers: dict[str, tuple[bool, float]] = {}  # whether a snapshot is hot, and until when that counts

    def token_to_grant(self, snapshot: str) -> str:
        grants = self._count(snapshot)
        if grants >= _MANY_GRANTS:
            return self.token_for_any_shard()
        shards = self._open_shards() if self._is_called_hot(snapshot, may_ask=grants > 1) else []
        if not shards:
            return new_token()
        return new_token_for(shards[(sum(snapshot.encode()) + random.randrange(_FEW_SHARDS)) % len(shards)])

    def token_for_any_shard(self) -> str:
        shards = self._open_shards()
        return new_token_for(random.choice(shards)) if shards else new_token()

    def _is_called_hot(self, snapshot: str, may_ask: bool) -> bool:
        now = time.monotonic()
        with self._lock:
            is_hot, until = self._answers.get(snapshot, (False, 0.0))
            if now < until:
                return is_hot
            if not may_ask:
                return False
            if len(self._answers) >= _MOST_ANSWERS:
                self._answers = {}
            self._answers[snapshot] = (False, now + _ASK_AGAIN_AFTER)
        try:
            is_hot = self._repository.get_snapshot(messages.GetSnapshotRequest(snapshot=snapshot), timeout=_SHARDS_LAST).hot
        except TidemarkError:  # The pin will say what is wrong.
            return False
        if is_hot:
            self._answers[snapshot] = (True, now + _HOT_FOR * random.uniform(0.5, 1.5))
        return is_hot

    def _count(self, snapshot: str) -> int:
        """Returns the snapshot's grants in this second or the last, whichever had more."""
        second = int(time.monotonic())
        with self._lock:
            if second != self._second:
                self._before = self._grants if second == self._second + 1 else Counter()
                self._second, self._grants = second, Counter()
            self._grants[snapshot] += 1
            return max(self._grants[snapshot], self._before[snapshot])

    def _open_shards(self) -> list[int]:
        """One caller asks, and the others go on meanwhile."""
        with self._lock:
            age = time.monotonic() - self._asked
            if age < _SHARDS_LAST:
                return self._shards
            self._asked = time.monotonic()
            if age > 2 * _SHARDS_LAST:
                self._shards = []
        request = messages.GetTopologyRequest(brief=True, list_open_shards=True)
        try:
            self._shards = list(self._repository.get_topology(request, timeout=_SHARDS_LAST).open_shards)
        except TidemarkError:  # The request works too with a token that names no shard.
            self._shards = []
        return self._shards
