"""What all listings have in common."""

from collections.abc import Callable, Iterator
from typing import Protocol, TypeVar

PAGE_SIZE = 1000


def named(namespace: str) -> str:
    """A node takes an empty namespace for "default", but it is more likely a variable that was not set."""
    if not namespace:
        raise ValueError('give a namespace; the default one is "default"')
    return namespace


class _HasNextPage(Protocol):
    @property
    def next_page_token(self) -> str: ...


_Page = TypeVar("_Page", bound=_HasNextPage)


def pages(fetch: Callable[[str], _Page]) -> Iterator[_Page]:
    """A page may be short or empty before the last."""
    page = fetch("")
    yield page
    while page.next_page_token:
        page = fetch(page.next_page_token)
        yield page
