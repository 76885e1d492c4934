"""The volumes of this host's agent."""

from __future__ import annotations

import logging
import os
import time
from collections.abc import Mapping, Sequence
from dataclasses import replace
from datetime import timedelta
from pathlib import Path

from . import messages, services
from ._codec import milliseconds, present
from ._endpoint import AgentEndpoint, Endpoint
from ._failure import ConfigurationError
from ._tokens import new_token
from ._transport import Transport
from .errors import UnsavedWritesError, VolumeInUseError

_log = logging.getLogger("tidemark")

# A restart takes much less, so after this many seconds the agent is not running.
_MAX_ABSENCE = 10.0

_Vmm = messages.Firecracker | messages.Qemu | messages.NoVm | None


def _now_ms() -> int:
    return time.time_ns() // 1_000_000


class Agent:
    """A client of `tidemark agent`. It is safe to use from many threads.

    Each call is repeated while the agent restarts, for up to `timeout` seconds.
    """

    def __init__(self, socket: str | os.PathLike[str] | None = None, *, timeout: float = 600) -> None:
        """`socket` is the agent's socket or its state directory. The default is in TIDEMARK_AGENT."""
        socket = socket or os.environ.get("TIDEMARK_AGENT")
        if not socket:
            raise ConfigurationError("give the agent's socket, or set TIDEMARK_AGENT")
        if "://" in os.fspath(socket):
            raise ConfigurationError(f"{socket} is a URL, so call Cluster().agent(url)")
        self._use(AgentEndpoint(os.fspath(socket)), timeout)

    def _use(self, endpoint: Endpoint, timeout: float) -> None:
        self._transport = Transport([endpoint], timeout, max_absence=_MAX_ABSENCE)
        self.service = services.AgentService(self._transport)

    def close(self) -> None:
        """Closes the idle connections. Volumes stay open."""
        self._transport.close()

    def __enter__(self) -> Agent:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def create_volume(
        self, name: str, files: Mapping[str, int] | None = None, *, grant: str = "", memory: str | None = None, token: str | None = None
    ) -> Volume:
        """Makes a volume of files that have these sizes, and are full of zeros.

        `memory` names the read-only file that a VM will map. It is "memory" by default, and "" means none.
        """
        request = messages.CreateVolumeRequest(
            name=name, files=dict(files or {}), grant=grant, memory=memory, token=token or new_token(), started_unix_ms=_now_ms()
        )
        return Volume(self.service, present(self.service.create_volume(request).volume))

    def open_volume(
        self,
        name: str,
        snapshot: str = "",
        *,
        sandbox: str = "",
        take_over: int = 0,
        source: str = "",
        ttl: timedelta | None = None,
        grant: str = "",
        memory: str | None = None,
        vmm: str = "",
        force: bool = False,
        durable: bool = False,
        token: str | None = None,
    ) -> Volume:
        """Makes the files of a snapshot appear. With a grant, which names it, `snapshot` may be left out.

        With `sandbox` in place of a snapshot, the volume starts from that sandbox's head and becomes its one writer.
        `take_over` is the generation of the writer to depose. A grant has both, so they may then be left out too.
        With `source`, it first creates that sandbox from a snapshot or another sandbox, to be deleted after `ttl`.
        Once the call returns, that place is promised. With `durable`, a repeat of the call fails if the place has ended since.

        A VM that does not fit this CPU, or a `vmm` such as "firecracker/1.15.0", is refused unless `force` is set.
        A name that is already open is refused, unless this call repeats the one that opened it, with its `token`.
        """
        request = messages.OpenVolumeRequest(
            name=name,
            snapshot=snapshot,
            sandbox=sandbox,
            take_over=take_over,
            source=source,
            ttl_ms=milliseconds(ttl),
            grant=grant,
            memory=memory,
            vmm=vmm,
            force=force,
            durable=durable,
            token=token or new_token(),
            started_unix_ms=_now_ms(),
        )
        return Volume(self.service, present(self.service.open_volume(request).volume))

    def warm(
        self, snapshot: str = "", *, grant: str = "", memory: str | None = None, working_set_only: bool = False
    ) -> messages.WarmSnapshotResponse:
        """Fetches a snapshot into the host's cache, so that a later resume need not. It uses up the grant, if there is one."""
        request = messages.WarmSnapshotRequest(snapshot=snapshot, grant=grant, memory=memory, working_set_only=working_set_only)
        return self.service.warm_snapshot(request)

    def list_volumes(self) -> list[Volume]:
        return [Volume(self.service, info) for info in self.service.list_volumes(messages.ListVolumesRequest()).volumes]

    def cordon(self) -> None:
        """Makes the host refuse new volumes with HostCordonedError, even after a reboot. It waits for the opens that have begun."""
        self.service.set_cordon(messages.SetCordonRequest(cordoned=True))

    def uncordon(self) -> None:
        self.service.set_cordon(messages.SetCordonRequest(cordoned=False))

    def status(self) -> messages.GetAgentStatusResponse:
        return self.service.get_agent_status(messages.GetAgentStatusRequest())


