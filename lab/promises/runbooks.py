"""The operator, who does what docs/how-to/operations.md and `tidemark status` say, and nothing else."""
import subprocess
import time
from client import now


class Operator:
    def __init__(self, world):
        self.world = world
        self.run = world.run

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
        """Notes which shards wait for an operator after a crash. None should."""
        while True:
            t0, status = now(), self.world.status() or {}
            paused = [i for i, shard in enumerate(status.get("shards", [])) if shard.get("collector", {}).get("uncleanStop")]
            self.run.note("Judged", t0, paused=paused)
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
