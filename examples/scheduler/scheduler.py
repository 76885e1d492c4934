#!/usr/bin/env python3
"""A small scheduler that keeps no state, because the catalog knows each sandbox's head and writer.

Any command can be killed and run again. The cluster comes from the SDK's variables, and the
hosts from TIDEMARK_AGENTS, such as "vm-1=/run/a/agent.sock,vm-2=/run/b/agent.sock". A real
scheduler would reach those sockets through a daemon on each host, and would start VMs.
Its key needs no more than `tidemark api-key create scheduler --write acme --sign-grants --hosts 'vm-*'`.
"""

import argparse
import contextlib
import inspect
import os
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from itertools import count, cycle

from tidemark import Agent, Cluster, Image, NoVm, Sandbox, TidemarkError, Volume, errors, messages

# A host that is silent for this many seconds loses its sandboxes. A wrong guess costs only what it has not saved.
PATIENCE = float(os.environ.get("TIDEMARK_PATIENCE", "30"))
# Each sandbox is saved after this many seconds, so the death of its host loses no more work than that.
INTERVAL = timedelta(seconds=float(os.environ.get("TIDEMARK_INTERVAL", "60")))
MOVES_AT_ONCE = 8


class Scheduler:
    def __init__(self, cluster: Cluster, sockets: dict[str, str]) -> None:
        self.cluster = cluster
        self.sandboxes = cluster.sandboxes
        self.sockets = sockets
        self.agents = {host: Agent(socket, timeout=PATIENCE) for host, socket in sockets.items()}

    def template(self, name: str, source: str, host: str, disk_gib: str = "10", memory_mib: str = "1024") -> str:
        """Has a host import a container image, under a name like "acme/app:v1" for `create`. It returns the snapshot's ID."""
        self._check_hosts(host)
        image = Image(Agent(self.sockets[host]), source, size=int(disk_gib) << 30)  # It may take longer than PATIENCE.
        grant = image.sign_grant(self.cluster, host, namespace=name.split("/")[0] if "/" in name else "default")
        # The name keeps the snapshot from expiring, so a run that is killed before naming it leaves nothing for long.
        snapshot = image.publish(grant=grant, memory=int(memory_mib) << 20, ttl=timedelta(hours=1))
        self.cluster.set_name(name, snapshot.id)
        return snapshot.id

    def create(self, name: str, template: str) -> None:
        self.sandboxes.create(name, template)

    def fork(self, name: str, new_name: str) -> None:
        box = self.sandboxes.get(name)
        try:
            self.sandboxes.fork(box, new_name)
        except errors.AlreadyExistsError:
            # An earlier run may have forked an earlier head. Any other sandbox has a head that is no checkpoint of this one.
            head = self.sandboxes.get(new_name).head
            if new_name == name or all(checkpoint.id != head for checkpoint in self.sandboxes.log(box)):
                raise

    def run(self, name: str, host: str) -> str:
        """Resumes a sandbox on a host, or moves it there. It returns the generation and the volume's directory."""
        self._check_hosts(host)
        box = self.sandboxes.get(name)
        if box.writer and box.writer_host != host:
            self._check_open(host)
            self._make_room(box, host)
            self._stop(box, save=True)
        return self._open(box, host, take_over=box.generation)

    def _make_room(self, box: Sandbox, host: str) -> Volume | None:
        """Retires a host's old volume of a sandbox, or returns the volume if it is the writer. It may refuse, so stop nothing before it."""
        volume = self._volume(box, host)
        # The caller's reading of the sandbox may be older than the volume.
        if volume and not writes(volume, latest := self.sandboxes.get(box.id)):
            self._retire(volume, latest, host)  # A host has come back with a volume that was deposed meanwhile.
            return None
        return volume

    def _open(self, box: Sandbox, host: str, *, take_over: int = 0) -> str:
        volume = self._make_room(box, host)
        if not volume:
            grant = self.cluster.sign_grant(host, sandbox=box, take_over=take_over)
            volume = self.agents[host].open_volume(box.id, grant=grant)
        volume.checkpoint_every(INTERVAL)
        return f"{generation_of(volume)} {volume.path}"

    def checkpoint(self, name: str, generation: str) -> int:
        """Saves the volume that `run` has opened under a generation, and returns the checkpoint's number."""
        box = self.sandboxes.get(name)
        volume = self._volume(box, box.writer_host)
        if not volume or generation_of(volume) != int(generation):
            sys.exit(f"{name} no longer runs under generation {generation}")
        return volume.checkpoint().sequence

    def rollback(self, name: str, sequence: str) -> None:
        box = self.sandboxes.get(name)
        self.sandboxes.roll_back(box, int(sequence))
        self._stop(box, save=False)

    def delete(self, name: str) -> None:
        with contextlib.suppress(errors.NotFoundError):  # an earlier run has deleted it
            box = self.sandboxes.get(name)
            self.sandboxes.delete(box)
            self._stop(box, save=False)

    def sweep(self, host: str) -> None:
        """Closes a host's deposed volumes, whose holds keep layers, and renews the others' grants. Run it every hour."""
        self._check_hosts(host)
        self._sweep(host, self._retire)

    def _sweep(self, host: str, retire: Callable[[Volume, Sandbox | None, str], None]) -> None:
        failures = []
        for volume in self.agents[host].list_volumes():
            if volume.info.sandbox:
                try:
                    box = None
                    with contextlib.suppress(errors.NotFoundError):
                        box = self.sandboxes.get(volume.info.sandbox.id)
                    if box and writes(volume, box):
                        volume.extend(self.cluster.sign_grant(host, namespace=box.namespace))
                    elif box or self._reads_namespace_of(volume):
                        retire(volume, box, host)
                except TidemarkError as error:  # The other volumes still need their grants.
                    failures.append(f"{volume.name}: {error}")
        if failures:
            sys.exit("\n".join(failures))

    def _reads_namespace_of(self, volume: Volume) -> bool:
        """A sandbox that the key cannot read is not found either, and may be running."""
        if not volume.info.terms or not volume.info.terms.namespace:
            return False
        try:
            self.cluster.get_namespace(volume.info.terms.namespace)
        except errors.PermissionDeniedError:
            return False
        return True

    def _retire(self, volume: Volume, box: Sandbox | None, host: str) -> None:
        """Closes a deposed volume. What a reboot has left of a sandbox that still exists becomes NAME.recovered-GENERATION."""
        has_only_copy = volume.info.recovered and volume.info.sandbox and volume.info.sandbox.deposed
        if has_only_copy and box and not box.deleted:
            rescued = self._create_empty(f"{box.name}.recovered-{generation_of(volume)}")
            if volume.info.snapshot:
                # A host that was fenced while it was down needs this for its holds. The checkpoint says if it has none.
                with contextlib.suppress(TidemarkError):
                    volume.extend(self.cluster.sign_grant(host, snapshot=volume.info.snapshot, namespace=box.namespace))
            volume.extend(self.cluster.sign_grant(host, sandbox=rescued))
            save_recovered(volume, rescued.name)
        elif not self._is_given_up(volume, box):
            raise errors.UnsavedWritesError(
                "the volume stays open, because a salvage may have made the catalog forget its work; "
                "save it with --save-as, as docs/how-to/salvage.md says, or close it with --discard"
            )
        elif not box and not sequence_of(volume):
            with contextlib.suppress(errors.UnsavedWritesError):
                volume.close()  # Nothing shows that the sandbox was deleted, so a VM that runs is left alone.
        volume.close(discard=True)

    def _is_given_up(self, volume: Volume, box: Sandbox | None) -> bool:
        """A volume may be discarded only if it is empty, or if something shows that the catalog has forgotten none of its work.

        Not finding something shows nothing, because what a salvage has lost looks like what was deleted over an hour ago.
        """
        if is_emptied_by_reboot(volume):
            return True
        if box and (box.generation < generation_of(volume) or box.sequence < sequence_of(volume)):
            return False
        if not sequence_of(volume):
            return box is not None or (has_its_grant(volume) and self._has_had_sandbox_of(volume))
        if box and has_its_layers(volume):
            return True
        return self._knows(volume.info.snapshot)

    def _has_had_sandbox_of(self, volume: Volume) -> bool:
        """An agent takes a while to notice a salvage, but the catalog knows at once which sandboxes it has never had."""
        opened = volume.info.sandbox
        try:
            self.sandboxes.service.get_sandbox(messages.GetSandboxRequest(sandbox=opened.id if opened else "", or_gone=True))
        except errors.NotFoundError:
            return False
        return True

    def _knows(self, snapshot: str) -> bool:
        """A volume names no snapshot if its host stopped during a checkpoint."""
        if not snapshot:
            return False
        try:
            self.cluster.get_snapshot(snapshot)
        except errors.SnapshotDeletedError:
            return True
        except errors.NotFoundError:
            return False
        return True

    def _create_empty(self, name: str) -> Sandbox:
        """Numbers the name if it has a checkpoint. That may be an interrupted rescue's, but nothing proves it."""
        candidate, numbers = name, count(2)
        while True:
            with contextlib.suppress(errors.AlreadyExistsError):
                return self.sandboxes.create(candidate, None)
            candidate = f"{name}-{next(numbers)}"

    def drain(self, host: str, *targets: str) -> None:
        """Cordons a host, and moves its sandboxes to the targets with all their work.

        One that cannot be saved runs on where it is. If this is killed, those that were on their way stay suspended until `run`.
        It fails if a volume that may have an only copy stays behind, such as a deposed one with unsaved writes.
        """
        self._check_targets(host, targets)
        agent = Agent(self.sockets[host])  # Saving may take longer than PATIENCE.
        agent.cordon()
        volumes = {volume.name: volume for volume in agent.list_volumes()}

        def move(box: Sandbox, target: str) -> str:
            if box.id in volumes and writes(volumes[box.id], box):
                self._make_room(box, target)
                volumes[box.id].suspend()
                # Its place may not be free yet, if the host cannot reach the catalog any more.
                return self._open(box, target, take_over=box.generation)
            if box.id in volumes and is_of_earlier_boot(volumes[box.id]):
                return self._open(box, target, take_over=generation_of(volumes[box.id]) if box.writer else 0)
            return self._open(box, target)

        self._move_all(host, targets, move)
        self._sweep(host, self._vacate)

    def _vacate(self, volume: Volume, box: Sandbox | None, host: str) -> None:
        """Is `_retire` for a drain, which gives up no write, even a deposed volume's."""
        can_be_rescued = volume.info.recovered and box and not box.deleted
        if can_be_rescued or is_emptied_by_reboot(volume):
            self._retire(volume, box, host)
        else:
            volume.close()

    def uncordon(self, host: str) -> None:
        self._check_hosts(host)
        self.agents[host].uncordon()

    def recover(self, host: str, *targets: str) -> None:
        """Fences a host that you have powered off, and resumes its sandboxes on the targets from their last checkpoints."""
        self._check_targets(host, targets)
        self.cluster.hosts.fence(host, "the scheduler was told that it is off")
        self._move_all(host, targets, self._open)

    def _check_hosts(self, *hosts: str) -> None:
        if unknown := set(hosts) - self.agents.keys():
            sys.exit(f"TIDEMARK_AGENTS lacks {', '.join(unknown)}")

    def _check_targets(self, host: str, targets: Sequence[str]) -> None:
        if not targets or host in targets:
            sys.exit(f"name the other hosts that are to take the sandboxes of {host}")
        self._check_hosts(host, *targets)
        for target in targets:
            self._check_open(target)

    def _check_open(self, host: str) -> None:
        """Keeps a sandbox from being stopped for a host that would refuse it."""
        if self.agents[host].status().cordoned:
            sys.exit(f"{host} is cordoned")

    def _move_all(self, host: str, targets: Sequence[str], move: Callable[[Sandbox, str], str]) -> None:
        """Prints the name of each sandbox that has moved, and what `run` would."""
        failures = []
        places = cycle(targets)
        with ThreadPoolExecutor(MOVES_AT_ONCE) as pool:
            moves = {box.name: pool.submit(move, box, next(places)) for box in self.cluster.hosts.sandboxes(host)}
            for name, outcome in moves.items():
                try:
                    print(name, outcome.result())
                except TidemarkError as error:
                    failures.append(f"{name}: {error}")
        if failures:
            sys.exit("\n".join(failures))

    def _stop(self, box: Sandbox, *, save: bool) -> None:
        """Closes the writer's volume, if its host answers."""
        volume = None
        with contextlib.suppress(errors.UnavailableError):
            volume = self._volume(box, box.writer_host)
        if not volume or not writes(volume, box):
            return
        if save:
            # A host that has answered keeps the sandbox until it is saved, even if that takes longer than PATIENCE.
            Volume(Agent(self.sockets[box.writer_host]).service, volume.info).suspend()
        else:
            with contextlib.suppress(errors.UnavailableError):
                volume.close(discard=True)

    def _volume(self, box: Sandbox, host: str) -> Volume | None:
        volumes = self.agents[host].list_volumes() if host in self.agents else []
        return next((volume for volume in volumes if volume.name == box.id), None)