class Capture:
    """A checkpoint that is on its host. Until it is durable, a crash of that machine loses it."""

    def __init__(self, service: services.AgentService, volume: str, info: messages.CaptureVolumeResponse) -> None:
        self._service = service
        self._volume = volume
        self.info = info

    def __repr__(self) -> str:
        return f"<Capture {self.info.token!r} of {self._volume!r}>"

    def durable(self) -> messages.Snapshot:
        """Waits for the snapshot, or raises the reason why there is none. It can be called again, also after the volume is closed."""
        request = messages.AwaitCaptureRequest(name=self._volume, id=self.info.id, token=self.info.token)
        return present(self._service.await_capture(request).snapshot)


class Volume:
    """A directory of writable files. Only a checkpoint makes them durable. A `with` block closes it, if it is saved."""

    def __init__(self, service: services.AgentService, info: messages.Volume) -> None:
        self._service = service
        self.info = info
        """As it was when the volume was opened, listed or extended."""

    @property
    def name(self) -> str:
        return self.info.name

    @property
    def path(self) -> Path:
        return Path(self.info.path)

    def __repr__(self) -> str:
        return f"<Volume {self.name!r} at {self.info.path!r}>"

    def checkpoint(
        self,
        *,
        namespace: str = "",
        labels: Mapping[str, str] | None = None,
        ttl: timedelta | None = None,
        # `tidemark volume checkpoint --help` says more about `last`, `template`, `as_is` and `accept_loss`.
        last: bool = False,
        template: bool = False,
        vmm: _Vmm = None,
        as_is: bool = False,
        accept_loss: bool = False,
        save_as: str = "",
        token: str | None = None,
    ) -> messages.Snapshot:
        """Publishes the files as they are at one instant, and returns once that is durable.

        Under a grant, the namespace is the grant's. `last` says that the volume is about to
        leave this host, so its VM must have been paused. `vmm` is the VMM to pause and capture, if
        neither `start` nor `tidemark volume qemu` has started it. With no VMM, a volume that may
        have a VM's memory and state is refused, unless `as_is` says that you have made them match
        the disks. `accept_loss` takes the files although the end of the agent's mount may have lost
        stores to their shared mappings. `save_as` names a new sandbox, which the volume writes from this
        checkpoint on. `template` stores all of the VM's working set together, for a snapshot that many
        hosts will resume.
        """
        request = replace(
            self._saving(namespace, labels, ttl, vmm, as_is),
            token=token or new_token(),
            last=last,
            template=template,
            accept_loss=accept_loss,
            save_as=save_as,
            started_unix_ms=_now_ms(),
        )
        return present(self._service.checkpoint_volume(request).snapshot)

    def capture(
        self,
        *,
        namespace: str = "",
        labels: Mapping[str, str] | None = None,
        ttl: timedelta | None = None,
        vmm: _Vmm = None,
        as_is: bool = False,
        token: str | None = None,
    ) -> Capture:
        """Takes a `checkpoint`, and returns as soon as later writes cannot get into it.

        The agent makes it durable by itself, in order. It is not saved until `Capture.durable` has returned.
        If an earlier capture has failed and nobody has heard of that, this call raises its error instead, once.
        With the `token` of an earlier call, it returns that capture again.
        """
        checkpoint = replace(self._saving(namespace, labels, ttl, vmm, as_is), token=token or new_token())
        return Capture(self._service, self.name, self._service.capture_volume(messages.CaptureVolumeRequest(checkpoint=checkpoint)))

    def fork_many(
        self,
        children: Sequence[str] | Mapping[str, str],
        *,
        capture: Capture | None = None,
        grant: str = "",
        child_grants: Mapping[str, str] | None = None,
        namespace: str = "",
        labels: Mapping[str, str] | None = None,
        ttl: timedelta | None = None,
        vmm: _Vmm = None,
        as_is: bool = False,
        token: str | None = None,
    ) -> tuple[list[Volume], Capture]:
        """Takes a `capture`, and opens volumes on it without waiting for the bucket. It returns those, and the capture.

        `children` has up to 256 names. As a mapping, it also names the sandbox that each one's first checkpoint creates.
        With `capture`, it forks that earlier one of this volume's, and takes none. If the host no longer holds it, `grant` names its snapshot.
        The children have this volume's grant, unless `child_grants` has one under their name.
        """
        if isinstance(children, str):
            raise TypeError("children is a list of names")
        sandboxes = children if isinstance(children, Mapping) else {}
        grants = child_grants or {}
        if strangers := sorted(grants.keys() - children):
            raise ValueError(f"child_grants names {strangers}, which are not among the children")
        request = messages.ForkVolumeRequest(
            checkpoint=replace(self._saving(namespace, labels, ttl, vmm, as_is), token=token or new_token()),
            children=[messages.Fork(name=name, sandbox=sandboxes.get(name, ""), grant=grants.get(name, "")) for name in children],
            capture=capture.info.token if capture else "",
            grant=grant,
        )
        reply = self._service.fork_volume(request)
        return [Volume(self._service, info) for info in reply.children], Capture(self._service, self.name, present(reply.capture))

    def roll_back(
        self, to: Capture | str | None, *, labels: Mapping[str, str] | None = None, grant: str = "", token: str | None = None
    ) -> Capture | None:
        """Goes back to one of this volume's captures, to a checkpoint by its ID, or with None to where it was forked or opened.

        It drops the writes since the last capture, and kills a VMM that the agent has started or attached, so start the VM again.
        It returns the capture that saves the rollback, or None if the volume has gone back to its start before any checkpoint.
        `grant` names the target, and is needed only if hosts need grants and this one no longer holds it.
        """
        request = messages.RollBackVolumeRequest(name=self.name, id=self.info.id, token=token or new_token(), labels=dict(labels or {}), grant=grant)
        if to is None:
            request = replace(request, start=True)
        elif isinstance(to, Capture):
            request = replace(request, capture=to.info.token)
        else:
            request = replace(request, snapshot=to)
        reply = self._service.roll_back_volume(request)
        self.info = present(reply.volume)
        return Capture(self._service, self.name, reply.capture) if reply.capture else None

    def checkpoint_every(
        self,
        interval: timedelta | None,
        *,
        namespace: str = "",
        labels: Mapping[str, str] | None = None,
        ttl: timedelta | None = None,
        vmm: _Vmm = None,
        as_is: bool = False,
    ) -> None:
        """Has the agent call `checkpoint` at an interval, until the volume is closed. None ends that. `Agent.status` shows a failure."""
        checkpoint = self._saving(namespace, labels, ttl, vmm, as_is)
        self._service.schedule_checkpoints(messages.ScheduleCheckpointsRequest(checkpoint=checkpoint, every_ms=milliseconds(interval)))

    def suspend(
        self,
        *,
        namespace: str = "",
        labels: Mapping[str, str] | None = None,
        ttl: timedelta | None = None,
        vmm: _Vmm = None,
        as_is: bool = False,
    ) -> str:
        """Pauses the VM, takes its last `checkpoint`, kills its VMM, and closes the volume. It returns the snapshot's ID.

        If the checkpoint fails, the VM runs on. After a crash of the caller or of the agent, call it again.
        """
        return self._service.suspend_volume(messages.SuspendVolumeRequest(checkpoint=self._saving(namespace, labels, ttl, vmm, as_is))).snapshot

    def _saving(
        self, namespace: str, labels: Mapping[str, str] | None, ttl: timedelta | None, vmm: _Vmm, as_is: bool
    ) -> messages.CheckpointVolumeRequest:
        return messages.CheckpointVolumeRequest(
            name=self.name,
            id=self.info.id,
            namespace=namespace,
            labels=dict(labels or {}),
            ttl_ms=milliseconds(ttl),
            firecracker=vmm if isinstance(vmm, messages.Firecracker) else None,
            qemu=vmm if isinstance(vmm, messages.Qemu) else None,
            no_vm=vmm if isinstance(vmm, messages.NoVm) else None,
            as_is=as_is,
        )

    def attach_firecracker(
        self,
        firecracker: messages.Firecracker,
        *,
        paused: bool = False,
        load_options: str = "",
        # This is as in open_volume. It is off because a VM that does not fit can crash, perhaps hours later.
        force: bool = False,
    ) -> messages.AttachFirecrackerResponse:
        """Attaches a Firecracker that has no VM, and loads the volume's VM if it has one.

        Its checkpoints then copy only what has changed. `load_options` is a JSON object
        with more fields for Firecracker's request to load.
        """
        request = messages.AttachFirecrackerRequest(
            name=self.name,
            id=self.info.id,
            firecracker=firecracker,
            paused=paused,
            load_options=load_options,
            force=force,
        )
        return self._service.attach_firecracker(request)

    def attach(self, vmm: messages.Firecracker | messages.Qemu) -> None:
        """Says that a VM which is running already is this volume's. One that writes no file of the volume needs that to be saved."""
        request = messages.AttachVmRequest(
            name=self.name,
            id=self.info.id,
            firecracker=vmm if isinstance(vmm, messages.Firecracker) else None,
            qemu=vmm if isinstance(vmm, messages.Qemu) else None,
        )
        self._service.attach_vm(request)

    def start(self, machine: str, *, force: bool = False) -> bool:
        """Has the agent run the VM as one of the machines that its operator has listed, and returns once it runs.

        It returns True if a saved VM was resumed, and False if one is booting. It is safe to repeat. `force` is as in `open_volume`.
        """
        return self._service.start_vm(messages.StartVmRequest(name=self.name, id=self.info.id, machine=machine, force=force)).resumed

    def ask(self, question: str, *, timeout: float | None = None, token: str | None = None) -> str:
        """Sends a text to the service on the console of the VM from `start`, and returns its answer. It waits while the guest boots.

        The guest gets it at most once, also if you repeat the call with its `token`.
        """
        request = messages.AskVmRequest(name=self.name, id=self.info.id, token=token or new_token(), question=question)
        return self._service.ask_vm(request, timeout=timeout).answer

    def stop(self) -> None:
        """Kills the VMM that the agent has started or attached. The volume keeps its disks, and the memory that is not saved is lost."""
        self._service.stop_vm(messages.StopVmRequest(name=self.name, id=self.info.id))

    def pause(self) -> None:
        """Pauses the VM, which the agent must have started or attached. Only `unpause` lets it go on."""
        self._service.set_vm_paused(messages.SetVmPausedRequest(name=self.name, id=self.info.id, paused=True))

    def unpause(self) -> None:
        """Lets the paused VM go on."""
        self._service.set_vm_paused(messages.SetVmPausedRequest(name=self.name, id=self.info.id, paused=False))

    def fork(self, name: str, snapshot_id: str, *, token: str | None = None) -> Volume:
        """Opens this volume's latest checkpoint as a new volume on this host, under this volume's grant.

        An older checkpoint may have been merged out of the volume's chain. It is then
        refused with NotGrantedError, and takes `Agent.open_volume` and a grant of its own.
        """
        request = messages.OpenVolumeRequest(
            name=name,
            snapshot=snapshot_id,
            fork_of=self.name,
            fork_of_id=self.info.id,
            memory=self.info.memory,
            token=token or new_token(),
            started_unix_ms=_now_ms(),
        )
        return Volume(self._service, present(self._service.open_volume(request).volume))

    def extend(self, grant: str) -> None:
        """Gives the volume the terms of a new grant, which has its namespace and labels, and no snapshot."""
        self.info = present(self._service.extend_volume(messages.ExtendVolumeRequest(name=self.name, id=self.info.id, grant=grant)).volume)

    def close(self, *, discard: bool = False) -> None:
        """Removes the volume. A later volume of the same name is left alone.

        It raises VolumeInUseError while a VM runs on the volume, and UnsavedWritesError if anything has been
        written since the last checkpoint. `discard` closes it all the same, loses those writes, and kills a VM from `start`.
        """
        self._service.close_volume(messages.CloseVolumeRequest(name=self.name, id=self.info.id, discard=discard))

    def __enter__(self) -> Volume:
        return self

    def __exit__(self, _kind: object, failure: BaseException | None, _traceback: object) -> None:
        try:
            self.close()
        except (UnsavedWritesError, VolumeInUseError) as refusal:
            if failure is None:
                raise
            # The caller's handlers expect the block's own exception.
            _log.warning("%s", refusal)
