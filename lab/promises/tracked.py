"""The faults that a running VM outlives. An agent that loses its mount would take the VM's memory with it."""

import time

from world import Faults


class VMFaults(Faults):
    OF_NODES = "kill freeze isolate kill_all lull lull lull".split()
    OF_REPLICAS = []
    OF_OTHERS = (
        "kill_server kill_server kill_server kill_supervisor upgrade_agent upgrade_agent freeze_agent cut_agent delete_cache "
        "kill_store lose_replies late_requests"
    ).split()

    def lull(self) -> None:
        """Lets checkpoints follow each other closely, so that the agents' faults meet captures."""
        time.sleep(15)
