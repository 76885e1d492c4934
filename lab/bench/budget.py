#!/usr/bin/env python3
"""Divides the nodes' CPU by cause. It needs `go`, and the directory of a run's profiles:

tidemark-lab bench --profiles DIR --out DIR/run.json && lab/bench/budget.py DIR
"""

import collections
import json
import pathlib
import re
import subprocess
import sys
from collections.abc import Iterator

# A sample goes to the first cause whose pattern is in its stack.
CAUSES = {
    "Go's background collector": r"gcBgMarkWorker|bgsweep|bgscavenge|runtime\._?GC$",
    "The profiler": r"runtime/pprof\.(?!Do)|net/http/pprof",
    "Full marks": r"collector\.\(\*mark\)",
    "Replicas' digests": r"startDigest",
    "Bucket scans, scrubs": r"reconcile|bucketScan|Scrubber|\.ListEach|listPage",
    "Retention, quotas, expiry": r"tenancy/|\(\*Collector\)\.(expire|advance)|forwardExpirer|catalog/expiry",
    "Shipping the log": r"internal/shipper|bucketlog|\(\*Owner\)\.(step|write)|ReadRecords|WriteRecord|store\.\(?\*?Log\b",
    "Condemning, deleting": r"internal/collector|\(\*Layers\)\.Delete|\(\*Client\)\.Delete|minio-go",
    "Signing URLs and proofs": r"PackGets|presignUpload|presignGets|\)\.renewal|recentChain",
    "Tickets, receipts, waits": r"security/ticket|\(\*Shard\)\.(settle|callerOf)|ownership\.\(\*Owner\)\.(?!Decide)",
    "HEADs": r"s3\.\(\*Client\)\.[hH]ead|persistConn|\(\*Layers\)\.(heads|Witness|glance)|[gG]lance|store\.inParallel|dialConn",
    "Ancestors' times": r"LastPublished|lookUpHoldings",
    "Walking chains": r"\(\*View\)\.Chain",
    "Witness and loss calls": r"http2|witnesses\)|\.Witness|[cC]onfirmLosses|askAboutLosses|lostAmong|store\.\(\*poll|findBatch",
    "Plain HTTP, roll calls": r"connectrpc|net/http\.\(\*(Server\)\.Serve|connReader|response\)|conn\)\.(close|readRequest))",
    "Log writes and syncs": r"raft/wal\.\(\*WAL\)\.(write|tendFiles)$",
    "Checkpoints, cold rows": r"checkpointIfDue|pebble/v2\.\(\*DB\)\.(compact|flush|runCompaction)|pprof\.Do|RawColumnWriter",
    "Applying commits": r"\(\*replica\)\.apply",
    "Raft and gossip": r"etcd\.io/raft|raft/(wire|wal|cluster)|raft\.\(\*(replica|Engine\)\.[a-z]|network|superv|shard\)\.Commit)",
    "Arbiters deciding": r"arbiter\.\(\*Loop\)\.Run|arbiter\.\(\*Order\)",
    "Reads outside decisions": r"schema\.\(\*View\)",
    "Relays and forwards": r"mux\.\(\*Client\)|mux\.call|mux\.\(\*mux\)",
    "Authorisation, TLS": r"crypto/tls|ed25519|security/(apikey|certs|grants)|transport/fair",
    "Callers' sockets": r"(?s)Syscall6\n.*transport/(mux|poll)",
    "Calls: codecs, contexts": r"transport/(mux|poll)|internal/(shard|server)",
    "Go's scheduler": r"runtime\.(mcall|schedule|sysmon|mstart|morestack|newstack|_System)",
    "Other": r"",
}


def samples(directory: pathlib.Path) -> Iterator[tuple[float, str]]:
    """Yields each stack of the nodes' profiles, with its milliseconds."""
    command = ["go", "tool", "pprof", "-traces", "-unit=ms", *map(str, directory.glob("node*.pprof"))]
    text = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    for block in re.split(r"-{5,}\+-+\n", text)[1:]:
        if found := re.search(r"^\s*([\d.]+)ms +(.*)", block, re.DOTALL | re.MULTILINE):
            yield float(found[1]), re.sub(r"\[.*\]| \(inline\)", "", found[2])


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    directory = pathlib.Path(sys.argv[1])
    total = json.loads((directory / "run.json").read_text())["Result"]["nodes_us_per_reference"]
    spent: dict[str, float] = collections.defaultdict(float)
    for milliseconds, stack in samples(directory):
        spent[next(cause for cause, pattern in CAUSES.items() if re.search(pattern, stack, re.MULTILINE))] += milliseconds
    sampled = sum(spent.values())
    for cause in CAUSES:
        print(f"{total * spent[cause] / sampled:5.0f} {cause}")
    print(f"{total:5.0f} µs for a reference")


if __name__ == "__main__":
    main()
