"""Runs fault tests side by side against the checkout in the current directory, once for each seed.

    lab/promises/all --list
    lab/promises/all 1                            everything, with seed 1
    lab/promises/all 1 2 --only secure,torture    one configuration and one kind, in this order

It exits with 0 if every run held, with 1 if a promise is broken, and with 2 if none is but some run says nothing."""

import argparse
import dataclasses
import json
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

import programs
from configurations import CONFIGURATIONS, place_of, select
from harnesses import Configuration, Verdict
from meter import Cost

USUAL_AUDIT, LONGEST_AUDIT = 120, 2400  # the seconds that a run takes after its faults
ENDS_WITH_US = ["setpriv", "--pdeathsig", "KILL"]
# No packet leaves these namespaces, and no process outlives them. The shell stays, to reap orphans.
APART = [*"unshare --net --pid --fork --kill-child --mount-proc bash -c".split(), 'ip link set lo up && "$@"; exit', "-"]


@dataclasses.dataclass
class Run:
    configuration: Configuration
    seed: int
    seconds: int
    verdict: Verdict = dataclasses.field(default_factory=Verdict)
    cost: Cost = dataclasses.field(default_factory=Cost)
    left_out: str = ""  # why it was not started

    @property
    def name(self) -> str:
        return f"{self.configuration.name}-{self.seed}"

    @property
    def outcome(self) -> str:
        if self.left_out:
            return "NOT RUN"
        if self.verdict.failures:
            return "THE CHECKER FAILED"
        return "BROKEN" if self.verdict.broken else "held"

    def carry_out(self, top: Path, cores: list[int]) -> None:
        directory, output = top / self.name, top / (self.name + ".txt")
        directory.mkdir()
        command = self.configuration.command(top / "bin", directory, self.seed, place_of(self.configuration), self.seconds)
        apart = APART if os.geteuid() == 0 else []
        env = {**os.environ, "TMPDIR": str(directory)}
        confined = [*ENDS_WITH_US, "taskset", "--cpu-list", ",".join(map(str, cores)), *apart]
        with output.open("w") as out:
            process = subprocess.Popen([*confined, *command], stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=env)
        code = self.cost.follow(process, directory, self.seconds + LONGEST_AUDIT)
        try:
            self.verdict = self.configuration.verdict(directory, output.read_text(errors="replace"))
        except (OSError, ValueError) as error:
            self.verdict.failures.append(repr(error))
        if code and self.outcome == "held":
            self.verdict.failures.append(f"it exited with {code}")

    def tell(self, top: Path) -> None:
        print(f"{self.name:19}{self.verdict.faults:4} faults {self.verdict.calls:8} calls  {self.cost}  {self.outcome}", flush=True)
        result = {"run": self.name, "outcome": self.outcome, **dataclasses.asdict(self.verdict), **dataclasses.asdict(self.cost)}
        with (top / "results.jsonl").open("a") as results:
            results.write(json.dumps(result) + "\n")


def arguments() -> argparse.Namespace:
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    p.add_argument("seeds", type=int, nargs="*")
    p.add_argument("--list", action="store_true", help="show the configurations, and run none")
    p.add_argument("--only", type=select, default=CONFIGURATIONS, help="names or kinds from --list, with commas between them")
    p.add_argument("--then", type=select, help="what to run with the seeds after the first, if not the same")
    p.add_argument("--seconds", type=int, help="of load and faults in each run, in place of its usual time")
    p.add_argument("--cores", type=int, help="how many the runs may take together; by default all")
    p.add_argument("--minutes", type=float, default=float("inf"), help="start no run that is likely to end later than this")
    p.add_argument("--bin", type=Path, help="a directory with programs that need not be built")
    p.add_argument("--dir", type=Path, help="a new directory for the records")
    a = p.parse_args()
    if not a.list and min(a.seeds, default=0) < 1:
        p.error("give one or more seeds, from 1 up")
    return a


def build_for(runs: list[Run], directory: Path, ready: Path | None) -> None:
    directory.mkdir()
    for name in dict.fromkeys(name for run in runs for name in run.configuration.needs()):
        try:
            if ready and (ready / name).exists():
                shutil.copy(ready / name, directory)  # so that a later build changes no run
            else:
                programs.build(directory / name)
        except (subprocess.CalledProcessError, ValueError) as error:
            for run in runs:
                if name in run.configuration.needs():
                    run.left_out = f"{name} was not built: {error}"


def schedule(runs: list[Run], top: Path, free: list[int], deadline: float) -> None:
    """Starts the runs in their order, each as soon as it can have cores of its own.

    A load takes whatever it gets, so on shared cores the runs with the most threads would starve the others."""
    running: dict[Future[None], tuple[Run, list[int]]] = {}

    def await_one() -> None:
        for future in wait(running, return_when=FIRST_COMPLETED).done:
            run, cores = running.pop(future)
            free.extend(cores)
            if future.exception():
                run.verdict.failures.append(repr(future.exception()))
            run.tell(top)

    with ThreadPoolExecutor(len(runs)) as pool:
        for run in runs:
            while running and len(free) < run.configuration.cores:
                await_one()
            if time.monotonic() + run.seconds + USUAL_AUDIT > deadline:
                run.left_out = run.left_out or "there was no time"
            if run.left_out:
                run.tell(top)
            else:
                cores = free[: run.configuration.cores]
                del free[: len(cores)]
                running[pool.submit(run.carry_out, top, cores)] = run, cores
                time.sleep(1)  # a cluster needs most while it starts
        while running:
            await_one()


def report(runs: list[Run], top: Path) -> int:
    for run in runs:
        if run.outcome != "held":
            print(f"\n{run.name}: {run.outcome}. {run.left_out}")
        for failure in run.verdict.failures[:1]:
            print("    It says nothing certain:", failure.strip().splitlines()[-1][:300])
        for rule, examples in run.verdict.broken.items():
            print(f"    {rule}", *[example[:300] for example in examples[:3]], sep="\n        ")
    outcomes = [run.outcome for run in runs]
    held, broken = outcomes.count("held"), outcomes.count("BROKEN")
    print(f"\nOf {len(runs)} runs, {held} held and {broken} broke a promise. Their reports, records and logs are in {top}")
    return 1 if broken else 0 if held == len(runs) else 2


def main() -> int:
    a = arguments()
    if a.list:
        for c in a.only:
            print(f"{c.name:16}{c.kind:8}{c.cores:2} cores {c.seconds:4} s  {' '.join(c.options)}")
        return 0
    deadline = time.monotonic() + 60 * a.minutes
    if a.dir:
        a.dir.mkdir(parents=True)
    top = Path(a.dir or tempfile.mkdtemp(prefix="faults-")).absolute()
    top.chmod(0o755)  # for PostgreSQL's user
    plan = {seed: a.only if seed == a.seeds[0] else a.then or a.only for seed in a.seeds}
    runs = [Run(c, seed, a.seconds or c.seconds) for seed, configurations in plan.items() for c in configurations]
    build_for(runs, top / "bin", a.bin)
    schedule(runs, top, sorted(os.sched_getaffinity(0))[: a.cores], deadline)
    shutil.rmtree(top / "bin")
    return report(runs, top)
