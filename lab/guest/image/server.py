#!/usr/bin/python3
"""The guest's one service, which stands for the agent in a sandbox.

It reads a JSON list such as ["work", 7] from each line of the console, calls the
function of that name, and answers with one line. It remembers a checksum of all
that it keeps in memory and on disk, so that check() shows any corruption.
"""
import glob
import hashlib
import json
import mmap
import os
import random
import subprocess
import sys
import time
import traceback
import zlib

MIB = 1 << 20
PAGE = 4096
PROJECT = "/work/project"
LIBRARY = os.path.dirname(os.__file__)

# The secret lives only in memory, so a guest that rebooted cannot pass for one that resumed.
secret = os.urandom(4).hex()
steps = 0  # how many requests have changed the state
heap = []  # [buffer, checksum] pairs, each of 1 MiB
files = {}  # the checksum of each file that we wrote, by path
corpus = b""  # source text, from which to make data that compresses as real data does


def run(command):
    done = subprocess.run(command, shell=True, cwd=PROJECT, stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{command} ended with {done.returncode}: {done.stdout[-500:]}")
    return done.stdout.strip()


def ping():
    return f"{secret} {steps}"


def make_data(rng, size):
    """Returns bytes that are a quarter noise and the rest text, with no page like another."""
    pages = []
    for _ in range(size // PAGE):
        start = rng.randrange(len(corpus) - PAGE)
        pages.append(rng.randbytes(PAGE // 4))
        pages.append(corpus[start:start + PAGE * 3 // 4])
    return b"".join(pages)


def write(path, data):
    with open(path, "wb") as file:
        file.write(data)
    files[path] = zlib.crc32(data)


def read(path):
    with open(path, "rb") as file:
        return file.read()


def allocate(rng):
    buffer = bytearray(make_data(rng, MIB))
    return [buffer, zlib.crc32(buffer)]


def prepare(seed, heap_mib, data_mib):
    """Sets up what a sandbox has after some use: a project, data, a heap and a warm page cache."""
    global corpus
    rng = random.Random(seed)
    os.makedirs(PROJECT)
    os.makedirs("/work/data")
    sources = {os.path.basename(path): read(path) for path in sorted(glob.glob(LIBRARY + "/*.py"))}
    corpus = b"".join(sources.values())
    for name, text in sources.items():
        write(f"{PROJECT}/copy_{name}", text)
    run("git init -q && git config user.name guest && git config user.email guest@example.com"
        " && git config gc.auto 0 && echo __pycache__ > .gitignore && git add . && git commit -qm first")
    for i in range(data_mib):
        write(f"/work/data/{i}", make_data(rng, MIB))
    heap.extend(allocate(rng) for _ in range(heap_mib))
    run("tar cf - /usr/bin /usr/lib/python3* /usr/lib/x86_64-linux-gnu 2>/dev/null | cat >/dev/null; sync")
    return ping()


def some_sources(rng, count):
    return rng.sample(sorted(path for path in files if path.endswith(".py")), count)


def edit_and_commit(rng):
    for path in some_sources(rng, rng.randint(1, 6)):
        write(path, read(path) + b"\nrevision = %d\n" % rng.getrandbits(64))
    run("git commit -qam edit")


def compile_sources(rng):
    run("python3 -m py_compile " + " ".join(some_sources(rng, 2)))


def search(rng):
    word = rng.choice(["import", "return", "except", "lambda", "yield"])
    run(f"git grep -c {word} >/dev/null && git log --stat -3 >/dev/null")


def query_database(rng):
    run(f"""python3 -c '
import random, sqlite3
rng = random.Random({rng.getrandbits(32)})
with sqlite3.connect("/work/database") as db:
    db.execute("create table if not exists t(k integer primary key, v)")
    db.executemany("replace into t values(?, ?)", [(rng.randrange(50000), rng.randbytes(60).hex()) for _ in range(300)])'""")


def rewrite_data(rng):
    write(rng.choice(sorted(path for path in files if "/data/" in path)), make_data(rng, MIB))


def replace_objects(rng):
    for _ in range(rng.randint(1, 3)):
        heap[rng.randrange(len(heap))] = allocate(rng)


def scribble(rng, buffers=4, pages=32):
    for entry in rng.sample(heap, buffers):
        verify("a buffer", entry[0], entry[1])
        for page in rng.sample(range(MIB // PAGE), pages):
            entry[0][page * PAGE:page * PAGE + 64] = rng.randbytes(64)
        entry[1] = zlib.crc32(entry[0])


TASKS = [edit_and_commit, compile_sources, search, query_database, rewrite_data, replace_objects, scribble]


def work(seed):
    """Does two or three tasks, which the seed chooses."""
    global steps
    rng = random.Random(seed)
    for task in rng.sample(TASKS, rng.randint(2, 3)):
        task(rng)
    if rng.random() < 0.5:
        os.sync()
    steps += 1
    return ping()


def dirty(seed, mib):
    """Changes every page of that much of the heap."""
    global steps
    scribble(random.Random(seed), mib, MIB // PAGE)
    steps += 1
    return ping()


def verify(what, data, checksum):
    if zlib.crc32(data) != checksum:
        raise RuntimeError(what + " is corrupt")


def read_from_disk(path):
    """Reads a file past the page cache."""
    size = os.path.getsize(path)
    with mmap.mmap(-1, size + PAGE - size % PAGE) as buffer:
        fd = os.open(path, os.O_RDONLY | os.O_DIRECT)
        count = os.readv(fd, [buffer])
        os.close(fd)
        return buffer[:count]


def check():
    """Verifies the heap, and each file both in the page cache and on the disk.

    Returns a digest that depends only on the requests that changed the state.
    """
    for buffer, checksum in heap:
        verify("a buffer", buffer, checksum)
    for path, checksum in files.items():
        verify(path + " in the page cache", read(path), checksum)
        verify(path + " on the disk", read_from_disk(path), checksum)
    run("git fsck --no-progress --no-dangling")
    state = [secret, steps, [checksum for _, checksum in heap], files]
    return hashlib.sha256(json.dumps(state).encode()).hexdigest()[:16]


def throughput(operation, block_kib, seed):
    """Returns the MiB/s of direct I/O on the data files: all of them in large blocks, or small blocks at random."""
    rng = random.Random(seed)
    block = block_kib * 1024
    paths = sorted(path for path in files if "/data/" in path)
    if operation == "write":
        paths = [f"/tmp/scratch{i}" for i in range(len(paths))]
    fds = [os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT) for path in paths]
    places = [(fd, offset) for fd in fds for offset in range(0, MIB, block)]
    if len(places) > 2000:
        places = rng.sample(places, 2000)
    transfer = os.preadv if operation == "read" else os.pwritev
    with mmap.mmap(-1, block) as buffer:
        buffer.write(make_data(rng, block))
        start = time.monotonic()
        moved = sum(transfer(fd, [buffer], offset) for fd, offset in places)
        seconds = time.monotonic() - start
    for fd in fds:
        os.close(fd)
    return str(moved / MIB / seconds)


def main():
    requests = {f.__name__: f for f in [ping, run, prepare, work, dirty, check, throughput]}
    print("\nanswer " + json.dumps({"result": "booted"}), flush=True)
    for line in filter(str.strip, sys.stdin):
        try:
            request = json.loads(line)
            if isinstance(request, dict):  # The agent asks, for a VM that it has started.
                print(json.dumps({"id": request["id"], "answer": requests[request["ask"] or "ping"]()}), flush=True)
                continue
            name, *arguments = request
            answer = {"result": requests[name](*arguments)}
        except Exception:
            answer = {"error": traceback.format_exc()}
        print("answer " + json.dumps(answer), flush=True)


main()
