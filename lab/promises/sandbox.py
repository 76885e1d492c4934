"""A sandbox on a host's agent, with a model of its files."""
import contextlib
import os
import random
import threading
from client import Refused, digest, in_an_hour, now, sign, token
from load_files import scribble

SIZES = {"disk": 1 << 20, "data": 100_001, "memory": 1 << 18}


class Stuck(Exception):
    """The host did not answer, and the scheduler has given up on it."""


class Lost(Refused):
    """The host has been fenced or has rebooted since the volume was opened."""


def life(agent):
    path = agent.run.path(agent.host + ".life")
    return os.path.getsize(path) if os.path.exists(path) else 0


class Sandbox:
    def __init__(self, user, kind, namespace, impatient=False, tokenless=False):
        self.user, self.run = user, user.run
        self.line, self.namespace, self.impatient = token(), namespace, impatient
        self.tokenless = tokenless  # its opens have no token, like those of an earlier SDK
        self.seq, self.saved, self.tokens, self.volume = 0, None, [], None
        self.files = {name: bytearray(size) for name, size in SIZES.items()}
        self.run.note("Line", line=self.line, keep=2 if namespace == "keep" else 0, kind=kind)

    def grant(self, agent, **more):
        if not self.run.secure:
            return {}
        return {
            "grant": sign(
                self.run.scheduler,
                host=agent.host,
                token=token(),
                namespace=self.namespace,
                deadline_unix_ms=in_an_hour(),
                labels={"line": self.line},
                host_labels=["seq", "note"],
                **more,
            )
        }

    def open(self, agent, snapshot=None, files=None, fork_of=None):
        """Creates the volume, or opens a snapshot. An open that fails may have used its grant up, so a refusal is followed by another grant."""
        name, self.life = "v" + token(), life(agent)
        if self.life % 2:
            raise Lost("lost")
        request = {"name": name} if self.tokenless else {"name": name, "token": name}
        for tries_left in (2, 1, 0):
            try:
                if fork_of and self.run.secure:
                    reply = agent.call("OpenVolume", {**request, "snapshot": snapshot, "forkOf": fork_of})
                elif snapshot:
                    reply = agent.call("OpenVolume", {**request, "snapshot": snapshot, **self.grant(agent, snapshot=snapshot)})
                else:
                    reply = agent.call("CreateVolume", {**request, "files": SIZES, **self.grant(agent)})
                break
            except Refused as e:
                if e.reason == "already_exists" and self.tokenless:  # `only_time` makes sure that an earlier try got no answer
                    listed = [v for v in agent.call("ListVolumes", {}).get("volumes", []) if v["name"] == name]
                    if listed:
                        reply = {"volume": listed[0]}
                        break
                if not tries_left or not self.run.secure or e.reason == "snapshot_deleted":
                    raise
        self.agent, self.volume = agent, reply["volume"]
        self.accepts_loss = False
        self.refusal = None  # the reason for which its last checkpoint was refused
        if files:
            self.files = {name: bytearray(data) for name, data in files.items()}
        self.memory = bytes(self.files["memory"])
        self.compare()

    def lost(self):
        return life(self.agent) != self.life

    def note_shown(self, call):
        """Notes which snapshot the agent names for the volume, if it lists the volume."""
        t0 = now()
        for v in call("ListVolumes", {}).get("volumes", []):
            if v["name"] == self.volume["name"]:
                self.run.note(
                    "Shown",
                    t0,
                    line=self.line,
                    volume=v["name"],
                    snapshot=v.get("snapshot"),
                    opened=self.volume.get("snapshot"),
                    error=v.get("error"),
                )

    def close(self):
        if self.volume:
            if self.lost():
                self.note_shown(self.agent.call)
            self.agent.call("CloseVolume", {"name": self.volume["name"], "id": self.volume["id"], "discard": True})
            self.volume = None

    def io(self, name, flags, action):
        """Acts on a file, again after an error. An impatient sandbox leaves a call that hangs behind."""
        path, host, result = os.path.join(self.volume["path"], name), self.agent.host, []

        def act():
            for _ in range(300):
                t0 = now()
                try:
                    fd = os.open(path, flags)
                    try:
                        return result.append(action(fd))
                    finally:
                        os.close(fd)
                except OSError as e:
                    if self.lost():
                        return
                    if not gone.is_set():
                        self.run.note("FileError", t0, host=host, path=path, text=str(e), reading=flags == os.O_RDONLY)
                if result or gone.wait(0.2):
                    return

        gone, thread = threading.Event(), threading.Thread(target=act, daemon=True)
        thread.start()
        t0, lost_at = now(), None
        while thread.is_alive() and not (self.impatient and now() > t0 + 4) and not (lost_at and now() > lost_at + 3):
            thread.join(0.2)
            lost_at = lost_at or self.lost() and now()  # on a fenced host, a read of memory waits for ever
        gone.set()
        if not result:
            raise Lost("lost") if self.lost() else Stuck()
        return result[0]

    def write(self, one_page=False):
        name = random.choice(list(SIZES))
        data, path = self.files[name], "memory.diff" if name == "memory" else name
        if name == "data" and not one_page and random.random() < 0.2:
            size = random.randint(1, 150_000)
            self.io(path, os.O_WRONLY, lambda fd: os.ftruncate(fd, size))
            data[:] = data[:size].ljust(size, b"\0")
            return
        at, new = scribble(data)
        new = new[: 4096 - at % 4096] if one_page else new
        done = 0
        while done < len(new):
            done += self.io(path, os.O_WRONLY, lambda fd: os.pwrite(fd, new[done:], at + done))
        data[at : at + len(new)] = new

    def compare(self):
        def whole(fd):
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
            return b"".join(iter(lambda: os.read(fd, 1 << 20), b""))

        t0, want = now(), {**self.files, "memory": self.memory, "memory.diff": self.files["memory"]}
        got = {name: self.io(name, os.O_RDONLY, whole) for name in want}
        self.run.note(
            "Compared", t0, line=self.line, host=self.agent.host, volume=self.volume["name"], wrong=[n for n in want if got[n] != want[n]]
        )

    def checkpoint(self, labels=None):
        """Takes a checkpoint, at times while writes go on. Any state that the files had during the call is right."""
        self.seq += 1
        request = {
            "name": self.volume["name"],
            "token": f"t{self.seq}",
            "labels": {"seq": str(self.seq), **(labels or {})},
            "last": random.random() < 0.1,
        }
        if self.volume.get("snapshot"):
            request["asIs"] = True  # the snapshot's memory file is no VM's
        if self.accepts_loss:
            request["acceptLoss"] = True
        if not self.run.secure:
            request.update(namespace=self.namespace, labels={**request["labels"], "line": self.line})
        states, t0, reply, self.refusal = {}, now(), [], None
        self.run.note("Saving", line=self.line, seq=self.seq)

        def remember():
            states[digest(self.files)] = {name: bytes(data) for name, data in self.files.items()}

        def call():
            insists = not self.impatient and random.random() < 0.7
            try:
                reply.append(self.agent.call("CheckpointVolume", request, 3) if insists else self.agent.once("CheckpointVolume", request, 3))
                self.accepts_loss = False
            except Refused as e:
                self.refusal = e.reason
                if self.run.no_resend and "--accept-loss" in str(e):  # `only_time` judges the refusal
                    self.accepts_loss = True

        remember()
        calling = self.run.spawn(call)
        try:
            for _ in range(0 if self.impatient or random.random() < 0.6 else 5):
                self.write(one_page=True)
                remember()
        finally:
            calling.join()
            # A call that got no answer may still be under way, so its instant is not known.
            self.run.note("Saving", t0, line=self.line, seq=self.seq, digests=list(states), open=not reply, volume=self.volume["name"])
        if reply and reply[0]["snapshot"].get("deleted"):
            return None
        if not reply:
            if self.lost():
                raise Lost("lost")
            if self.impatient:
                raise Stuck()
            return None
        snapshot = reply[0]["snapshot"]
        self.run.note(
            "Saved",
            t0,
            line=self.line,
            seq=self.seq,
            snapshot=snapshot["id"],
            created=int(snapshot["createdUnixMs"]),
            volume=self.volume["name"],
        )
        if not self.impatient:
            with contextlib.suppress(Refused):
                self.note_shown(self.agent.once)
        self.tokens = self.tokens[-5:] + [(request, snapshot["id"])]
        if len(states) == 1:
            self.saved = snapshot["id"], states.popitem()[1]
            return self.saved

    def work(self):
        for _ in range(random.randint(1, 6)):
            self.write()
        if random.random() < 0.3:
            self.compare()
        return self.checkpoint()

    def save(self):
        while not self.work():
            pass
        return self.saved

    def drop(self, spare):
        self.run.note("Dropping", line=self.line, below=self.seq if spare else 1 << 30)
        for snapshot in self.user.listing("ListSnapshots", "snapshots", namespace=self.namespace, labels={"line": self.line}):
            if int(snapshot["labels"]["seq"]) < self.seq or not spare:
                self.user.attempt("DeleteSnapshot", {"snapshot": snapshot["id"]})
