"""The operator, who does what docs/how-to/operations.md and `tidemark status` say, and nothing else."""
import subprocess
import threading
import time
from client import now


def owns_the_bucket(shard):
    """Reports whether a shard's wait after a cold start is over, so that it may delete unless it is paused."""
    return shard.get("collector", {}).get("ownership", {}).get("state") == "OWNERSHIP_STATE_OWNER"


class Operator:
    def __init__(self, world):
        self.world = world
        self.run = world.run
        self.busy = threading.Lock()  # held during a runbook, which has its own step for ending the doubts

    def command(self, *args, remote=True, interruption=(None, None)):
        """Runs a command as an admin, and returns it with its errors among its output. An interruption is a delay and a signal."""
        run, t0 = self.run, now()
        options = [word for url in run.urls for word in ("--node", url)] if remote else []
        if remote and run.secure:
            options += ["--credential", run.path("certs", "admin.pem")]
        process = subprocess.Popen([run.binary, *args, *options], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={})
        delay, how = interruption
        try:
            output, _ = process.communicate(timeout=delay)
        except subprocess.TimeoutExpired:
            process.send_signal(how)
            output, _ = process.communicate()
            run.note("Interrupted", t0, args=args, code=process.returncode)
        run.note("Operator", t0, args=args, code=process.returncode, text=output[-1500:])
        return subprocess.CompletedProcess(args, process.returncode, output)

    def insist(self, *args, codes=(0,), limit=180, remote=True):
        """Repeats a command until it has one of the exit codes."""
        t0 = now()
        while True:
            done = self.command(*args, remote=remote)
            if done.returncode in codes or now() > t0 + limit:
                break
            time.sleep(1)
        self.world.waited(t0, f"`{' '.join(args)}` to succeed", done.returncode in codes, done.stdout[-600:])
        return done

    def watch(self):
        """Notes which replicas are ready, and at once ends each doubt that waits for an operator, so that deletion still meets faults.

        After an outage it first looks at every shard, because the command would hide that one of them had no doubt."""
        looked = {}  # when each shard was last seen to be paused, or free to delete
        while True:
            t0, status = now(), self.world.status() or {}
            ready = {}
            for node in status.get("nodes", []):
                for replica in node.get("replicas", []):
                    if replica.get("ready"):
                        ready.setdefault(replica.get("shard", 0), []).append(self.world.node_at(node["url"]))
            empty = [self.world.node_at(n["url"]) for n in status.get("nodes", []) if not n.get("error") and not n.get("replicas")]
            self.run.note("Ready", t0, shards=list(ready.items()), empty=empty)
            paused = [i for i, shard in enumerate(status.get("shards", [])) if shard.get("collector", {}).get("uncleanStop")]
            judged = [i for i, shard in enumerate(status.get("shards", [])) if i in paused or owns_the_bucket(shard)]
            self.run.note("Judged", t0, shards=judged, paused=paused)
            looked.update(dict.fromkeys(judged, t0))
            if paused and all(t > self.world.outage_ended for t in looked.values()) and self.busy.acquire(blocking=False):
                self.run.note("ColdPause", t0, shards=paused)
                self.world.note_alarms(t0, status)  # before the command, which must not be what ends them
                if not self.run.tickets:
                    self.command("gc", "resume", "--unclean-stop", "--timeout", "5s")
                self.busy.release()
            time.sleep(0.5)

    def is_told_to_recover(self):
        return "tidemark recover" in self.command("status", "--timeout", "10s").stdout

    def load_database(self):
        self.insist("recover", "--config", self.run.path("node1.toml"), "--yes", remote=False)

    def recover(self, limit=180):
        """Recovers shards for as long as `status` says to and a shard does not answer."""
        t0 = now()
        while not (answered := self.world.all_shards_answer()) and now() < t0 + limit:
            if not self.run.postgres and self.is_told_to_recover():
                self.command("recover", "--yes")
            time.sleep(1)
        self.world.waited(t0, "every shard to answer, with a recovery if `status` asks for one", answered)

    def find_losses(self):
        """Runs fsck, which exits with 5 if layers are missing."""
        return self.insist("fsck", "--timeout", "3m", codes=(0, 5))

    def dismiss_alarms(self):
        self.command("gc", "resume", "--alarm", "--yes", "--timeout", "5s")