def save_recovered(volume: Volume, name: str) -> None:
    if "memory" in volume.info.files and not volume.info.keeps_state:
        with contextlib.suppress(errors.InvalidArgumentError):  # Another file may be a saved VM, which only as_is saves.
            volume.checkpoint(vmm=NoVm(), save_as=name)
            return
    volume.checkpoint(as_is=True, save_as=name)


def generation_of(volume: Volume) -> int:
    return volume.info.sandbox.generation if volume.info.sandbox else 0


def sequence_of(volume: Volume) -> int:
    return volume.info.sandbox.sequence if volume.info.sandbox else 0


def writes(volume: Volume, box: Sandbox) -> bool:
    return bool(box.writer) and generation_of(volume) == box.generation and not is_of_earlier_boot(volume)


def is_of_earlier_boot(volume: Volume) -> bool:
    """Unless it was recovered, the agent lists such a volume as deposed, and with no layers."""
    is_deposed = volume.info.sandbox is not None and volume.info.sandbox.deposed
    return volume.info.recovered or (is_deposed and not volume.info.depth)


def is_emptied_by_reboot(volume: Volume) -> bool:
    """A damaged volume has no layers either, but its files can be put back."""
    return not volume.info.recovered and "the machine has restarted" in volume.info.error


def has_its_grant(volume: Volume) -> bool:
    """A salvage that forgets a sandbox takes its volume's grant too. The reboot's error hides that in a recovered volume."""
    return not volume.info.recovered and not volume.info.error.startswith(errors.NotGrantedError.reason)


