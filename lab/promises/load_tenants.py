"""Tenants whose rules, expiries and revocations live through recoveries. It runs beside load_recovery.py."""
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from client import Client, Run, now, sha, token
from host import NS, Host, keys

run = Run(sys.argv[1], "tenants")
user, admin = Client(run, "user", key=run.scheduler), Client(run)


def over():
    return os.path.exists(run.path("calm"))


def repeat(pause, step):
    while not over():
        run.spawn(step).join()
        time.sleep(random.uniform(0, 2 * pause))


class Line:
    """Checkpoints under keep-last 2. They come in pairs, so a short loss would take all that the rule has kept."""

    def __init__(self, chained):
        self.line, self.seq, self.chained = token(), 0, chained
        self.last = None  # the latest snapshot that it knows of
        self.turn = threading.Lock()  # nothing is published during a look
        run.note("Line", line=self.line, keep=2, kind="rule, through recoveries")

    def save(self, host):
        self.seq += 1
        t0, labels = now(), {"line": self.line, "seq": str(self.seq)}
        parent = self.last["head"] if self.chained and self.last and self.seq % 20 else ""
        run.note("Saving", line=self.line, seq=self.seq)
        self.last = host.publish(host.add(parent, namespace="keep"), namespace="keep", labels=labels)
        run.note("Saved", t0, line=self.line, seq=self.seq, snapshot=self.last["id"])

    def work(self):
        if self.turn.acquire(blocking=False):
            try:
                host = random.choice(hosts)
                self.save(host)
                self.save(host)
            finally:
                self.turn.release()

    def look(self):
        """Reads the newest back, which the rule must leave."""
        with self.turn:
            t0, found = now(), user.look("keep", self.line)
            run.note("QuietLook", t0, line=self.line, seqs=sorted({int(s["labels"]["seq"]) for s in found}))
            self.last = max(found, key=lambda s: int(s["labels"]["seq"]), default=None)
            if self.last:
                read_back(self.last)


def read_back(snapshot):
    host = hosts[0]
    pinned = host.pin(snapshot["id"])
    try:
        host.read(pinned)
    finally:
        host.release(pinned)


class Spared:
    """A snapshot that retention would delete but for a later setting. No recovery may lose that setting."""

    def __init__(self, way):
        self.way, self.line = way, token()
        self.namespace = "keep" if way == "name" else "flip"
        run.note("Line", line=self.line, keep=0, kind="saved from retention through recoveries, by " + way)
        t0 = now()
        self.snapshot = self.publish(0, **({"ttlMs": 25_000} if way == "expiry" else {}))
        t1 = now()
        time.sleep(random.uniform(3, 15))
        self.protect()
        run.note("Saved", t0, t1=t1, line=self.line, seq=0, snapshot=self.snapshot["id"])
        spared.append(self)
        for seq in (1, 2) if way == "name" else ():
            self.publish(seq)

    def publish(self, seq, **more):
        host = random.choice(hosts)
        labels = {"line": self.line, "seq": str(seq)}
        return host.publish(host.add(namespace=self.namespace), namespace=self.namespace, labels=labels, **more)

    def protect(self):
        request = {"token": token(), "snapshot": self.snapshot["id"]}
        if self.way == "name":
            user.call("BeginChange", {"token": request["token"], "ignoreDate": True})
            user.call("SetName", {**request, "name": f"keep/{self.line}:0"})
        else:
            user.call("BeginChange", {"token": request["token"], "expiryOf": self.snapshot["id"], "ignoreDate": True})
            user.call("SetExpiry", {**request, "ttlMs": 3600_000})

    def look(self):
        user.look(self.namespace, self.line)


