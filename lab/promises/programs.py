"""Builds the programs of the fault tests, from the checkout in the current directory."""

import json
import subprocess
import tempfile
from pathlib import Path

import recount

PACKAGES = {
    "tidemark": "./cmd/tidemark",
    "tidemark-store": "./cmd/tidemark-store",
    "tidemark-lab": "./lab/tidemark-lab",
    "crowd": "./lab/promises/crowd",
}
TESTS = {"audit": "./lab/audit", "stand-in": "./internal/agent"}


def go(*args: str, cwd: str = ".") -> None:
    subprocess.run(["go", *args], cwd=cwd, check=True)


def build_previous(program: Path) -> None:
    """Builds the last release, from which TestUpgrade upgrades too."""
    commit = Path("internal/local/localtest/last-release").read_text().strip()
    archive = subprocess.run(["git", "archive", commit], capture_output=True)
    if archive.returncode:
        raise ValueError(f"git does not find commit {commit} here; use a clone with the whole history")
    with tempfile.TemporaryDirectory() as source:
        subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
        go("build", "-o", str(program), "./cmd/tidemark", cwd=source)


def build_forgetful(program: Path) -> None:
    """Builds the product with the bug that recount.py plants."""
    source = Path(recount.FILE).read_text()
    if source.count(recount.RIGHT) != 1:
        raise ValueError(f"{recount.FILE} has changed; plant the bug of recount.py in the new code")
    changed, overlay = program.with_suffix(".txt"), program.with_suffix(".json")
    changed.write_text(source.replace(recount.RIGHT, recount.WRONG))
    overlay.write_text(json.dumps({"Replace": {recount.FILE: str(changed)}}))
    go("build", "-overlay", str(overlay), "-o", str(program), "./cmd/tidemark")


def build(program: Path) -> None:
    if program.name in PACKAGES:
        go("build", "-o", str(program), PACKAGES[program.name])
    elif program.name in TESTS:
        go("test", "-c", "-vet=off", "-o", str(program), TESTS[program.name])
    elif program.name == "movable-clock":  # Each run builds its own. This fills Go's cache, or they would all compile everything at once.
        go("test", "-vet=off", "-count=1", "-tags", "hardship", "./lab/torture/systemclock")
    else:
        {"previous": build_previous, "forgetful": build_forgetful}[program.name](program)
