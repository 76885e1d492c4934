"""What the grid needs from the machine that it runs on."""
import subprocess


class NotRun(Exception):
    """The machine cannot inject a fault, or the fault had no effect. It says why."""


def run(*command):
    """Runs a command, and raises NotRun if it is missing or fails."""
    words = [str(word) for word in command]
    try:
        result = subprocess.run(words, capture_output=True, text=True, timeout=60)
    except OSError as error:
        raise NotRun(f"{words[0]}: {error.strerror}") from error
    if result.returncode != 0:
        raise NotRun(f"{' '.join(words)}: {result.stderr.strip()}")


def spawn(command, **options):
    """Starts a process that cannot outlive this one."""
    return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, command)], **options)


def lacking(prepare):
    """Calls prepare, and returns why it could not be done, or None."""
    try:
        prepare()
    except (NotRun, OSError) as error:
        return str(error)
    return None


def read(path):
    with open(path) as file:
        return file.read()


def write(path, text):
    with open(path, "w") as file:
        file.write(str(text))
