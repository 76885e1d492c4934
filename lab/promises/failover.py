"""PostgreSQL with a synchronous standby, and failovers that keep every acknowledged commit, as docs/how-to/postgres.md demands."""
import math
import subprocess
import time
from client import now
from retention import PatientFaults
from world import AS_POSTGRES


class FailoverFaults(PatientFaults):
    """The two servers take turns as the primary. The old one is rebuilt as the standby of the new one."""

    OF_NODES = "kill freeze isolate failover failover failover_beside_the_old failover_beside_the_old failover_from_read_only failover_with_a_kill kill_standby".split()
    OF_DATABASE = []

    @staticmethod
    def prepare(world):
        PatientFaults.prepare(world)
        FailoverFaults(world, "setup").rebuild_standby()

    def sql(self, server, statement):
        command = [*(AS_POSTGRES + "psql").split(), "-h", self.w.address[server], "-At", "-c", statement]
        return subprocess.run(command, capture_output=True, text=True, cwd="/").stdout.strip()

    def until(self, server, statement, answer):
        t0 = now()
        while self.sql(server, statement) != answer:
            if now() > t0 + 120:
                raise RuntimeError(f"{server} never answered {answer} to {statement}")
            time.sleep(0.1)

    def start_standby(self):
        """The primary can commit nothing until that has caught up, which takes half a minute on a busy disk."""
        primary, standby = self.w.databases
        self.w.standby_starts.append([now(), math.inf])
        self.w.start(standby)
        self.until(primary, "select sync_state from pg_stat_replication", "quorum")
        self.w.standby_starts[-1][1] = now()

    def rebuild_standby(self):
        primary, standby = self.w.databases
        self.until(primary, "select pg_is_in_recovery()", "f")
        self.sql(primary, "alter system reset default_transaction_read_only")
        self.sql(primary, "alter system set synchronous_standby_names = 'ANY 1 (walreceiver)'")
        self.sql(primary, "select pg_reload_conf()")
        self.w.copy_database(primary, self.run.path(standby), "--write-recovery-conf")
        self.start_standby()

    def promote(self):
        """The old primary has no other standby, so it can confirm nothing from now on."""
        self.w.databases.reverse()
        self.until(self.w.databases[0], "select not pg_is_in_recovery() or not pg_promote(wait => false)", "t")

    def failover(self):
        self.w.kill_database(self.w.databases[0])
        time.sleep(self.time)
        self.promote()
        self.rebuild_standby()
        self.w.wait_until_well()

    def failover_with_a_kill(self):
        killing = self.run.spawn(self.kill)
        self.failover()
        killing.join()

    def failover_beside_the_old(self):
        """The old primary runs on until the nodes have left it. The new one gets a standby elsewhere meanwhile."""
        old = self.w.databases[0]
        self.promote()
        self.w.databases[1] = next(name for name in ("database", "standby", "spare") if name not in self.w.databases)
        self.rebuild_standby()
        self.w.wait_until_well()
        self.w.kill_database(old)

    def failover_from_read_only(self):
        self.sql(self.w.databases[0], "alter system set default_transaction_read_only = on")
        self.sql(self.w.databases[0], "select pg_reload_conf()")
        time.sleep(1)
        self.failover_beside_the_old()

    def kill_standby(self):
        self.w.kill_database(self.w.databases[1])
        time.sleep(self.time)
        self.start_standby()
