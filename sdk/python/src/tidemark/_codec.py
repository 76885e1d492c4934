"""Converts between the dataclasses of `messages` and protobuf's JSON."""

import base64
import dataclasses
import functools
import json
import math
import types
import typing
from datetime import timedelta
from typing import Any, TypeVar

Message = TypeVar("Message")


def encode(message: object) -> bytes:
    return json.dumps(_to_json(message)).encode()


def _to_json(value: Any) -> Any:
    if dataclasses.is_dataclass(value):
        # A field that has its default is left out, so that an older node can read the rest.
        empty = type(value)()
        fields = vars(value).items()
        for name, item in fields:
            # A node would take it for "not set", which can mean the default namespace, or a rule for every snapshot.
            if item is None and getattr(empty, name) is not None:
                raise TypeError(f"{name} is None")
        return {name: _to_json(item) for name, item in fields if item != getattr(empty, name)}
    if isinstance(value, dict):
        return {key: _to_json(item) for key, item in complete(value).items()}
    if isinstance(value, list):
        return [_to_json(item) for item in value]
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    return value


def complete(entries: dict[str, Any]) -> dict[str, Any]:
    """Returns a map, such as some labels, unless one of its values is missing."""
    for key, item in entries.items():
        if item is None:
            raise TypeError(f"the value of {key!r} is None")
    return entries


def decode(kind: type[Message], body: bytes) -> Message:
    message: Message = _from_json(kind, json.loads(body))
    return message


def _from_json(kind: Any, value: Any) -> Any:
    origin = typing.get_origin(kind)
    arguments = typing.get_args(kind)
    if origin in (types.UnionType, typing.Union):
        return _from_json(arguments[0], value)
    if origin is list:
        return [_from_json(arguments[0], item) for item in value]
    if origin is dict:
        return {key: _from_json(arguments[1], item) for key, item in value.items()}
    if dataclasses.is_dataclass(kind):
        # A field from a newer node is ignored.
        known = [(key, name, hint) for key, name, hint in _fields_of(kind) if key in value]
        return kind(**{name: _from_json(hint, value[key]) for key, name, hint in known})
    if kind is bytes:
        return base64.b64decode(value)
    if kind in (int, float):  # 64-bit numbers arrive as strings
        return kind(value)
    return value


@functools.cache
def _fields_of(kind: type) -> list[tuple[str, str, Any]]:
    """Returns each field's name in JSON, its name in Python and its type."""
    fields = []
    for name, hint in typing.get_type_hints(kind).items():
        first, *rest = name.split("_")
        fields.append((first + "".join(word.capitalize() for word in rest), name, hint))
    return fields


def present(part: Message | None) -> Message:
    """Returns a part of a reply that the API always sends."""
    if part is None:
        raise TypeError("the reply is incomplete")
    return part


def milliseconds(duration: timedelta | None) -> int:
    """The API takes 0 for "never", so a duration must not be rounded down to that."""
    if duration is None:
        return 0
    if duration <= timedelta(0):
        raise ValueError(f"a duration must be positive, and this is {duration}")
    return math.ceil(duration / timedelta(milliseconds=1))
