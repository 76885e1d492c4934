"""The token that identifies one request across its retries."""

import secrets
import time
import uuid


def new_token() -> str:
    """Returns a UUIDv7: the time in milliseconds, the version and variant, and random bits."""
    milliseconds = time.time_ns() // 1_000_000
    high = milliseconds << 16 | 0x7000 | secrets.randbits(12)
    low = 0b10 << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=high << 64 | low))


def new_token_for(shard: int) -> str:
    """Returns a UUIDv8 that only one shard may decide."""
    token = new_token()
    return f"{token[:14]}8{shard:03x}-a{token[20:]}"


def time_of_token(token: str) -> int:
    """Returns when a token was made, in Unix milliseconds."""
    return uuid.UUID(token).int >> 80
