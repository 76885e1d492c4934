"""Limits the retries of all of a client's calls. The Go and TypeScript SDKs have the same numbers."""

import threading
import time

_MOST_CREDIT = 12.0
_EARNED_EACH_SECOND = 2.0
# An answered retry pays for more than itself, so a backlog drains ever faster while the cluster has room.
_EARNED_BY_RETRY = 2.0
_EARNED_BY_CALL = 0.1


class RetryBudget:
    """If each call paced only its own retries, their sum would grow with the backlog."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._credit = _MOST_CREDIT
        self._updated = time.monotonic()

    def note_answer(self, was_retry: bool) -> None:
        with self._lock:
            self._credit += _EARNED_BY_RETRY if was_retry else _EARNED_BY_CALL

    def take(self) -> bool:
        """Pays for one retry, if the budget allows it."""
        with self._lock:
            now = time.monotonic()
            self._credit = min(self._credit + (now - self._updated) * _EARNED_EACH_SECOND, _MOST_CREDIT)
            self._updated = now
            if self._credit < 1:
                return False
            self._credit -= 1
            return True
