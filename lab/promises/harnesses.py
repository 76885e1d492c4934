"""How each kind of fault test is started, and how its verdict is read."""

import json
import re
import sys
from abc import ABC, abstractmethod
from dataclasses import dataclass, field
from pathlib import Path

import checker


@dataclass
class Verdict:
    faults: int = 0
    calls: int = 0
    broken: dict[str, list[str]] = field(default_factory=dict)  # the examples, by rule
    failures: list[str] = field(default_factory=list)  # why the run itself cannot be trusted


class Configuration(ABC):
    kind: str
    seconds: int  # of load and faults, unless the command line says otherwise
    cores: int  # that the runner gives to it alone

    def __init__(self, name: str, options: str, cores: int = 0) -> None:
        self.name, self.options = name, options.split()
        self.cores = cores or self.cores

    @abstractmethod
    def needs(self) -> list[str]:
        """Returns the names of the programs that must be built first."""

    @abstractmethod
    def command(self, programs: Path, directory: Path, seed: int, place: int, seconds: int) -> list[str]:
        """The place gives each configuration its own order of faults."""

    @abstractmethod
    def verdict(self, directory: Path, output: str) -> Verdict:
        """It may raise OSError or ValueError if the run has left no result."""


class Check(Configuration):
    kind, seconds, cores = "check", 300, 2

    def needs(self) -> list[str]:
        """The first is the program that the nodes run."""
        if "recount" in self.options:
            return ["forgetful", "tidemark-store"]
        has_test_settings = {"--clocks", "--full-mark-only", "--cold-rows", "syncs", "salvages"} & set(self.options)
        helpers = {"upgrade": "previous", "overload": "crowd", "tracked": "stand-in"}
        return ["tidemark-lab" if has_test_settings else "tidemark", "tidemark-store", *{helpers[o] for o in self.options if o in helpers}]

    def command(self, programs: Path, directory: Path, seed: int, place: int, seconds: int) -> list[str]:
        script = [sys.executable, str(Path(__file__).with_name("check.py")), str(100 * seed + place), str(seconds)]
        previous = ["--previous", str(programs / "previous")] * ("previous" in self.needs())
        return ["env", f"TIDEMARK={programs / self.needs()[0]}", *script, *self.options, *previous, "--dir", str(directory)]

    def verdict(self, directory: Path, output: str) -> Verdict:
        result = json.loads((directory / "result.json").read_text())
        broken = {f"{checker.title(v)}; promises {', '.join(map(str, v['promises']))}": v["examples"] for v in result["violations"]}
        return Verdict(result["figures"].get("faults", 0), result["figures"].get("calls", 0), broken, result["failures"])


class Torture(Configuration):
    kind, seconds, cores = "torture", 600, 4

    def needs(self) -> list[str]:
        return ["tidemark-lab", "tidemark-store", *["movable-clock"] * ("--system-clock" in self.options)]

    def command(self, programs: Path, directory: Path, seed: int, place: int, seconds: int) -> list[str]:
        own_seed = 100 * (seed - 1) + place + 1  # --lose-majority takes one way with an even seed, and another with an odd one
        options = [f"--seed={own_seed}", f"--duration={seconds}s", f"--dir={directory}", *self.options]
        return [str(programs / "tidemark-lab"), "torture", *options]

    def verdict(self, directory: Path, output: str) -> Verdict:
        report = (directory / "report.txt").read_text(errors="replace")
        summary = re.search(r"^\d+ violations; (\d+) faults; \d+ calls acknowledged of (\d+) sent", report, re.MULTILINE)
        if not summary:
            raise ValueError("the report has no summary")
        counts, _, stories = report.partition("\nVIOLATIONS\n")[2].partition("\n\n")
        rules = [line.split(maxsplit=1)[1] for line in counts.splitlines()]
        broken = {rule: re.findall(f"^{re.escape(rule)}: (.*)", stories, re.MULTILINE) for rule in rules}
        return Verdict(int(summary[1]), int(summary[2]), broken, re.findall("^THE RUN DID NOT FINISH: (.*)", report))


class Audit(Configuration):
    kind, seconds, cores = "audit", 600, 3

    def needs(self) -> list[str]:
        return ["audit"]

    def command(self, programs: Path, directory: Path, seed: int, place: int, seconds: int) -> list[str]:
        # With CI set, a test that cannot run fails instead of being skipped.
        return ["env", "CI=1", str(programs / "audit"), "-test.v", f"-seed={seed}", f"-duration={seconds}s", "-rate=200", *self.options]

    def verdict(self, directory: Path, output: str) -> Verdict:
        broken: dict[str, list[str]] = {}
        for rule, example in re.findall(r"\.go:\d+: (.*?): broken (\d+ times, first by .*)", output):
            broken.setdefault(rule, []).append(example)
        if failed := re.findall(r"^--- FAIL: (\S+)", output, re.MULTILINE):
            broken["a test of the audit fails"] = failed
        faults = sum(map(int, re.findall(r"^ +(\d+) fault, ", output, re.MULTILINE)))
        events = sum(map(int, re.findall(r" rules in (\d+) events", output)))
        return Verdict(faults, events, broken, [] if events or broken else ["no test was judged"])