def has_its_layers(volume: Volume) -> bool:
    """The agent reports a lost layer or grant ahead of a checkpoint that the catalog has refused."""
    refusals = (errors.SandboxTakenError, errors.SandboxMovedError, errors.GrantLapsedError)
    prefixes = tuple(f"checkpoint of volume {volume.name}: {refusal.reason}" for refusal in refusals)
    return not volume.info.error or volume.info.error.startswith(prefixes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = ["template", "create", "fork", "run", "checkpoint", "rollback", "delete", "sweep", "drain", "uncordon", "recover"]
    subparsers = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for command in commands:
        method = getattr(Scheduler, command)
        subparser = subparsers.add_parser(command, help=method.__doc__, description=method.__doc__)
        for parameter in list(inspect.signature(method).parameters.values())[1:]:
            if parameter.kind == parameter.VAR_POSITIONAL:
                subparser.add_argument("arguments", metavar=parameter.name, action="extend", nargs="*")
            elif parameter.default == parameter.empty:
                subparser.add_argument("arguments", metavar=parameter.name, action="append")
            else:
                subparser.add_argument(parameter.name, nargs="?", default=parameter.default)
    options = vars(parser.parse_args())
    command, arguments = options.pop("command"), options.pop("arguments")
    pairs = os.environ.get("TIDEMARK_AGENTS", "").split(",")
    if not all("=" in pair for pair in pairs):
        sys.exit("set TIDEMARK_AGENTS to HOST=SOCKET,HOST=SOCKET")
    sockets = dict(pair.split("=", 1) for pair in pairs)
    try:
        result = getattr(Scheduler(Cluster(), sockets), command)(*arguments, **options)
    except TidemarkError as error:
        sys.exit(str(error))
    if result is not None:
        print(result)


if __name__ == "__main__":
    main()
