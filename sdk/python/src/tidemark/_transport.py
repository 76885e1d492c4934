"""Repeats a request, unchanged, until its answer is final or its time is up."""

import dataclasses
import http.client
import json
import math
import os
import random
import sys
import threading
import time
import weakref
from collections.abc import Sequence

from . import _codec, messages
from ._budget import RetryBudget
from ._codec import Message
from ._endpoint import Endpoint, Unreachable
from ._failure import ConfigurationError, TidemarkError, error_for
from ._groups import Groups
from .errors import OverloadedError, UnavailableError

_FIRST_PAUSE = 0.01
_LONGEST_PAUSE = 1.0
# These calls read a whole namespace or wait for every shard, so a long silence does not show that their node is stuck. A probe does.
_LONG_CALLS = ("/PlanRetention", "/Prune", "/ListEvents", "/PlanDeletion", "/DeleteNamespace", "/SetRetention", "/SetQuota", "/SetTrash")
_LONG_IF_FRESH = "/GetNamespace"
_DEFAULT_TIMEOUT = 30.0
_DEFAULT_LONG_TIMEOUT = 90.0  # A node may list for 40 s before it begins to answer.
# Connect gives these codes to errors that leave the outcome open.
_OPEN_CODES = ("unavailable", "canceled", "deadline_exceeded", "aborted", "internal", "unknown")


class Transport:
    """Calls go to one endpoint for as long as it answers, and then to the next.

    The first try of a call may take `try_timeout`, which doubles whenever it runs
    out. A call ends early if no connection can be made for `max_absence`.
    Each try takes a connection. Thousands of TLS handshakes at once would all time
    out, so tries beyond `max_in_flight` wait. For `early_answers`, see Cluster.
    """

    def __init__(
        self,
        endpoints: Sequence[Endpoint],
        timeout: float | None,
        try_timeout: float = math.inf,
        max_absence: float = math.inf,
        max_in_flight: int = sys.maxsize,
        early_answers: bool = False,
    ) -> None:
        self._early_answers = early_answers
        self._groups = Groups()
        self._endpoints = endpoints
        self._timeout = timeout
        self._try_timeout = try_timeout
        self._max_absence = max_absence
        self._preferred = random.randrange(len(endpoints))
        self._has_answered = False
        self._max_in_flight = max_in_flight
        self._in_flight = threading.Semaphore(max_in_flight)
        self._budget = RetryBudget()
        _transports.add(self)

    def call(self, procedure: str, request: object, reply: type[Message], timeout: float | None) -> Message:
        if not self._early_answers:
            request = _made_durable(request)
        is_long = procedure.endswith(_LONG_CALLS) or (procedure.endswith(_LONG_IF_FRESH) and bool(getattr(request, "fresh", False)))
        try:
            body = self._deliver(procedure, request, is_long, self._timeout_of(is_long) if timeout is None else timeout)
        except TidemarkError as error:
            error.token = getattr(request, "token", None) or None
            raise
        return _codec.decode(reply, body)

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.close()

    def reset_after_fork(self) -> None:
        self._in_flight = threading.Semaphore(self._max_in_flight)
        self._budget = RetryBudget()
        for endpoint in self._endpoints:
            endpoint.reset_after_fork()

    def _timeout_of(self, is_long: bool) -> float:
        if self._timeout is not None:
            return self._timeout
        return _DEFAULT_LONG_TIMEOUT if is_long else _DEFAULT_TIMEOUT

    def _deliver(self, procedure: str, request: object, is_long: bool, timeout: float) -> bytes:
        body = _codec.encode(request)
        last_reached = time.monotonic()
        deadline = last_reached + timeout
        try_timeout = self._try_timeout
        pause = _FIRST_PAUSE
        at = self._preferred
        failures: dict[Endpoint, Exception] = {}
        while True:
            endpoint = self._endpoints[at]
            if not self._in_flight.acquire(timeout=_time_until(deadline)):
                raise UnavailableError("unavailable: gave up while this client's other calls took all its connections")
            try:
                reply = self._try(endpoint, procedure, body, is_long, try_timeout, deadline)
                self._preferred = at
                self._budget.note_answer(was_retry=bool(failures))
                return reply
            except (UnavailableError, OverloadedError, ConfigurationError, OSError, http.client.HTTPException) as error:
                failure = error
            except TidemarkError as error:
                error.repeated = bool(failures)
                raise
            finally:
                self._in_flight.release()
            # When a node dies, all its calls must get to another at once.
            is_free = not failures and not isinstance(failure, OverloadedError)
            failures[endpoint] = failure
            self._raise_if_misconfigured(failures)
            if isinstance(failure, TimeoutError):
                try_timeout *= 2
            if not isinstance(failure, Unreachable):
                last_reached = time.monotonic()
            at = (at + 1) % len(self._endpoints)
            self._preferred = at
            # Another node may do better at once, unless the cluster itself has asked for a pause.
            must_pause = len(failures) == len(self._endpoints) or isinstance(failure, (UnavailableError, OverloadedError))
            while must_pause and time.monotonic() < deadline:
                time.sleep(min(random.uniform(pause / 2, pause), _time_until(deadline)))
                pause = min(pause * 1.5, _LONGEST_PAUSE)
                must_pause = not is_free and not self._budget.take()
            if time.monotonic() >= min(deadline, last_reached + self._max_absence):
                reason = "overloaded" if isinstance(failure, OverloadedError) else "unavailable"
                raise error_for(reason, f"{reason}: gave up without an answer; {endpoint.name} last said: {failure}") from failure

    def _try(self, endpoint: Endpoint, procedure: str, body: bytes, is_long: bool, try_timeout: float, deadline: float) -> bytes:
        if is_long:
            status, reply, groups = endpoint.post(procedure, body, _time_until(deadline), probe_every=try_timeout)
        else:
            deadline = min(deadline, time.monotonic() + try_timeout)
            status, reply, groups = endpoint.post(procedure, body, _time_until(deadline))
        self._has_answered = True
        self._groups.check(endpoint, groups, _time_until(deadline))
        if status != 200:
            raise _refusal(status, reply)
        return reply

    def _raise_if_misconfigured(self, failures: dict[Endpoint, Exception]) -> None:
        """One bad node is passed over, and a client that has worked outlasts a botched change of certificates."""
        mistakes = [failure for failure in failures.values() if isinstance(failure, ConfigurationError)]
        all_tried = len(failures) == len(self._endpoints)
        if all_tried and not self._has_answered and 2 * len(mistakes) > len(failures):
            raise mistakes[0]