class Trespasser:
    """Gathers requests that must be refused, and repeats them before, during and after each recovery."""

    def __init__(self):
        self.stranger = Client(run, "stranger", key=run.stranger)
        self.snapshot = hosts[0].publish(hosts[0].add())
        self.tries = []  # functions
        self.host = Host(run, "guest", "host")
        self.strangers_holder = self.stranger.call("RegisterHost", {"host": "stranger", "bootId": "1"})["holder"]

    def revoke(self, credential):
        admin.call("Revoke", {"credential": credential})
        time.sleep(7)  # every node has six seconds to hear of it

    def write_under(self, hold, why):
        layers = [{"kind": "disk", "size": 1, "sha256": sha(b"x")}]
        request = self.host.request(hold["id"], parent=hold["layer"], layers=layers, namespace=NS)
        self.host.c.once("AddLayers", request, must_fail=why)

    def revoked_key(self):
        made = admin.call("CreateApiKey", {"key": {"name": "brief", "read": [NS]}})
        revoked = Client(run, "revoked", key=made["secret"])
        self.revoke(made["key"]["id"])
        self.tries.append(lambda: revoked.once("GetSnapshot", {"snapshot": self.snapshot["id"]}, must_fail="its key was revoked 7 s before"))

    def revoked_grant(self):
        host = self.host
        request = host.request(grant={"snapshot": self.snapshot["id"]}, snapshot=self.snapshot["id"])
        hold = host.c.call("Pin", request)["hold"]
        self.revoke("grant-" + request["token"])
        self.tries.append(lambda: self.write_under(hold, "its grant was revoked 7 s before"))

    def in_place_of(self, pinned, holder):
        layer = pinned["hold"]["layer"]
        key = {"encryptionKey": keys[layer]} if layer in keys else {}
        proof = pinned["renewal"]["proof"]
        return {"token": token(), "holder": holder, "layer": layer, "lostHold": pinned["hold"]["id"], "lostProof": proof, **key}

    def stolen_proof(self):
        pinned = self.host.pin(self.snapshot["id"])
        why = "it has the proof of another host's hold"
        renewal = {"hold": pinned["hold"]["id"], "proof": pinned["renewal"]["proof"]}
        self.tries.append(lambda: self.stranger.once("Pin", self.in_place_of(pinned, self.strangers_holder), must_fail=why))
        self.tries.append(lambda: self.stranger.once("GetHold", renewal, must_fail=why))

    def fenced_proof(self):
        """A later boot of the host shows the proof of a hold that a fence has ended."""
        earlier = Host(run, token(), "host")
        pinned = earlier.pin(self.snapshot["id"])
        admin.call("FenceHost", {"holder": earlier.id, "reason": "promise-check"})
        why = "it has the proof of a fenced holder"
        self.tries.append(lambda: self.host.c.once("Pin", self.in_place_of(pinned, self.host.id), must_fail=why))

    def gather(self):
        random.choice([self.revoked_key, self.revoked_grant, self.stolen_proof, self.fenced_proof])()

    def trespass(self):
        if self.tries:
            random.choice(self.tries)()


def each(things, method):
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda thing: run.spawn(getattr(thing, method)).join(), list(things)))


def check_retention():
    each(spared, "look")
    each(lines, "look")


def follow_runbooks():
    while not over():
        if os.path.exists(run.path("please check retention")):
            check_retention()
            os.unlink(run.path("please check retention"))
        time.sleep(0.2)


hosts = [Host(run, f"t{i}") for i in range(4)]  # their homes are different shards
spared = []
lines = [Line(chained=i % 2 == 0) for i in range(24)]
trespasser = Trespasser()
run.threads.append(run.spawn(follow_runbooks))
for count, pause, step in [
    (4, 0.5, lambda: random.choice(lines).work()),
    (1, 1, lambda: random.choice(lines).look()),
    (4, 0.5, lambda: Spared("name")),
    (4, 0.5, lambda: Spared("expiry")),
    (1, 0.5, lambda: spared and random.choice(spared).look()),
    (3, 1, trespasser.gather),
    (2, 0.1, trespasser.trespass),
]:
    run.threads += [run.spawn(repeat, pause, step) for _ in range(count)]
run.finish()
check_retention()
for host in [*hosts, trespasser.host]:
    admin.call("FenceHost", {"holder": host.id, "reason": "promise-check"})
os._exit(0)
