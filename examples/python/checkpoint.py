#!/usr/bin/env python3
"""Checkpoint and restore with nothing but HTTP and Python's standard library.

    python3 checkpoint.py http://127.0.0.1:7401 http://127.0.0.1:7402 http://127.0.0.1:7403

The rules that it follows are in docs/how-to/api.md. Its layers are plain bytes, not
the format of `tidemark push`.
"""
import hashlib, http.client, itertools, json, os, sys, time, uuid
from urllib.error import HTTPError
from urllib.request import Request, urlopen

NODES = sys.argv[1:] or ["http://127.0.0.1:7401"]


class Refused(Exception):
    """A final answer. The text starts with the reason."""


def token():
    """A UUIDv7: the time in milliseconds, then random bits."""
    t, r = f"{time.time_ns() // 10**6:012x}", os.urandom(9).hex()
    return str(uuid.UUID(f"{t}7{r[:3]}8{r[3:]}"))


def call(method, **request):
    """Repeats one request, token and all, on node after node until the answer is final."""
    for node in itertools.cycle(NODES):
        url = f"{node}/tidemark.v1.RepositoryService/{method}"
        try:
            with urlopen(Request(url, json.dumps(request).encode(), {"Content-Type": "application/json"}), timeout=10) as reply:
                return json.load(reply)
        except HTTPError as error:
            if error.code < 500 and error.code != 429:
                raise Refused(json.load(error)["message"]) from None
        except (OSError, http.client.HTTPException):
            pass  # It may have been granted, and only asking again can tell.
        time.sleep(0.1)


def transfer(layer, method, data=None):
    """Layer bytes go straight to and from the store."""
    signed = layer["transfer"]
    with urlopen(Request(signed["url"], data, signed.get("headers", {}), method=method), timeout=60) as reply:
        return reply.read()


def checkpoint(holder, kind, data, parent=""):
    spec = {"kind": kind, "size": len(data), "sha256": hashlib.sha256(data).hexdigest()}
    added = call("AddLayers", token=token(), holder=holder, parent=parent, layers=[spec], presign=True)
    if added["hold"].get("released"):
        raise Refused("the hold was released: this host was fenced")
    try:
        transfer(added["layers"][0], "PUT", data)
        return call("Publish", token=token(), holder=holder, head=added["hold"]["layer"])["snapshot"]
    finally:
        call("Release", hold=added["hold"]["id"])


def main():
    holder = call("RegisterHost", host="python-example", bootId="1")["holder"]
    base = checkpoint(holder, "disk", b"a template")
    child = checkpoint(holder, "memory", b"a sandbox", parent=base["head"])
    print("published", base["id"], "and", child["id"])

    pinned = call("Pin", token=token(), holder=holder, snapshot=child["id"], presign=True)
    if pinned["hold"].get("released"):
        raise Refused("the hold was released: this host was fenced")
    try:
        for snapshot in base, child:  # The hold keeps the chain all the same.
            call("DeleteSnapshot", snapshot=snapshot["id"])
        for layer in pinned["chain"]:
            data = transfer(layer, "GET")
            if hashlib.sha256(data).hexdigest() != layer["spec"]["sha256"]:
                raise ValueError(f"layer {layer['id']} is corrupt")
            print(f"restored {layer['spec']['kind']}: {data.decode()}")
    finally:
        call("Release", hold=pinned["hold"]["id"])

    try:
        call("Pin", token=token(), holder=holder, snapshot=child["id"])
    except Refused as refusal:
        print("a new pin is refused:", refusal)


if __name__ == "__main__":
    main()