_transports: weakref.WeakSet[Transport] = weakref.WeakSet()


def _reset_after_fork() -> None:
    for transport in _transports:
        transport.reset_after_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_reset_after_fork)


def _made_durable(request: object) -> object:
    if isinstance(request, (messages.PinRequest, messages.AddLayersRequest, messages.ReleaseRequest)) and not request.ticket:
        return dataclasses.replace(request, durable=True)
    return request


def _time_until(deadline: float) -> float:
    """A socket takes neither zero nor infinity as its timeout."""
    return max(min(deadline - time.monotonic(), 86400), 0.001)


def _refusal(status: int, body: bytes) -> TidemarkError:
    try:
        error = json.loads(body)
        code = error["code"]
        message = error.get("message", code)
    except (ValueError, KeyError, TypeError):  # it is from a proxy, or the node does not serve that call
        reason = "unavailable" if status >= 500 or status in (408, 429) else "unimplemented"
        return error_for(reason, f"{reason}: HTTP {status}: {body[:200].decode(errors='replace').strip()}")
    if any(detail.get("type") == "tidemark.v1.ErrorDetail" for detail in error.get("details", [])):
        return error_for(message.partition(":")[0], message)
    if code in _OPEN_CODES:
        return error_for("unavailable", message)
    if code == "resource_exhausted":  # with no reason, it means that the request is too large
        return error_for("invalid_argument", message)
    return error_for(code, message)
