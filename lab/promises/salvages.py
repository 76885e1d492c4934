"""After the load, the nodes are killed in a rush. A salvage to the end of the logs must then keep everything."""

import shutil
import signal
import time
from pathlib import Path

from rush import Rush, strand_intents
from world import Faults

REQUEST_LIFE = 25  # seconds, in place of 20 minutes. The gateway delays no request for longer.


class Salvage(Faults):
    def finish(self) -> None:
        operator, settings = self.w.operator, Path(self.run.path("salvage.toml"))
        settings.write_text(Path(self.run.path("node1.toml")).read_text() + f'[testing]\nrequest_life = "{REQUEST_LIFE}s"\n')
        salvage = "salvage", "--config", str(settings), "--yes"
        rush = Rush(self.run, 42)
        time.sleep(self.random.uniform(3, 6))
        strand_intents(self.w)
        with self.w.alarms_expected():
            for node in self.w.nodes:
                self.w.procs[node].send_signal(signal.SIGSTOP)
            rush.halt()
            self.w.gateway("")
            for node in self.w.nodes:
                self.w.kill(node)
                shutil.rmtree(self.run.path(node))
            operator.command(*salvage, remote=False, interruption=(self.random.uniform(0, REQUEST_LIFE), signal.SIGKILL))
            operator.insist(*salvage, remote=False)
            for node in self.w.nodes:
                self.w.start(node)
            operator.recover()
            operator.insist("fsck", "--timeout", "3m")  # Nothing has gone back, so no layer may be missing.
            operator.insist("gc", "accept-loss", "--yes")
            operator.insist("gc", "resume", "--restored", "--yes")
        self.w.check_listed_chains()
        rush.check()
