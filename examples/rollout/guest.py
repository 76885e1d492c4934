#!/usr/bin/python3
"""The guest's service. It runs each question from its console as a shell command, and answers with the output."""

import json
import subprocess
import sys

for line in sys.stdin.buffer:
    try:
        request = json.loads(line)
        reply = {"id": request["id"], "answer": ""}
        command = request["ask"]
    except (ValueError, KeyError, TypeError):
        continue  # the VM was saved in the middle of a line
    if command:
        done = subprocess.run(command, shell=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        reply["answer"] = done.stdout.decode(errors="replace").rstrip("\n")
    print("\n" + json.dumps(reply), flush=True)
