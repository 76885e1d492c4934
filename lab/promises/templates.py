"""Pushes and restores through faults, for loads that know which files a snapshot must have."""

import os
import tempfile
import time
from pathlib import Path

from client import digest
from load_files import Commands
from sandbox import SIZES

Files = dict[str, bytes]


def restored(cli: Commands, snapshot: str) -> str:
    """Returns the digest of a snapshot's files."""
    with tempfile.TemporaryDirectory(dir=cli.run.path("tmp")) as directory:
        while True:
            process = cli.start("restore", snapshot, directory)
            cli.wait(process)
            if process.returncode != 7:  # That says that nobody has answered.
                return str(digest({file.name: file.read_bytes() for file in Path(directory).iterdir()}))


def new_template(cli: Commands, namespace: str, **sizes: int) -> tuple[str, Files]:
    files = {name: os.urandom(size) for name, size in (SIZES | sizes).items()}
    with tempfile.TemporaryDirectory(dir=cli.run.path("tmp")) as directory:
        for name, data in files.items():
            Path(directory, name).write_bytes(data)
        while not (pushed := cli.do("push", "--namespace", namespace, *(f"{name}={directory}/{name}" for name in files))):
            time.sleep(1)
    return pushed, files
