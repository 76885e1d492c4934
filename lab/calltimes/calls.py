"""See run.sh."""

import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from tidemark import Cluster

Result = TypeVar("Result")


def timed(what: str, call: Callable[[], Result]) -> Result:
    began = time.monotonic()
    result = call()
    print(1000 * (time.monotonic() - began), what)
    return result


name = sys.argv[1]
cluster = Cluster()
boxes, host = cluster.sandboxes, cluster.agent(os.environ["TIDEMARK_AGENT"])
boxes.get("rl/start")
host.list_volumes()

timed("create 1", lambda: boxes.create_many([f"rl/{name}"], "rl/start", labels={"only": name}))
one = timed("list 1 by label", lambda: [*boxes.list("rl", labels={"only": name})])
timed("create 1,000", lambda: boxes.create_many([f"rl/{name}-{n}" for n in range(1000)], f"rl/{name}"))
many = timed("list 1,000 by parent", lambda: [*boxes.list("rl", parent=f"rl/{name}")])
results = timed("delete 1,000", lambda: boxes.delete_many(many, purge=True))
assert len(one) == 1 and len(many) == 1000 and not any(result.reason for result in results)
timed("delete 1", lambda: boxes.delete_many(one, purge=True))
vm = timed("run", lambda: host.run(f"rl/{name}", "counter", source="rl/start", may_roll_back=True))
timed("ask 1 byte", lambda: vm.ask("x"))
timed("ask 32 KiB", lambda: vm.ask("x" * 32768))
timed("pause", vm.pause)
timed("unpause", vm.unpause)
for size, count in ("4 KiB", 4 << 10), ("64 MiB", 64 << 20):
    with open(vm.path / "data", "r+b") as data:
        data.write(os.urandom(count))
    step = timed(f"capture {size}", vm.capture)
    timed(f"durable {size}", step.durable)
forks, _ = timed("fork 1", lambda: vm.fork_many([f"{vm.name}-0"]))
forks += timed("fork 256", lambda: vm.fork_many([f"{vm.name}-{n + 1}" for n in range(256)]))[0]
timed("close 257, eight at once", lambda: [*ThreadPoolExecutor(8).map(lambda fork: fork.close(discard=True), forks)])
timed("roll back", lambda: vm.roll_back(step))
timed("start", lambda: vm.start("counter"))
timed("stop", vm.stop)
vm.close(discard=True)
boxes.delete(boxes.get(f"rl/{name}"), purge=True)
