"""A holder that calls the catalog's API directly, and uploads and reads real layers."""
import base64
import hashlib
import os
import random
from client import Client, b64, in_an_hour, now, sha, sign, token, transfer

NS = "api1"  # in this namespace, only a recorded deletion or an expiry may end a snapshot
keys = {}  # of the encrypted layers


class Host:
    """A holder. On a secure cluster a host needs grants and cites holds, a user only cites holds, and an admin needs neither."""

    def __init__(self, run, name, role="admin", urls=None):
        self.run = run
        self.role = role if run.secure else "admin"
        self.c = Client(
            run, self.role, "api" if self.role == "host" else "admin", run.scheduler if self.role == "user" else None, mischief=True
        )
        self.c.urls = urls or run.urls
        self.id = self.c.call("RegisterHost", {"host": f"{'api' if self.role == 'host' else name}/{run.name}", "bootId": name})["holder"]

    def request(self, cite=None, grant=None, **fields):
        request = {"token": token(), "holder": self.id, **fields}
        if self.role != "admin" and cite:
            request["citedHolds"] = [cite]
        elif self.role == "host":
            request["grant"] = sign(
                self.run.scheduler, host="api", token=request["token"], namespace=NS, deadline_unix_ms=in_an_hour(), **(grant or {})
            )
        return request

    def pin_request(self, snapshot: str) -> dict:
        """Its token may name a shard, as for a hot snapshot."""
        return self.request(token=self.token_for_any_shard(), grant={"snapshot": snapshot}, snapshot=snapshot, presign=True)

    def token_for_any_shard(self) -> str:
        is_named = self.run.upgraded() and random.random() < 0.4
        return token(shard=random.randrange(self.run.shards) if is_named else None)

    def pin(self, snapshot, delay=0):
        request = self.pin_request(snapshot)
        self.run.rest(delay)
        return self.c.call("Pin", request)

    def add(self, parent="", count=1, cite=None, namespace=NS, upload=True, anywhere=False, **more):
        """With `anywhere`, which needs a sealed parent or none, the token may name a shard."""
        encrypted = parent in keys or (not parent and random.random() < 0.5)
        key = os.urandom(32)
        kind = "disk;key=" + b64(hashlib.sha256(b"tidemark key check" + key).digest()[:9]) if encrypted else "disk"
        blobs, specs = [], []
        for _ in range(count):
            if random.random() < 0.03:
                parts = [os.urandom(65536), os.urandom(random.randint(1, 3000))]
                sums = [hashlib.sha256(p).digest() for p in parts]
                specs.append(
                    {
                        "kind": kind,
                        "size": sum(map(len, parts)),
                        "sha256": sha(b"".join(sums)),
                        "partSize": 65536,
                        "partSha256": [s.hex() for s in sums],
                    }
                )
            else:
                parts = [os.urandom(random.randint(100, 4000))]
                specs.append({"kind": kind, "size": len(parts[0]), "sha256": sha(parts[0])})
            blobs.append(parts)
        made = self.token_for_any_shard() if anywhere else token()
        request = self.request(cite, token=made, parent=parent, layers=specs, presign=True, namespace=namespace, **more)
        if encrypted:
            request["encryptionKey"] = base64.b64encode(key).decode()
        added = self.c.call("AddLayers", request)
        if encrypted:
            keys.update({l["id"]: request["encryptionKey"] for l in added["layers"]})
        added["uploads"] = [
            (l["id"], t, data)
            for l, parts in zip(added.get("layers", []), blobs)
            if "transfer" in l
            for t, data in zip(l["transfer"].get("parts") or [l["transfer"]], parts)
        ]
        if upload:
            self.upload(added)
        return added

    def upload(self, added):
        for layer, t, data in added["uploads"]:
            t0 = now()
            self.run.note("Put", t0, layer=layer, status=transfer("PUT", t, data)[0])

    def publish_request(self, head, cite=None, namespace=NS, **more):
        if head in keys:
            more["encryptionKey"] = keys[head]
        return self.request(cite, head=head, namespace=namespace, **more)

    def publish(self, added, **more):
        """Publishes new layers, and releases their hold."""
        try:
            return self.c.call("Publish", self.publish_request(added["hold"]["layer"], added["hold"]["id"], **more))["snapshot"]
        finally:
            self.release(added)

    def release(self, reply):
        self.c.call("Release", {"hold": reply["hold"]["id"]})

    def read(self, pinned, **more):
        """Reads a hold's chain through fresh URLs."""
        fresh = self.c.call("GetHold", {"hold": pinned["hold"]["id"], "proof": pinned.get("renewal", {}).get("proof", ""), **more})
        urls = {l["id"]: l["transfer"] for l in fresh.get("chain", [])}
        if urls and pinned.get("chain"):
            self.c.read(pinned["hold"]["id"], [{**l, "transfer": urls[l["id"]]} for l in pinned["chain"]])
