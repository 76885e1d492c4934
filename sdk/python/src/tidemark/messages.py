# Code generated from api/ by `make generate`. DO NOT EDIT.
"""The messages of the API. A field that may be absent is None when it is."""

from __future__ import annotations

import builtins
from dataclasses import dataclass, field
from typing import Literal

CommandState = Literal["COMMAND_STATE_UNSPECIFIED", "COMMAND_STATE_RUNNING", "COMMAND_STATE_ENDED", "COMMAND_STATE_LAST_ENDED"]

LayerState = Literal["LAYER_STATE_UNSPECIFIED", "LAYER_STATE_OPEN", "LAYER_STATE_SEALED", "LAYER_STATE_CONDEMNED", "LAYER_STATE_DELETED"]

TrashMode = Literal["TRASH_MODE_UNSPECIFIED", "TRASH_MODE_WHILE_ROOM", "TRASH_MODE_PURGE"]


@dataclass(frozen=True, kw_only=True)
class Actor:
    """Who did something. On a cluster with no credentials, only `holder` is known."""
    credential: str = ""
    """the ID of a certificate or of an API key"""
    name: str = ""
    """the name in that credential"""
    holder: str = ""
    """only for a publish"""
    granted_by: str = ""
    """the ID of the API key whose grant allowed a host's publish"""


@dataclass(frozen=True, kw_only=True)
class AddLayersRequest:
    """Stacks open layers on `parent`, in order, and grants a hold on the last of them."""
    token: str = ""
    """If it names a shard, the layers are added there, and their parent must be sealed unless it is there too. Otherwise the cluster
    may forward a new chain or a popular parent's child, which takes one more write to the bucket. See docs/how-to/api.md."""
    holder: str = ""
    parent: str = ""
    """empty starts a new chain"""
    layers: list[LayerSpec] = field(default_factory=list)
    presign: bool = False
    """as in PinRequest; only open layers under an unreleased hold get a URL"""
    hold: str = ""
    """To renew URLs, repeat the request with the ID of the hold that it granted. Then it never
    makes a hold, even if the catalog has lost the first one, which it reports as released."""
    namespace: str = ""
    """the namespace that pays for the layers until they are deleted; empty means "default" """
    merge: bool = False
    """Says that the layers replace larger ones, which you will then release. They may take the namespace to
    twice its quota of bytes, since it could otherwise never shrink. Other layers are refused until it has."""
    beside: str = ""
    """the ID of a sandbox or a snapshot, on whose shard the layers are added"""
    durable: bool = False
    """as in PinRequest"""
    ticket: builtins.bytes = b""
    """as in PinRequest"""
    receipt: builtins.bytes = b""
    """Only with `hold`. If that hold was lost, the layers are added again: the reply has new IDs, and they must be uploaded again."""
    grant: str = ""
    """as in PinRequest; one that names no snapshot, to start a new chain"""
    cited_holds: list[str] = field(default_factory=list)
    """as in PinRequest"""
    caller: Caller | None = None
    """set by nodes"""
    encryption_key: builtins.bytes = b""
    """The key of the last layer, if that is encrypted, as it must be if any below it is. The hold
    keeps it. It is not compared when the token is retried."""
    unwanted: bool = False
    """as in PinRequest"""


@dataclass(frozen=True, kw_only=True)
class AddLayersResponse:
    hold: Hold | None = None
    layers: list[Layer] = field(default_factory=list)
    popular_parent: bool = False
    """as `popular` in PinResponse"""


@dataclass(frozen=True, kw_only=True)
class AgentWait:
    """Something for which the agent has been waiting for five seconds or more."""
    what: str = ""
    """such as "the store" """
    waited_ms: int = 0
    cause: str = ""
    """why the last try failed, if one has"""


@dataclass(frozen=True, kw_only=True)
class AnswerRollCallRequest:
    """Send this every few seconds for as long as you have a ticket. It needs no bucket, unless there is a call to answer.
    `not_found` means that the ticket was returned or lost. A ticket outlasts a salvage, although its holder's ID does not."""
    holder: str = ""
    ticket: builtins.bytes = b""
    answers: int = 0
    """A `roll_call` from an earlier reply, or 0. Before you give it, journal that reply's groups, and then settle every grant that
    awaits an earlier group of any shard: a pin with GetHold and an add with AddLayers, each with `hold`, `durable` and any `receipt`."""


@dataclass(frozen=True, kw_only=True)
class AnswerRollCallResponse:
    roll_call: int = 0
    """0 unless there is one to answer; it may be one that you have answered before"""
    groups: list[Progress] = field(default_factory=list)
    """only with a roll call; as in TakeTicketResponse"""
    check_holds: bool = False
    """The catalog has gone back in time. Answer only once all your holds are confirmed, replaced or no longer needed."""
    ticket: builtins.bytes = b""
    """if set, it takes the place of yours, which was signed before a salvage"""


@dataclass(frozen=True, kw_only=True)
class ApiKey:
    """What an API key may do. It is not secret."""
    id: str = ""
    name: str = ""
    """a name for people to read; several keys may have the same name"""
    read: list[str] = field(default_factory=list)
    """The namespaces that the key may read. One that ends in "*" matches every namespace with that
    prefix."""
    write: list[str] = field(default_factory=list)
    """the namespaces that it may write, and also read"""
    signs_grants: bool = False
    """it may sign grants, within those namespaces"""
    admin: bool = False
    """it may do all that an admin's certificate may"""
    expires_unix_ms: int = 0
    """when it is created, 0 means in a year"""
    revoked: bool = False
    metrics: bool = False
    """/metrics shows it the usage of every namespace"""
    hosts: list[str] = field(default_factory=list)
    """The hosts whose holders it may list, and fence once they are silent. One that ends in "*" matches every host with that prefix."""


@dataclass(frozen=True, kw_only=True)
class AskVmRequest:
    """Sends a text to a service on the console of a VM from StartVm, and returns that service's answer. It waits while the guest boots.
    A guest gets one question at a time, and none twice under one token, among its last 1,024. A repeat gets the same answer
    if that is among the last four since the agent's restart, and otherwise `failed_precondition`. If the VM has ended, the error is `not_found`."""
    name: str = ""
    id: int = 0
    """as in CheckpointVolumeRequest"""
    token: str = ""
    """any new string of up to 128 bytes"""
    question: str = ""
    """up to 32 KiB; an empty one only waits for the service"""


@dataclass(frozen=True, kw_only=True)
class AskVmResponse:
    answer: str = ""
    """with its JSON, up to 256 KiB"""


@dataclass(frozen=True, kw_only=True)
class AttachFirecrackerRequest:
    """Attaches the agent to a Firecracker that has no VM, so that checkpoints copy only what has changed, and
    loads the volume's VM if it has one. A repeat finishes what an interrupted call has begun."""
    name: str = ""
    id: int = 0
    """as in CheckpointVolumeRequest"""
    firecracker: Firecracker | None = None
    paused: bool = False
    """leave the VM paused once it is loaded"""
    load_options: str = ""
    """a JSON object with more fields for Firecracker's PUT /snapshot/load"""
    force: bool = False
    """load it even if another release has saved it"""


@dataclass(frozen=True, kw_only=True)
class AttachFirecrackerResponse:
    loaded: bool = False
    """if not, the volume has no VM, so configure and boot one"""
    untracked: str = ""
    """why checkpoints will copy all that the VM has written, or empty"""


@dataclass(frozen=True, kw_only=True)
class AttachVmRequest:
    """Says that a VM which is running already is the volume's. The agent takes the caller's word, unless the VM is known to be
    another volume's. Without this, PrepareQemu or AttachFirecracker, a VM is saved only if it writes a file of the volume, or was loaded from it."""
    name: str = ""
    id: int = 0
    """as in CheckpointVolumeRequest"""
    firecracker: Firecracker | None = None
    qemu: Qemu | None = None
    """checkpoints then capture it by default"""


@dataclass(frozen=True, kw_only=True)
class AttachVmResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class AwaitCaptureRequest:
    """Answers once a capture is durable, or with the reason why it has failed. After a failure, the volume's next checkpoint has
    the same changes. The volume may be closed. A token is remembered as a checkpoint's is, and an unknown one gets `not_found`."""
    name: str = ""
    id: int = 0
    """the volume's, now or before a rollback; by default, that of the last volume with the name"""
    token: str = ""


@dataclass(frozen=True, kw_only=True)
class AwaitCaptureResponse:
    snapshot: Snapshot | None = None


@dataclass(frozen=True, kw_only=True)
class BeginChangeRequest:
    """Call this with the token of a SetName, SetExpiry, SetRetention, SetTrash or SetQuota before you first send that
    request. The request is then refused with `token_expired` once one that was begun later has changed the
    same setting, whatever the callers' clocks say. Without this call the request is refused, unless it is a SetName
    that has `expected` or makes a new name. Even that is refused for five minutes after a change that was begun.
    A repeat changes nothing. The SDKs and the command line make this call by themselves."""
    token: str = ""
    expiry_of: str = ""
    """for SetExpiry, the ID of its snapshot; otherwise empty"""
    ignore_date: bool = False
    """Lets the request through although a token with a later date has changed the setting, as after a
    change from a fast clock. Set it only for a token that you have just made."""
    to_copy: bool = False
    """For a SetName that moves a name to a copy of its snapshot, as a squash does. That corrects
    nothing, so requests that were not begun are not refused after it."""


@dataclass(frozen=True, kw_only=True)
class BeginChangeResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class Caller:
    """Who is calling. The first node that a request reaches fills this in for the others, and
    discards whatever a client has put there."""
    credential: str = ""
    """the ID of a certificate or of an API key"""
    name: str = ""
    role: str = ""
    """"host", "user" or "admin" """
    read: list[str] = field(default_factory=list)
    """The namespaces that a user may read. One that ends in "*" matches every namespace with that
    prefix."""
    write: list[str] = field(default_factory=list)
    """the namespaces that a user may write, and also read"""
    signs_grants: bool = False


@dataclass(frozen=True, kw_only=True)
class CancelPinsRequest:
    """Decides many pins that their caller has given up, which is cheaper than repeating each. A token that has no outcome yet
    is used up, so a late copy of its pin gets `token_mismatch`. Repeat a pin instead if you have its receipt, or it opens a sandbox."""
    holder: str = ""
    shard: int = 0
    """of the pins' snapshots or layers"""
    tokens: list[str] = field(default_factory=list)
    """1 to 32"""


@dataclass(frozen=True, kw_only=True)
class CancelPinsResponse:
    holds: dict[str, str] = field(default_factory=dict)
    """Each token's live hold, which you must release, or "" if it has none. Repeat the request of a token that is missing here."""


@dataclass(frozen=True, kw_only=True)
class CaptureVolumeRequest:
    """Takes a checkpoint, and answers as soon as later writes cannot get into it. The agent then makes it durable, in order
    with the volume's other checkpoints, through outages and its own restarts. It is not saved until AwaitCapture
    has its snapshot: a crash of the machine, or a close with `discard`, loses it.
    
    The call waits for the bucket only if 4,096 of the volume's captures are waiting, or the host's take half of its free disk,
    or it must read bytes that the host lacks. If a capture has failed and nobody has heard of that, the next call fails in its place, once."""
    checkpoint: CheckpointVolumeRequest | None = None
    """It needs a `token`, and has no `last`, `template`, `accept_loss` or `save_as`. A repeat captures nothing more."""


@dataclass(frozen=True, kw_only=True)
class CaptureVolumeResponse:
    id: int = 0
    """the volume's"""
    token: str = ""
    """as in the request"""
    pause_us: int = 0
    """as in CheckpointVolumeResponse"""
    dirty_memory_bytes: int = 0
    """as in CheckpointVolumeResponse"""


@dataclass(frozen=True, kw_only=True)
class CheckPassRequest:
    """Tells a host who has called its agent. The format of a pass is in docs/how-to/grants.md."""
    text: str = ""
    """the pass"""


@dataclass(frozen=True, kw_only=True)
class CheckPassResponse:
    bearer: Caller | None = None
    """absent unless a valid API key has made the pass, for the host that asks"""
    refusal: str = ""
    """why it is absent"""
    manages_host: bool = False
    """the key is an admin's, or has this host among its `hosts`"""
    grants: bool = False
    """as in GetCallerResponse"""


@dataclass(frozen=True, kw_only=True)
class CheckpointVolumeRequest:
    """Publishes a volume's files as they are at one instant during the call. The reply comes when the
    snapshot is durable. After a failure nothing is lost: the next checkpoint has the same changes."""
    name: str = ""
    id: int = 0
    """if set, a later volume of the same name is left alone, and the error is `not_found`"""
    token: str = ""
    """Any string of up to 128 bytes that is new for this volume. Once it has made a snapshot, a repeat
    gets that snapshot, or `snapshot_deleted` if it is gone, or `token_mismatch` if it states another
    namespace, other labels or another lifetime, or differs in `as_is` or in the kind of `vmm`. A repeat may
    leave out the namespace and the labels, but leaving out `ttl_ms` asks for a snapshot that never expires.
    A volume remembers a token for at least a day and at least 1,024 checkpoints. Without a token, each
    call makes a snapshot. A token that has saved an earlier volume of this name gets `token_mismatch`, unless you give `id`."""
    id_is_looked_up: bool = False
    """the Go SDK has found `id` by the name, so it does not show which volume the caller's token is for"""
    namespace: str = ""
    labels: dict[str, str] = field(default_factory=dict)
    last: bool = False
    """The volume is about to leave this host, so merge first if its chain needs it. A VM that is to be
    captured must have been paused."""
    template: bool = False
    """Many hosts will resume the snapshot, so store all of its VM's working set together, even the pages that have not changed."""
    ttl_ms: int = 0
    """the snapshot expires after this long; 0 is never"""
    firecracker: Firecracker | None = None
    qemu: Qemu | None = None
    no_vm: NoVm | None = None
    as_is: bool = False
    """A volume is taken to have a saved VM if it has a memory file and a file `state`, or a snapshot's
    memory file and at least two others, or memory that a Firecracker may have used. A checkpoint
    with no VMM is then refused. This field says that the caller has made the files match by itself,
    or that they are no VM's. It does not apply to a VM that an agent has captured."""
    accept_loss: bool = False
    """If the agent's mount ends while a file is open for reading and writing, that file may lack what
    was stored through a shared mapping, and the volume's checkpoints are refused. This field accepts
    the files as they are now, for this checkpoint and later ones. Do not set it as a matter of course.
    Before Linux 6.9, the death of the agent's server has the same effect. A call accepts nothing
    if the agent has restarted since it, or another call with its token, began."""
    started_unix_ms: int = 0
    """When the call was first tried, by this host's clock. The SDKs and the command line always send it."""
    save_as: str = ""
    """The name of a new sandbox. This is its first checkpoint, and the volume writes it from then on. Under a
    grant, first create the sandbox with no source, and extend the volume with a grant that names it."""


@dataclass(frozen=True, kw_only=True)
class CheckpointVolumeResponse:
    snapshot: Snapshot | None = None
    pause_us: int = 0
    """how long the VM was paused by this call"""
    dirty_memory_bytes: int = 0
    """how much of the VM's memory the agent has copied; 0 if Firecracker has written it"""


@dataclass(frozen=True, kw_only=True)
class CloseSandboxRequest:
    """Frees the writer's place, and ends no hold. It succeeds and does nothing if that generation no longer has the place."""
    sandbox: str = ""
    """its ID"""
    generation: int = 0
    holder: str = ""
    """the one that opened it"""
    receipt: builtins.bytes = b""
    """ignored"""
    ticket: builtins.bytes = b""
    """As in PinRequest. The reply waits until the bucket has the close, whatever these two fields say."""
    durable: bool = False


@dataclass(frozen=True, kw_only=True)
class CloseSandboxResponse:
    settlement: Settlement | None = None
    """only with a ticket; it is always settled"""


@dataclass(frozen=True, kw_only=True)
class CloseVolumeRequest:
    """Removes a volume, and releases its holds. It is refused with `volume_in_use` while a VM runs on the
    volume, and with `unsaved_writes` if the volume has changes that no checkpoint has, or whose checkpoint is gone.
    If the catalog cannot be asked about that, the error is `unavailable`. A sandbox's writer need not ask, because a head stays.
    Closing a name that is not open succeeds."""
    name: str = ""
    id: int = 0
    """if set, a volume with another ID is left alone, so a late repeat is harmless"""
    discard: bool = False
    """Close it all the same, and lose what was written since its last checkpoint. A process can go on
    reading a memory file that it has open or mapped, but no other file."""


@dataclass(frozen=True, kw_only=True)
class CloseVolumeResponse:
    was_open: bool = False


@dataclass(frozen=True, kw_only=True)
class ConfirmGroupRequest:
    """Has the shard write to the bucket, which no deposed group can. Send it to a node whose reply had a lower group in the header
    `Tidemark-Group` than you have seen. If it succeeds, the bucket has gone back in time too, and the lower group is the right one."""
    shard: int = 0


@dataclass(frozen=True, kw_only=True)
class ConfirmGroupResponse:
    group: int = 0


@dataclass(frozen=True, kw_only=True)
class ConfirmSandboxRequest:
    """Waits until the bucket has an open. It is refused with `sandbox_taken` if that generation has lost its place."""
    sandbox: str = ""
    """its ID"""
    generation: int = 0
    holder: str = ""
    """the one that opened it"""
    receipt: builtins.bytes = b""
    """ignored"""


@dataclass(frozen=True, kw_only=True)
class ConfirmSandboxResponse:
    provisional: bool = False
    """always false"""


@dataclass(frozen=True, kw_only=True)
class CreateApiKeyRequest:
    """A repeat with the same token and credential gets the same key. The cluster keeps no copy of the secret."""
    key: ApiKey | None = None
    """without `id`"""
    token: str = ""
    """without it, each call makes another key"""
    many_quotas: bool = False
    """While namespaces have a default quota, a key that writes to a pattern and signs no grants needs this.
    It accepts that the key gets that quota for each namespace that it invents."""


@dataclass(frozen=True, kw_only=True)
class CreateApiKeyResponse:
    key: ApiKey | None = None
    secret: str = ""
    """send it as "Authorization: Bearer SECRET" """


@dataclass(frozen=True, kw_only=True)
class CreateSandboxRequest:
    """Creates or forks a sandbox. A request with a new token succeeds too, if the sandbox
    that has the name starts from the same layers, has the same labels, and has no checkpoint yet. If the source is gone, that sandbox must have been made from it."""
    token: str = ""
    name: str = ""
    source: str = ""
    """The ID of a snapshot, or of a sandbox whose head to take. Without it, the sandbox is empty until its first checkpoint."""
    ttl_ms: int = 0
    """it expires after this long; 0 is never. A sandbox that an earlier request made then lasts at least as long."""
    source_name: str = ""
    """The name that the caller has resolved to `source`. A retry is then compared by it, and so outlasts a move of the name.
    If the name is gone, send it as `source` too."""
    labels: dict[str, str] = field(default_factory=dict)
    """These never change, and neither its forks nor its checkpoints inherit them. Names and values may have 512 bytes together."""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class CreateSandboxesRequest:
    """CreateSandbox for up to 1,000 names, with one source. Each succeeds or fails by itself. If the source is a sandbox,
    all that one call creates start from the same head. A repeat with the same token gives each name its first
    answer, and may leave names out. It decides those that were undecided, from the head as it is then."""
    token: str = ""
    names: list[str] = field(default_factory=list)
    source: str = ""
    """These are as in CreateSandboxRequest."""
    ttl_ms: int = 0
    source_name: str = ""
    labels: dict[str, str] = field(default_factory=dict)
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class CreateVolumeRequest:
    """Like OpenVolume, for files that are full of zeros."""
    name: str = ""
    files: dict[str, int] = field(default_factory=dict)
    """their sizes, by name"""
    memory: str | None = None
    grant: str = ""
    """a grant that names a namespace, and no snapshot"""
    token: str = ""
    """as in OpenVolumeRequest"""
    started_unix_ms: int = 0
    """as in OpenVolumeRequest"""


@dataclass(frozen=True, kw_only=True)
class CreateVolumeResponse:
    volume: Volume | None = None


@dataclass(frozen=True, kw_only=True)
class DeleteNamespaceRequest:
    """Deletes a namespace's sandboxes, and its snapshots with their names, a page at a time. It leaves the sandboxes that have
    a writer, and all that has ever been undeleted. The namespace's settings and keys stay, so whoever may write to it can fill it again.
    
    The first call deletes nothing. Each later one deletes just what the call before it has found, unless that has been
    opened or undeleted since. So a late or repeated request does no harm. Go on while there is a `next_page_token`."""
    namespace: str = ""
    """it must not be empty"""
    skip_trash: bool = False
    """Also empties its trash, as far as SetTrash allows. Otherwise each deletion can be undone for 30 minutes."""
    page_token: str = ""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class DeleteNamespaceResponse:
    snapshots: int = 0
    """how many this call has deleted, without sandboxes' checkpoints"""
    sandboxes: int = 0
    left: list[Leftover] = field(default_factory=list)
    next_page_token: str = ""


@dataclass(frozen=True, kw_only=True)
class DeleteSandboxRequest:
    """Frees the name and deposes the writer. The checkpoints go once the deletion can no longer be undone.
    One that has a name stays until it has none."""
    token: str = ""
    sandbox: str = ""
    """its ID"""
    expected_generation: int = 0
    expected_sequence: int = 0
    trash_for_ms: int = 0
    """as in DeleteSnapshotRequest"""
    trash_mode: TrashMode = "TRASH_MODE_UNSPECIFIED"
    undeletions: int = 0
    """The sandbox's `undeletions` when you decided to delete it. With any other count the request gets `sandbox_moved`.
    It may be left out unless a checkpoint has been undeleted, or the sandbox came back with none."""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class DeleteSandboxesRequest:
    """DeleteSandbox for up to 1,000 sandboxes. Each succeeds or fails by itself, and a repeat is as for CreateSandboxes."""
    token: str = ""
    requests: list[DeleteSandboxRequest] = field(default_factory=list)
    """with no tokens of their own"""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class DeleteSnapshotRequest:
    """Idempotent, also once the snapshot is forgotten. A snapshot that you may not read stays, and is answered like
    a forgotten one, with `unknown`. It succeeds while the chain is held, and
    those holds stay in force. It is refused while the snapshot has a name."""
    snapshot: str = ""
    replaced_by: str = ""
    """The ID of a copy that takes its place, as in a squash. The request is refused unless that has the
    same namespace, age and expiry, is not deleted, and has its objects in the bucket and a key that opens.
    It is answered with `unavailable` while the copy is being replaced itself.
    No node can compare their files, so the snapshot stays in the trash for 30 minutes, unless you ask for another time or a purge."""
    in_favour_of: list[str] = field(default_factory=list)
    """The IDs of up to 1,000 snapshots that you keep in its place. It is spared unless they are all still there, in its
    namespace, and expire no sooner than it, by themselves or with their sandboxes. A checkpoint of a deleted sandbox is not there.
    Ask the store about them first, with `only_if_intact` of GetSnapshot."""
    pruning: bool = False
    """Set this if you chose it as a rule would. A sandbox's checkpoint is then spared unless as many
    later checkpoints exist as `in_favour_of` names."""
    caller: Caller | None = None
    """set by nodes"""
    trash_for_ms: int = 0
    """How long the deletion can be undone, up to 366 days. The snapshot keeps its layers and its quota until then.
    Its namespace may require a longer time; see SetTrash. The repeat of a deletion does not change the time."""
    trash_mode: TrashMode = "TRASH_MODE_UNSPECIFIED"
    undeletions: int | None = None
    """The snapshot's `undeletions` when you decided to delete it. With any other count the request is refused with
    `snapshot_undeleted`, so it cannot undo an undeletion. None counts as 0."""
    names: list[str] = field(default_factory=list)
    """Up to 1,000 names that are removed with the snapshot. If it has any other, or one of these points elsewhere,
    nothing changes. Once the names are removed the cluster finishes the deletion by itself, or else puts them back."""
    after_refusal: int | None = None
    """Send 0, and if the reply has `uncited_refusal`, send the request again with its serial. No late try can then delete
    the snapshot once you have been refused. If you leave it out, the first node that gets the request does that for you,
    which covers every delay but one on the way to that node. The SDKs set it."""
    same_files: bool = False
    """Set by `tidemark squash`, which has itself made the copy that `replaced_by` names. The snapshot then skips those 30 minutes."""


@dataclass(frozen=True, kw_only=True)
class DeleteSnapshotResponse:
    replaced_by: str = ""
    """as given by the request that deleted it, which may be an earlier one"""
    unknown: bool = False
    """it never existed, is forgotten or is not yours to read, so nothing says what replaced it"""
    spared: bool = False
    """it was not deleted, because of `in_favour_of`"""
    trashed_until_unix_ms: int = 0
    """0 unless it is in the trash"""
    uncited_refusal: DeletionRefusal | None = None
    """nothing was deleted; only if the request has `after_refusal`"""


@dataclass(frozen=True, kw_only=True)
class DeletionRefusal:
    serial: int = 0
    age_ms: int = 0
    """it is at least this old"""


@dataclass(frozen=True, kw_only=True)
class Denial:
    """One Denial summarises all calls of one kind that one caller was denied within a few seconds."""
    unix_ms: int = 0
    """the time of the first such call"""
    who: Actor | None = None
    """with no valid credential, only `name` is set, to the caller's address"""
    call: str = ""
    why: str = ""
    """the error of the first such call"""
    count: int = 0


@dataclass(frozen=True, kw_only=True)
class Event:
    id: str = ""
    """the same whenever this event is read"""
    kind: str = ""
    """"published", "deleted", "expired" or "undeleted". Admins, and keys that name the host,
    also get "host_suspect" and "host_fenced". Ignore any other."""
    unix_ms: int = 0
    snapshot: Snapshot | None = None
    """as it was then; one that was deleted has labels only if it went to the trash"""
    cause: str = ""
    """For "expired": "expiry" or "rule". For "deleted": "replaced", "lost" or nothing.
    For "host_suspect", which comes again with the same ID whenever this changes: why the fence agent has not fenced it."""
    replaced_by: str = ""
    """the copy that a squash has put in the snapshot's place"""
    host: str = ""
    holder: str = ""


@dataclass(frozen=True, kw_only=True)
class ExtendVolumeRequest:
    """Gives a volume the terms of a new grant, for its next checkpoints. The grant names the namespace
    that the volume has been writing to, and does not have to name a snapshot."""
    name: str = ""
    grant: str = ""
    id: int = 0
    """as in CheckpointVolumeRequest"""


@dataclass(frozen=True, kw_only=True)
class ExtendVolumeResponse:
    volume: Volume | None = None


@dataclass(frozen=True, kw_only=True)
class FenceHostRequest:
    """The caller attests that this holder can no longer run its VMs. After the reply, every new
    request by the holder is refused, and all its holds are released or soon will be."""
    holder: str = ""
    reason: str = ""
    rebooted: bool = False
    """The holder's own machine has rebooted."""
    caller: Caller | None = None
    """set by nodes"""
    even_if_alive: bool = False
    """A holder that still sends heartbeats is refused with `holder_alive`, and one that has just stopped is answered with
    `unavailable` until it has missed two. This skips that check, and so does `rebooted`. Set it for a stolen host.
    Only an admin may set either for another machine."""
    token: str = ""
    """Send the same one with every try. None of them can then fence the holder once another has got `holder_alive`.
    After a request with no token has got that, every further one for the holder needs a token."""


@dataclass(frozen=True, kw_only=True)
class FenceHostResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class FenceHostsRequest:
    """This is FenceHost for many holders, such as those of a rack. It needs an admin, or a key that has those hosts. If one
    of them is unknown or still sends heartbeats, the call fences none, and its error names that holder.
    After `unavailable`, some may be fenced; repeat the call."""
    holders: list[str] = field(default_factory=list)
    """at most 4,000"""
    reason: str = ""
    even_if_alive: bool = False
    token: str = ""
    """as in FenceHostRequest"""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class FenceHostsResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class FindPeersRequest:
    """For agents. It lists the caller for ten minutes as a reader of some layers that it holds, and returns their
    other readers, from which it may fetch stored bytes. The list is only a hint, and is lost with its shard's leader."""
    hold: str = ""
    proof: builtins.bytes = b""
    """from the hold's latest renewal"""
    layers: list[str] = field(default_factory=list)
    """of the hold's chain, and all on one shard"""
    address: str = ""
    """where the caller serves its cache, as HOST:PORT"""
    zone: str = ""
    """optional"""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class FindPeersResponse:
    peers: list[HostPeer] = field(default_factory=list)
    readers: list[LayerReaders] = field(default_factory=list)
    """for each layer of the request"""
    permit: builtins.bytes = b""
    """to show to them, with the caller's own certificate, for ten minutes"""
    key: builtins.bytes = b""
    """the Ed25519 key that checks their permits"""
    key_age_ms: int = 0
    """permits count their time from when the key was made"""


@dataclass(frozen=True, kw_only=True)
class Firecracker:
    """A running Firecracker, of version 1.15.0 or later, with `track_dirty_pages` on."""
    socket: str = ""
    """the absolute path of its API socket"""
    directory: str = ""
    """where it sees the volume's files; by default, the volume's path"""


@dataclass(frozen=True, kw_only=True)
class Fork:
    name: str = ""
    """of the new volume"""
    sandbox: str = ""
    """The name of a new sandbox, which the child's first checkpoint creates, as with `save_as`. A child that never saves leaves nothing."""
    grant: str = ""
    """The child's own grant, as in ExtendVolumeRequest. The call then waits for the catalog. Where hosts need grants,
    a child can save as `sandbox` only under a grant that names that sandbox, which its scheduler has created with no source."""


@dataclass(frozen=True, kw_only=True)
class ForkVolumeRequest:
    """Captures a volume, and makes other volumes that start from that capture. It waits for neither the catalog nor the bucket.
    The children's VMs share their memory. A child has no `snapshot` until the capture is durable, and its own checkpoints
    come after that. If the capture fails, each child saves those bytes itself. Where hosts need grants, the children have
    the volume's terms, as with `fork_of`, unless they have grants of their own. After an error there are no new children, unless it is `unavailable`."""
    checkpoint: CheckpointVolumeRequest | None = None
    """As in CaptureVolumeRequest, and AwaitCapture takes its token. A repeat makes only the children that are lacking."""
    children: list[Fork] = field(default_factory=list)
    """from 1 to 256"""
    capture: str = ""
    """The token of one of the volume's earlier captures, to fork in place of a new one. Only the name, the ID and the token of
    `checkpoint` then count. If a merge has left that capture behind, the call pins its snapshot."""
    grant: str = ""
    """where hosts need grants and this one no longer holds `capture`: one that names its snapshot"""


@dataclass(frozen=True, kw_only=True)
class ForkVolumeResponse:
    children: list[Volume] = field(default_factory=list)
    """in the order of the request"""
    capture: CaptureVolumeResponse | None = None
    """the one that they start from"""


@dataclass(frozen=True, kw_only=True)
class GetAgentStatusRequest:
    pass


@dataclass(frozen=True, kw_only=True)
class GetAgentStatusResponse:
    version: str = ""
    holder: str = ""
    """empty until the agent has first reached the catalog"""
    mount: str = ""
    server_pid: int = 0
    """the process that serves the files, and is replaced if it dies"""
    volumes: int = 0
    resident_bytes: int = 0
    """the server's memory"""
    lacks: list[str] = field(default_factory=list)
    """the features that this kernel lacks, and what follows from each"""
    problems: list[Problem] = field(default_factory=list)
    waits: list[AgentWait] = field(default_factory=list)
    cordoned: bool = False
    peer_address: str = ""
    """where it serves other hosts; empty if it fetches only from the store"""
    bytes_from_store: int = 0
    """These count stored bytes, since the server started."""
    bytes_from_peers: int = 0
    bytes_to_peers: int = 0


@dataclass(frozen=True, kw_only=True)
class GetCallerRequest:
    """Tells any caller how the node has identified it."""


@dataclass(frozen=True, kw_only=True)
class GetCallerResponse:
    caller: Caller | None = None
    grants: bool = False
    """hosts need grants on this cluster"""


@dataclass(frozen=True, kw_only=True)
class GetHoldRequest:
    """Returns a hold on a sealed layer, with its chain and fresh URLs. It never makes a new hold.
    If the hold's shard does not answer, any node signs URLs for a proof up to a week old."""
    hold: str = ""
    proof: builtins.bytes = b""
    """optional: from the latest renewal"""
    count_shared: bool = False
    """asks for `shared_layers`, which costs the node some reads"""
    durable: bool = False
    """as in PinRequest; the proof alone then gets no answer"""
    ticket: builtins.bytes = b""
    """as in PinRequest"""
    receipt: builtins.bytes = b""
    """restores the hold, if its shard has lost it"""
    caller: Caller | None = None
    """set by nodes"""
    proven_layer: str = ""
    """set by nodes: the hold's layer, by its proof"""


@dataclass(frozen=True, kw_only=True)
class GetHoldResponse:
    hold: Hold | None = None
    """without `holder`; only `id` and `released`, if it is released or unconfirmed"""
    chain: list[Layer] = field(default_factory=list)
    """root first; only `id` and `transfer`, if it is unconfirmed"""
    renewal: Renewal | None = None
    unconfirmed: bool = False
    """the URLs were signed on the proof alone, so the hold may have ended"""
    shared_layers: int = 0
    """How many of the chain's first layers other snapshots use too. Snapshots whose head is one of the last
    two layers do not count, nor do a sandbox's last checkpoints once the one before them is deleted.
    It is a hint for merging, and may be too high or out of date."""
    lost: bool = False
    """It is unconfirmed because its shard has gone back in time and lacks it, and not because that shard is
    down or slow. Pin the chain again before deletion resumes."""
    missing: bool = False
    """The hold is in force, but a layer of its chain is missing or damaged. If an operator accepts that loss, the
    hold ends, and the layers above the missing one are deleted too. Save their data before deletion resumes."""
    recovering: bool = False
    """the shard is still dropping what rests on an accepted loss, so ask again soon"""
    encryption_key: builtins.bytes = b""
    """as in PinResponse; never if it is unconfirmed"""


@dataclass(frozen=True, kw_only=True)
class GetLayerRequest:
    layer: str = ""
    suspect: bool = False
    """The store has denied the caller this layer's bytes, or has given wrong ones. The node then reads the layer
    itself, in the background, and records only what it finds."""
    cited_holds: list[str] = field(default_factory=list)
    """as in PinRequest"""


@dataclass(frozen=True, kw_only=True)
class GetLayerResponse:
    layer: Layer | None = None


@dataclass(frozen=True, kw_only=True)
class GetNameRequest:
    """Returns the snapshot that a name points to. It takes no hold. If a Pin then finds the snapshot
    gone, the name has moved, so ask again."""
    name: str = ""
    cited_holds: list[str] = field(default_factory=list)
    """as in PinRequest"""


@dataclass(frozen=True, kw_only=True)
class GetNameResponse:
    snapshot: str = ""


@dataclass(frozen=True, kw_only=True)
class GetNamespaceRequest:
    """A namespace that was never used has a usage of zero."""
    namespace: str = ""
    fresh: bool = False
    """has every shard report first, and fails if one cannot; only for admins"""
    with_time: bool = False
    """asks for `now_unix_ms`"""


@dataclass(frozen=True, kw_only=True)
class GetNamespaceResponse:
    namespace: Namespace | None = None
    now_unix_ms: int = 0
    """The time by which a rule measures ages. No one machine's clock can move it ahead, and it lags after an outage."""


@dataclass(frozen=True, kw_only=True)
class GetQuotaRequest:
    """Only for admins. A user reads their limits with GetNamespace."""
    scope: QuotaScope | None = None


@dataclass(frozen=True, kw_only=True)
class GetQuotaResponse:
    own: Quota | None = None
    """as it was set"""
    in_force: Quota | None = None
    """with the defaults filled in; an absent limit is no limit"""
    usage: Usage | None = None
    """absent for a default"""


@dataclass(frozen=True, kw_only=True)
class GetSandboxRequest:
    sandbox: str = ""
    """its name or its ID; only its ID finds one that is in the trash"""
    or_gone: bool = False
    """With an ID: answer with just `id` and `deleted` if it is gone for good, or is not yours to read. `not_found` then means
    that this catalog has never had it, as when a salvage has gone back to before its creation."""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class GetSnapshotRequest:
    snapshot: str = ""
    only_if_intact: bool = False
    """Set this before you delete others in its favour. The node reads the chain, and checks its checksums. It refuses
    the request if a layer is lost or damaged or the key does not open, and answers `unavailable` while it cannot tell.
    A checkpoint of a deleted sandbox gets `snapshot_deleted`. It needs the right to delete in the snapshot's namespace."""
    instead_of: list[str] = field(default_factory=list)
    """With `only_if_intact`, up to 1,000 snapshots that you mean to delete in its favour. If it descends from them all,
    the node may read only the end of each object that they all have, since damage there would be theirs too."""
    or_trashed: bool = False
    """also finds it in the trash, and then sets its `deleted`; not with `only_if_intact`"""
    cited_holds: list[str] = field(default_factory=list)
    """as in PinRequest"""


@dataclass(frozen=True, kw_only=True)
class GetSnapshotResponse:
    snapshot: Snapshot | None = None
    chain: list[Layer] = field(default_factory=list)
    """the whole chain, from one consistent view; reading it takes no hold"""
    intact: bool = False
    """`only_if_intact` was set, and the node has made that check"""
    hot: bool = False
    """as in PinResponse"""


@dataclass(frozen=True, kw_only=True)
class GetTopologyRequest:
    """Where to send a call to save a hop. It is only a hint. A reply that took the extra hop has
    the header Tidemark-Leader, with the URL of the node that answered."""
    brief: bool = False
    """Leaves out `nodes` and `leaders`, which are long in a large cluster, and names only the leaders of `shards`."""
    shards: list[int] = field(default_factory=list)
    known_version: str = ""
    """The `version` of an earlier reply. The reply is brief if `nodes` and `leaders` are still the same."""
    list_open_shards: bool = False


@dataclass(frozen=True, kw_only=True)
class GetTopologyResponse:
    repository: str = ""
    nodes: list[str] = field(default_factory=list)
    """URLs"""
    leaders: list[str] = field(default_factory=list)
    """a URL for each shard, in order; empty while unknown"""
    now_unix_ms: int = 0
    """the time on the clock of the node that answered, or on the store's if that is clearly earlier"""
    leader_of: dict[str, str] = field(default_factory=dict)
    """only in a brief reply, and only those that are known"""
    protocol: int = 0
    """the one that the node speaks; 0 if that is the first"""
    issues_tickets: bool = False
    """whether TakeTicket is of any use"""
    open_shards: list[int] = field(default_factory=list)
    """if asked for: those that are known to be well, and to want new layers"""
    version: str = ""
    """identifies `nodes` and `leaders`; empty if the request was brief"""


@dataclass(frozen=True, kw_only=True)
class HeartbeatCredential:
    """The credential with which a holder sends heartbeats. Once nodes refuse it, the holder's silence says nothing about its host."""
    id: str = ""
    root: str = ""
    """of an API key, the root key that signed it"""
    expires_unix_ms: int = 0


@dataclass(frozen=True, kw_only=True)
class HeartbeatRequest:
    """Heartbeats are optional. A holder that has sent one is expected to keep sending them, and becomes
    a suspect if it stops. Only a suspect is ever given to the fence agent."""
    holder: str = ""
    problems: list[str] = field(default_factory=list)
    """the kinds of the present problems of the host's agent, such as "agent_disk_low" """
    agent: bool = False
    """The sender is an agent that takes no ticket. After a salvage, deletion waits until its holder has taken one, or is fenced."""
    roll_call: int = 0
    """ignored"""
    sender: int = 0
    """ignored"""
    sequence: int = 0
    """ignored"""
    beat: int = 0
    """A rising number, which the sender has synced to its state directory. A directory with a lower one is a copy."""
    leaving: bool = False
    """This is the holder's last heartbeat, unless it comes back. It has no holds and no ticket, so its silence is not reported."""
    credential: HeartbeatCredential | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class HeartbeatResponse:
    interval_ms: int = 0
    """when to send the next"""


@dataclass(frozen=True, kw_only=True)
class Hold:
    id: str = ""
    holder: str = ""
    layer: str = ""
    token: str = ""
    released: bool = False
    """a retry that comes after the release says so; it never holds again"""
    terms: Terms | None = None
    """absent unless it comes from a grant"""
    settlement: Settlement | None = None
    """only for a request with a ticket; a retry may find it changed"""


@dataclass(frozen=True, kw_only=True)
class Holder:
    id: str = ""
    host: str = ""
    boot_id: str = ""
    fenced: bool = False
    fence_reason: str = ""
    """the caller's words, or the fence agent's evidence"""
    fenced_unix_ms: int = 0
    watched: bool = False
    """it has sent a heartbeat, and is not fenced"""
    unheard_ms: int = 0
    """since its last heartbeat, or since shard 0 changed its leader"""
    suspect: bool = False
    """it has missed its heartbeats; it keeps its holds and is served as before"""
    suspect_since_unix_ms: int = 0
    not_fenced_because: str = ""
    """the outcome of the fence agent's last attempt"""
    not_yet_heard: bool = False
    """the present leader of shard 0 has had no heartbeat from it, so a small unheard_ms is no sign of life"""
    beat: int = 0
    """the highest that its heartbeats are known to have carried"""
    fenced_by: Actor | None = None
    """absent if the fence agent did it, or the cluster has no credentials"""


@dataclass(frozen=True, kw_only=True)
class HostPeer:
    address: str = ""
    zone: str = ""


@dataclass(frozen=True, kw_only=True)
class ImageSource:
    source: str = ""
    """Like "oci:DIR:TAG", "oci-archive:FILE", "docker-archive:FILE" or "docker://REGISTRY/NAME:TAG". An agent needs absolute paths."""
    platform: str = ""
    """such as "linux/arm64"; by default, that of the machine that imports"""
    username: str = ""
    """These two are for a registry, and are not kept. The default is what `docker login` has stored on that machine."""
    password: str = ""


@dataclass(frozen=True, kw_only=True)
class ImportImageRequest:
    """Publishes a snapshot whose file `disk` is an ext4 file system with an image's files. If they need a
    larger disk, the error is `does_not_fit`, and nothing has been uploaded. An agent runs one import at a time."""
    image: ImageSource | None = None
    size: int = 0
    """the disk's: a multiple of 4 KiB, from 16 MiB to 1 TiB"""
    memory_bytes: int = 0
    """if set, the snapshot also has a file `memory` with so many zeros"""
    base: str = ""
    """An imported snapshot with which to share layers. The default is the one in the grant, or else the best in the
    namespace, if the agent may list that. A base that does not fit the image is ignored."""
    namespace: str = ""
    labels: dict[str, str] = field(default_factory=dict)
    ttl_ms: int = 0
    """the snapshot expires after this long, unless it has a name; 0 is never"""
    grant: str = ""
    """Where hosts need grants: one with the namespace, and with the base if there is one. Later imports find this
    snapshot only if the grant's host labels have `tidemark.image.root` and `tidemark.image.stages`."""
    token: str = ""
    """Any string of up to 128 bytes that is new for each call. For a day, a repeat gets the snapshot that it has made. If it
    has made none, a repeat begins again, and may need a new grant. Without a token, each call makes a snapshot."""
    started_unix_ms: int = 0
    """as in OpenVolumeRequest"""


@dataclass(frozen=True, kw_only=True)
class ImportImageResponse:
    snapshot: Snapshot | None = None


@dataclass(frozen=True, kw_only=True)
class InspectImageRequest:
    """Reads an image's description, and none of its layers."""
    image: ImageSource | None = None
    size: int = 0
    """as in ImportImageRequest"""


@dataclass(frozen=True, kw_only=True)
class InspectImageResponse:
    id: str = ""
    """the digest of its configuration"""
    stages: list[str] = field(default_factory=list)
    """A name for its disk after each of its layers. An import's label `tidemark.image.root` has the first, and `tidemark.image.stages`
    has those that it has stored, between dots. The best base is the newest snapshot that has stored the latest of these."""
    config: str = ""
    """its JSON, with its entry point and its environment"""


@dataclass(frozen=True, kw_only=True)
class Layer:
    id: str = ""
    parent: str = ""
    """empty for a root"""
    spec: LayerSpec | None = None
    state: LayerState = "LAYER_STATE_UNSPECIFIED"
    key: str = ""
    """the object's key in the bucket; later parts have it with ".001", ".002" and so on, unless they are spread"""
    transfer: Transfer | None = None
    """only when the request set `presign`"""


@dataclass(frozen=True, kw_only=True)
class LayerReaders:
    peers: list[int] = field(default_factory=list)
    """up to 256 places in the reply's `peers`, the earliest reader first"""


@dataclass(frozen=True, kw_only=True)
class LayerSpec:
    """What a layer is, fixed before its bytes are uploaded."""
    kind: str = ""
    """"memory", "disk", or another name of the caller's. That of an encrypted layer ends with ";key="
    and a check of its key; see docs/how-to/encryption.md."""
    size: int = 0
    """of the stored bytes"""
    sha256: str = ""
    """the hash of the stored bytes, in hex; with parts, the hash of their concatenated SHA-256s"""
    part_size: int = 0
    """Set for a layer in parts, each an object of its own, which a layer above 5 GiB needs. It is a
    power of two from 64 KiB to 4 GiB, and all parts but the last have this size. A layer has
    at most 32 parts, or 512 of 4 GiB."""
    part_sha256: list[str] = field(default_factory=list)
    """in hex, one for each part; in requests only"""
    spread: bool = False
    """The parts take turns among eight key prefixes, so that more hosts can read them at once. A repository
    with 1, 2 or 4 buckets grants that to a layer in parts, and the reply says whether it has."""


@dataclass(frozen=True, kw_only=True)
class Leftover:
    what: str = ""
    """a sandbox's name, an ID, or a snapshot's name"""
    why: str = ""
    """"running": the sandbox has a writer. "changed": it was opened, named or undeleted meanwhile.
    "named": the snapshot has a name of another namespace. "name": the name's snapshot is still there.
    "undeleted": it has come back from the trash, so only a deletion that states its count can take it."""
    undeletions: int = 0
    """with "undeleted": that count"""


@dataclass(frozen=True, kw_only=True)
class ListApiKeysRequest:
    page_token: str = ""


@dataclass(frozen=True, kw_only=True)
class ListApiKeysResponse:
    keys: list[ApiKey] = field(default_factory=list)
    next_page_token: str = ""


@dataclass(frozen=True, kw_only=True)
class ListCheckpointsRequest:
    """Lists the checkpoints that are not deleted, oldest first."""
    sandbox: str = ""
    """its ID"""
    page_size: int = 0
    page_token: str = ""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class ListDenialsRequest:
    """The calls that this node has denied, oldest first. Ask every node for the whole record. A reply
    may be incomplete. Ask again, starting just after the time of its last entry, until a reply is
    empty."""
    since_unix_ms: int = 0


@dataclass(frozen=True, kw_only=True)
class ListDenialsResponse:
    denials: list[Denial] = field(default_factory=list)


@dataclass(frozen=True, kw_only=True)
class ListEventsRequest:
    """Reads a namespace's events, which are kept for `log.keep`. Those of one snapshot, sandbox or host come in order.
    A request with no cursor returns only a cursor. It fails with `cursor_expired` if events after the cursor may be gone."""
    namespace: str = ""
    cursor: str = ""
    """from an earlier reply for this namespace"""
    from_now: bool = False
    """with no cursor: begin at the present, and not at the oldest event that is kept"""
    page_size: int = 0


@dataclass(frozen=True, kw_only=True)
class ListEventsResponse:
    events: list[Event] = field(default_factory=list)
    cursor: str = ""
    """it follows these events; keep it even if there are none"""
    more: bool = False
    """ask again at once; otherwise you have all that was acknowledged before this call"""


@dataclass(frozen=True, kw_only=True)
class ListHoldersRequest:
    """Lists holders. A rebooted host uses this to find the holders of its earlier boots."""
    host: str = ""
    """if it ends in a slash, all hosts that start with it, such as "web-17/cli" """
    page_size: int = 0
    page_token: str = ""


@dataclass(frozen=True, kw_only=True)
class ListHoldersResponse:
    holders: list[Holder] = field(default_factory=list)
    next_page_token: str = ""


@dataclass(frozen=True, kw_only=True)
class ListHoldsRequest:
    holder: str = ""
    page_size: int = 0
    page_token: str = ""


@dataclass(frozen=True, kw_only=True)
class ListHoldsResponse:
    holds: list[Hold] = field(default_factory=list)
    next_page_token: str = ""
    shards_in_doubt: list[int] = field(default_factory=list)
    """These shards have stopped uncleanly, and not every holder with a ticket has restored its holds yet. If any page names one,
    the listing may lack such a holder's latest holds there, or show some that it has released. `tidemark status` names those holders."""


@dataclass(frozen=True, kw_only=True)
class ListNamesRequest:
    prefix: str = ""
    snapshot: str = ""
    """only the names of this one"""
    page_size: int = 0
    page_token: str = ""


@dataclass(frozen=True, kw_only=True)
class ListNamesResponse:
    names: list[Name] = field(default_factory=list)
    next_page_token: str = ""
    has_hidden: bool = False
    """This page leaves out a name of `snapshot` that you may not see. It is set only if you may delete that snapshot, whose deletion would be refused."""


@dataclass(frozen=True, kw_only=True)
class ListNamespacesRequest:
    """Lists namespaces in the order of their names. A user is shown only their own."""
    prefix: str = ""
    page_size: int = 0
    page_token: str = ""
    namespaces: list[str] = field(default_factory=list)
    """only these, and even if they use nothing"""
    with_snapshots: bool = False
    """Lists only the names of those that have snapshots, and is not behind as usage is. They come shard by
    shard, so a name may come more than once. It has no effect together with `namespaces`."""
    trashed: bool = False
    """with `with_snapshots`: lists those that have snapshots in the trash instead"""


@dataclass(frozen=True, kw_only=True)
class ListNamespacesResponse:
    namespaces: list[Namespace] = field(default_factory=list)
    next_page_token: str = ""


@dataclass(frozen=True, kw_only=True)
class ListRevokedRequest:
    """Lists the credentials that this node refuses at present."""


@dataclass(frozen=True, kw_only=True)
class ListRevokedResponse:
    credentials: list[str] = field(default_factory=list)
    now_unix_ms: int = 0
    """the time by the store's clock, as far as this node knows it"""
    unconfirmed: bool = False
    """The node has only its own disk's word for the list, because since it started it has reached
    neither the store nor enough other nodes."""


@dataclass(frozen=True, kw_only=True)
class ListSandboxesRequest:
    namespace: str = ""
    deleted: bool = False
    """lists those in the trash instead"""
    page_size: int = 0
    page_token: str = ""
    host: str = ""
    """Lists only those that this host has open, or had open when it was fenced and nobody has opened since. The latter have no `writer`.
    With no `namespace`, it covers all that the caller may read. It reads every sandbox, so go on even after an empty page."""
    labels: dict[str, str] = field(default_factory=dict)
    """With either of these, go on even after an empty page too.
    only those that have all of these"""
    parent: str = ""
    """only the forks of the sandbox with this ID"""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class ListSandboxesResponse:
    sandboxes: list[Sandbox] = field(default_factory=list)
    next_page_token: str = ""


@dataclass(frozen=True, kw_only=True)
class ListSnapshotsRequest:
    namespace: str = ""
    page_size: int = 0
    page_token: str = ""
    labels: dict[str, str] = field(default_factory=dict)
    """only snapshots that have all of these"""
    sizes: bool = False
    """it costs a few more reads for each"""
    trashed: bool = False
    """lists the namespace's trash instead"""
    with_missing: bool = False
    """also list the snapshots that are `missing`"""
    only_if_intact: bool = False
    """Set this if you delete all but the newest snapshots. The listing waits while a shard is
    dropping lost layers or cannot read a layer, and is refused while one has an alarm for a layer, since it could then show
    snapshots that cannot be restored."""
    knows_writers: bool = False
    """Says that the caller needs to know which writers are open, which is not recorded. Together with `with_missing`, or with
    both `only_if_intact` and `sizes`, it is refused, since such a caller would delete the checkpoints of running volumes."""
    find_pushes: bool = False
    """asks for `finished_push`, which may cost a few more reads for each"""


@dataclass(frozen=True, kw_only=True)
class ListSnapshotsResponse:
    snapshots: list[Snapshot] = field(default_factory=list)
    next_page_token: str = ""
    left_out: int = 0
    """only between nodes: how many checkpoints the page would otherwise have had"""
    last_left_out: str = ""
    """the ID of the last of those"""


@dataclass(frozen=True, kw_only=True)
class ListVolumesRequest:
    started_unix_ms: int = 0
    """If set, volumes that were made after this time of the host's clock are left out. A call that looks
    an ID up sends its own start, so that a repeat of the lookup finds no later volume of the same name.
    Such a lookup does not wait for the stores in shared mappings, so `dirty_bytes` may lack them."""
    name: str = ""
    """if set, other volumes are left out, unless the agent is of an earlier release"""


@dataclass(frozen=True, kw_only=True)
class ListVolumesResponse:
    volumes: list[Volume] = field(default_factory=list)


@dataclass(frozen=True, kw_only=True)
class Mark:
    """One step of one writer. A push is a writer of one step."""
    writer: str = ""
    step: int = 0


@dataclass(frozen=True, kw_only=True)
class Name:
    """A name, such as "python:latest" or "team/app:1.2", always points to a snapshot that is not
    deleted. Names belong to the whole repository, not to a namespace."""
    name: str = ""
    snapshot: str = ""


@dataclass(frozen=True, kw_only=True)
class Namespace:
    name: str = ""
    usage: Usage | None = None
    quota: Quota | None = None
    """the limits in force, with the defaults filled in; an absent one is no limit"""
    retention: RetentionRule | None = None
    """absent if it has none"""
    least_trash_ms: int = 0
    """see SetTrash"""


@dataclass(frozen=True, kw_only=True)
class NewSandbox:
    """These are as in CreateSandboxRequest. A grant for the request names all three."""
    name: str = ""
    source: str = ""
    """required"""
    ttl_ms: int = 0


@dataclass(frozen=True, kw_only=True)
class NoVm:
    """Leaves the saved VM out, so that the snapshot is one to boot from. Its memory file is all zeros,
    and none of its layers has the earlier bytes."""


@dataclass(frozen=True, kw_only=True)
class OpenVolumeRequest:
    """Makes a snapshot's files appear under the name. Their bytes are fetched as they are read. If a
    request with the same token and fields has already opened the name, the reply is that volume as it
    is now. If a different request has, the error is `already_exists`. For a day after the volume is closed, a repeat gets `token_expired`."""
    name: str = ""
    snapshot: str = ""
    """an ID or a name"""
    memory: str | None = None
    """The file that a VM will map as its memory. It is read-only, and `NAME.diff` beside it takes
    the changes. By default it is the file called "memory", if there is one. With "", every file
    is plainly writable."""
    vmm: str = ""
    """A snapshot of a VM is refused with `does_not_fit` if this host's CPU lacks something that the
    VM had. If the VMM is given here, as in "firecracker/1.15.0", its release must match too."""
    force: bool = False
    """open it even if it does not fit"""
    grant: str = ""
    """Where hosts need grants, give one of these two; see docs/how-to/grants.md.
    it names the snapshot, so `snapshot` may be left out"""
    fork_of: str = ""
    """An open volume, whose terms this one inherits. The snapshot must be in its chain, and is by default its latest."""
    fork_of_id: int = 0
    """if set, a later volume with the name `fork_of` is not forked"""
    token: str = ""
    """Any string that is new for each call, and the same in its repeats. The SDKs and the command line
    always send one. Without it, a repeat looks like a new call, and is refused once the agent has answered."""
    started_unix_ms: int = 0
    """When the call was first tried, by this host's clock. The volume's checkpoints displace nothing that others have saved
    since. The SDKs and the command line always send it. The default is when the agent reads the request. A repeat may have another."""
    sandbox: str = ""
    """A sandbox's name or ID, in place of a snapshot. The volume starts from its head and becomes its writer; see sandbox.proto.
    The request needs a token. This field and the next may be left out if the grant has them."""
    take_over: int = 0
    """the generation of the sandbox's present writer, to depose it"""
    source: str = ""
    """A snapshot or a sandbox, by its ID or its name. `sandbox` is then a name, and is first created from this, as by
    CreateSandbox. That takes half as long as the two calls. This field and the next may be left out if the grant has them."""
    ttl_ms: int = 0
    """only with `source`; as in CreateSandboxRequest"""
    durable: bool = False
    """Every answered open is promised. With this, a repeat of the call fails if the place has ended since, which takes one
    more call to the nodes. After `unavailable`, the volume may be open, so repeat the call or close it."""


@dataclass(frozen=True, kw_only=True)
class OpenVolumeResponse:
    volume: Volume | None = None


@dataclass(frozen=True, kw_only=True)
class OpenedSandbox:
    """A sandbox as its writer opened it. A retry gets the same numbers, even after a takeover."""
    id: str = ""
    name: str = ""
    generation: int = 0
    sequence: int = 0
    head: str = ""
    """as in Sandbox"""
    provisional: bool = False
    """Ask ConfirmSandbox before you rely on the place. Only a repeat whose place has ended says this, or the answer to `early_hold`."""
    receipt: builtins.bytes = b""
    """always empty"""
    settlement: Settlement | None = None
    """of the place; only with a ticket"""
    deposed: bool = False
    """only from an agent: it has learnt that the volume is no longer the writer"""
    anchors: int = 0
    """only for `new_sandbox`; as in SandboxResponse"""


@dataclass(frozen=True, kw_only=True)
class PackedChain:
    """A chain of sealed layers in a quarter of the bytes, root first. The Go SDK unpacks it."""
    repository: str = ""
    shards: list[int] = field(default_factory=list)
    serials: list[int] = field(default_factory=list)
    """each as its difference from the one before"""
    kind_names: list[str] = field(default_factory=list)
    kinds: list[int] = field(default_factory=list)
    """indexes into kind_names"""
    sizes: list[int] = field(default_factory=list)
    sha256s: builtins.bytes = b""
    """32 bytes each"""
    part_sizes: list[int] = field(default_factory=list)
    """empty if no layer is in parts"""
    spread: list[bool] = field(default_factory=list)
    """likewise"""


@dataclass(frozen=True, kw_only=True)
class PackedURLs:
    """The URLs of a chain in a tenth of the bytes, root first, and one for each part of a layer.
    An object's URL is a prefix, its key, a query, and its signature in hex. The Go SDK unpacks them."""
    prefixes: list[str] = field(default_factory=list)
    queries: list[str] = field(default_factory=list)
    """one for each prefix"""
    places: list[int] = field(default_factory=list)
    """for each object, the index of its prefix and query"""
    signatures: builtins.bytes = b""
    """32 bytes each"""


@dataclass(frozen=True, kw_only=True)
class PinRequest:
    """Pin is a low-level call. Its caller must release the hold, and replace it if a salvage loses it, as "After a
    recovery" in docs/how-to/api.md says. To read a snapshot, open a volume or use the Go SDK's Hold, which do both."""
    token: str = ""
    holder: str = ""
    snapshot: str | None = None
    layer: str | None = None
    sandbox: str | None = None
    """The ID of a sandbox. The holder becomes its writer, and the hold is on its head. See sandbox.proto."""
    new_sandbox: NewSandbox | None = None
    """As CreateSandbox and then `sandbox`, with one write to the bucket for both. If the open is refused, the sandbox may exist."""
    take_over: int = 0
    """the generation of the sandbox's present writer, to depose it"""
    early_hold: bool = False
    """For an open with a ticket. Its hold is then granted as early as a pin's, and `opened` is provisional until ConfirmSandbox
    succeeds. If that fails, or `opened` is missing, repeat the open without this. Release the first hold unless you get it again."""
    sandbox_name: str = ""
    """if set, the sandbox is not found unless it has this name"""
    receipt: builtins.bytes = b""
    """in the repeat of an open, that of its first reply; it restores the open if the shard has lost it"""
    presign: bool = False
    """asks for URLs and a renewal too; a retry with the same token may change it"""
    pack_urls: bool = False
    """lets the node send packed_urls in place of each layer's transfer; a retry may change it"""
    packed: bool = False
    """lets the node send packed_chain in place of chain, unless it sends transfers; a retry may
    change it"""
    grant: str = ""
    """A host needs a grant, or cites holds; see docs/how-to/grants.md. A retry with the same token
    may leave out both. A grant names this request's token and snapshot."""
    cited_holds: list[str] = field(default_factory=list)
    """Up to three live holds of the caller's, which together have the layers that the request names.
    A new hold inherits the terms of the first. A user cites holds too, except to pin a snapshot."""
    caller: Caller | None = None
    """set by nodes"""
    lost_hold: str = ""
    """A hold of the caller's that GetHold has called lost, and its proof. Until deletion resumes, they allow a pin
    of that hold's layer where the cited holds do not. A hold that a host gets in that way is only for reading."""
    lost_proof: builtins.bytes = b""
    cited_sandbox: str = ""
    """The ID of a sandbox whose `base_layer` is `layer`. Whoever may read that sandbox then needs no cited hold
    and no key. The pin opens nothing. It is not compared when the token is retried."""
    encryption_key: builtins.bytes = b""
    """The key of an encrypted `layer`. It may be left out if a snapshot or a hold has that very layer
    as its head. It is not compared when the token is retried."""
    durable: bool = False
    """Answers only once the bucket has the hold, so that it outlasts the loss of every catalog disk. A retry may change it.
    A request with no ticket waits anyway."""
    ticket: builtins.bytes = b""
    """from TakeTicket; a retry may change it"""
    unwanted: bool = False
    """Says that the sender has given the request up, and repeats it only to release its hold.
    The answer may then be early without a ticket, so do not use that hold."""
    checks_receipts: bool = False
    """After a crash, a pin with a ticket and a token from before gets `unavailable` until its receipt is presented, or the
    ticket has answered the roll call. The Go SDK skips that wait with this, since it compares each answer with its receipts."""


@dataclass(frozen=True, kw_only=True)
class PinResponse:
    hold: Hold | None = None
    opened: OpenedSandbox | None = None
    """only if the request named a sandbox"""
    marks: list[Mark] = field(default_factory=list)
    """those of the pinned snapshot, with its own first; see PublishRequest"""
    chain: list[Layer] = field(default_factory=list)
    """root first; empty if the hold is released"""
    renewal: Renewal | None = None
    """only with URLs"""
    packed_urls: PackedURLs | None = None
    packed_chain: PackedChain | None = None
    encryption_key: builtins.bytes = b""
    """the key of the last layer, if that is encrypted; it decrypts the whole chain"""
    popular: bool = False
    """Many build on the held layer, so its children are best spread over the shards. See AddLayersRequest."""
    hot: bool = False
    """The snapshot is pinned so often that its shard is busy. For the next minute, let the tokens of its pins name other shards."""
    published_unix_ms: int = 0
    """only between shards: the date of the latest snapshot of the chain"""


@dataclass(frozen=True, kw_only=True)
class PlanDeletionRequest:
    """Says what deleting some snapshots, or all that a namespace has, would free once they have left the trash. It changes nothing.
    A layer does not count if any other snapshot, sandbox, upload or hold needs it now."""
    namespace: str = ""
    snapshots: list[str] = field(default_factory=list)
    """up to 10,000 IDs; any that is gone, or is of another namespace, is ignored"""
    everything: bool = False
    """in place of `snapshots`: all snapshots and sandboxes, also those that run or are in the trash"""


@dataclass(frozen=True, kw_only=True)
class PlanDeletionResponse:
    freed_bytes: int = 0
    """whichever namespace pays for them"""
    freed_layers: int = 0
    snapshots: int = 0
    """how many it has found"""
    sandboxes: int = 0
    incomplete: bool = False
    """a shard has more than a million, so more may be freed"""


@dataclass(frozen=True, kw_only=True)
class PlanRetentionRequest:
    """A dry run. It says what a rule and the snapshots' own expiries would delete now, and changes nothing."""
    namespace: str = ""
    rule: RetentionRule | None = None
    """absent means the namespace's present rule, if it has one"""


@dataclass(frozen=True, kw_only=True)
class PlanRetentionResponse:
    examined: int = 0
    """snapshots of the namespace"""
    by_rule: int = 0
    """how many the rule would delete"""
    by_expiry: int = 0
    """how many have expired, and would be deleted"""
    named: int = 0
    """how many more are spared only because they have a name"""
    snapshots: list[Snapshot] = field(default_factory=list)
    """the newest of those that would be deleted, newest first: up to 1,000, or about 1 MiB"""
    incomplete: bool = False
    """it ran out of time or memory, so more may be deleted than it says"""
    abandoned: int = 0
    """how many the rule keeps on abandoned branches"""
    abandoned_snapshots: list[Snapshot] = field(default_factory=list)
    """the newest of those, with the same order and limits"""


@dataclass(frozen=True, kw_only=True)
class PrepareQemuRequest:
    """Says how to start QEMU on a volume, and lets checkpoints of the volume find that QEMU.
    `tidemark volume qemu` calls this. It refuses to resume a VM that another release of QEMU has
    saved, or whose volume has changed since it was opened."""
    name: str = ""
    id: int = 0
    """as in CheckpointVolumeRequest"""
    version: str = ""
    """QEMU's, such as "7.2.22" """
    force: bool = False
    """resume it even if another release has saved it"""


@dataclass(frozen=True, kw_only=True)
class PrepareQemuResponse:
    memory: str = ""
    """the path of the file to map, with share=off; it can be opened only for reading"""
    memory_bytes: int = 0
    socket: str = ""
    """the path at which QEMU is to serve QMP"""
    state: str = ""
    """the path of the stream for -incoming, or empty if the VM is to boot"""
    has_generation_id: bool = False
    """the saved VM has the device vmgenid, through which its guest learns to reseed its randomness"""


@dataclass(frozen=True, kw_only=True)
class Problem:
    """Something that an operator should know about. docs/how-to/monitoring.md lists the kinds."""
    kind: str = ""
    what: str = ""
    advice: str = ""


@dataclass(frozen=True, kw_only=True)
class Progress:
    """How far one shard has shipped its log. The numbers of different groups cannot be compared."""
    shard: int = 0
    group: int = 0
    """It rises whenever the shard starts with no majority of its replicas running. Journal each new one,
    and then treat a reply that awaits a lower one as no reply."""
    shipped_below: int = 0
    awaits: int = 0
    """0 if the bucket has all that this reply needs of the shard. Otherwise it has that
    once any reply of the same shard and group has a `shipped_below` above this."""


@dataclass(frozen=True, kw_only=True)
class PruneRequest:
    """Runs a rule once, and deletes up to 10,000 of the snapshots that it makes due, oldest first. It may be repeated.
    Unlike a namespace's rule, it also selects snapshots that have an expiry, but never in favour of one that expires sooner.
    Go on while there is a `next_page_token`, even after an empty page. Later pages may leave out what has become due since the first.
    With `keep_last` it is refused while layers are missing or damaged."""
    namespace: str = ""
    rule: RetentionRule | None = None
    keep_none: bool = False
    """allows a rule with neither `older_than_ms` nor `keep_last`, which selects all that have its labels"""
    dry_run: bool = False
    only: list[str] = field(default_factory=list)
    """if there are any, deletes no snapshots but these, such as one page of a dry run"""
    now_unix_ms: int = 0
    """if set, ages count up to this time at the latest"""
    page_token: str = ""
    skip_trash: bool = False
    """otherwise each deletion can be undone for 30 minutes"""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class PruneResponse:
    snapshots: list[Pruned] = field(default_factory=list)
    """those that were due, and those of `only` that were still there"""
    next_page_token: str = ""
    examined: int = 0
    """how many have the rule's labels; with `only`, this and `abandoned` may count just those that matter to it"""
    abandoned: int = 0
    """how many are kept on abandoned branches"""
    now_unix_ms: int = 0
    """the time up to which ages counted; see GetNamespaceResponse"""
    incomplete: bool = False
    """It could not judge them all in 40 s or, without `only`, in its memory, so more may be due.
    A deletion with `only` lists those as `spared` instead."""


@dataclass(frozen=True, kw_only=True)
class Pruned:
    snapshot: Snapshot | None = None
    """with its size in a dry run"""
    outcome: str = ""
    """"deleted"; "due" in a dry run; "named" if only a name keeps it; or "spared" if it or a successor has changed meanwhile.
    The SDKs add "gone", if somebody else has deleted it, or a try whose reply was lost."""
    in_favour_of: list[str] = field(default_factory=list)
    """if it is named and in `only`: its successors, just checked, for DeleteSnapshotRequest"""


@dataclass(frozen=True, kw_only=True)
class PublishRequest:
    token: str = ""
    holder: str = ""
    head: str = ""
    namespace: str = ""
    labels: dict[str, str] = field(default_factory=dict)
    follows: str = ""
    """A new snapshot is always dated after the snapshots of its ancestors. This field names one more
    snapshot, or a layer with snapshots, that it must be dated after. Those may already be deleted.
    Set it when a checkpoint does not descend from the one before, as after a merge."""
    copy_of: str = ""
    """The ID of a snapshot that has the same content, namespace and labels. The new one keeps
    its age. If it has been deleted, the request is refused with snapshot_deleted."""
    created_unix_ms: int = 0
    """For a snapshot from another repository: the earlier time at which it was published there. It is dated then, so it displaces
    nothing newer, and rules count its age from then. It is still dated after its ancestors. Not for a copy or a checkpoint."""
    ttl_ms: int = 0
    """the snapshot expires after this long; 0 is never. A copy keeps the expiry of its original."""
    began_unix_ms: int = 0
    """When the snapshot's writer began; see `began_confirmed` for the clock. A writer is one push, or a volume from its
    opening to its closing. Take the time before you choose the parent or read any data. A push displaces
    the pushes that were published before then.
    The default is the time since which the holder has held `head`, its parent or the layer in `follows`, or what it made
    those from. A push with no beginning is finished only once its holder no longer holds `head`.
    This and the next six are not compared when the token is retried, and a copy has those of its original."""
    writer: str = ""
    """a name for a writer that publishes more than once; it must be unique among the holder's"""
    step: int = 0
    """it rises with each snapshot of that writer"""
    first_holder: str = ""
    """The holder under which the writer first published, if its host has registered again since. It then stays the same writer."""
    began_confirmed: bool = False
    """Says that the writer first called GetTopology, and that `began_unix_ms` is the earlier of its own time and `now_unix_ms` of the reply.
    Otherwise that time is by the clock that made the token, and is only as right as that clock was."""
    marks: list[Mark] = field(default_factory=list)
    """The marks in the reply to the pin with which the writer began. The snapshot displaces those from which it descends.
    If there are none, the node takes those of the snapshot that it follows, or else of the last snapshot on its chain,
    unless the request has a beginning and no writer."""
    fork: bool = False
    """the writer begins a line of its own, and displaces none of the snapshots from which it descends"""
    checkpoint: SandboxCheckpoint | None = None
    """makes the snapshot the head of a sandbox, in the same decision"""
    uploaded: bool = False
    """as in SealRequest; a retry with the same token may change it"""
    cited_holds: list[str] = field(default_factory=list)
    """As in PinRequest. Under a grant, `namespace` and `labels` may be left out, and are those of the terms."""
    caller: Caller | None = None
    """set by nodes"""
    encryption_key: builtins.bytes = b""
    """of `head`, as in PinRequest; the snapshot keeps it"""


@dataclass(frozen=True, kw_only=True)
class PublishResponse:
    snapshot: Snapshot | None = None
    opened: OpenedSandbox | None = None
    """only if its checkpoint has set `stay_open`"""


@dataclass(frozen=True, kw_only=True)
class Qemu:
    """A running QEMU that maps the volume's memory file with share=off."""
    socket: str = ""
    """the absolute path of a QMP socket that no other program keeps open"""


@dataclass(frozen=True, kw_only=True)
class Quota:
    """Limits on usage. A limit that is absent is inherited from the default, and -1 means no limit.
    A request that would pass one is refused with `quota_exceeded`. No quota refuses a pin, a release,
    a seal or a deletion. Usage can pass a limit by at most a tenth; names and holders never pass it.
    Layers with `merge` have twice the limit on bytes."""
    bytes: int | None = None
    """limits stored_bytes and open_upload_bytes together"""
    snapshots: int | None = None
    """only for a namespace"""
    names: int | None = None
    """only for a namespace"""
    open_uploads: int | None = None
    holders: int | None = None
    """only for a host"""


@dataclass(frozen=True, kw_only=True)
class QuotaScope:
    """Whom a quota is for. Set exactly one field."""
    namespace: str | None = None
    host: str | None = None
    """a machine, such as "web-17", together with its parts, such as "web-17/cli" """
    namespace_default: bool | None = None
    """for each namespace that has no such limit of its own"""
    host_default: bool | None = None
    """the default for each host that has no such limit of its own"""


@dataclass(frozen=True, kw_only=True)
class RegisterHostRequest:
    """A holder is one boot of one host. The same host and boot_id give the same holder, so an agent
    that restarts keeps its holds. A new boot_id gives a new holder and fences nobody."""
    host: str = ""
    boot_id: str = ""
    leave_room: bool = False
    """A new holder is refused with `quota_exceeded` once its machine has used half of its quota of holders."""
    command: CommandState = "COMMAND_STATE_UNSPECIFIED"
    """The command line sends this in place of heartbeats, which would have a killed command's machine powered off."""


@dataclass(frozen=True, kw_only=True)
class RegisterHostResponse:
    holder: str = ""
    fenced: bool = False
    """the holder is refused for good, so register with another `boot_id`"""
    interval_ms: int = 0
    """when to repeat COMMAND_STATE_RUNNING"""


@dataclass(frozen=True, kw_only=True)
class ReleaseRequest:
    """Idempotent: releasing a released or forgotten hold succeeds."""
    hold: str = ""
    by_operator: bool = False
    """nodes set this for an admin, whatever the caller says; see `for_another`"""
    durable: bool = False
    """as in PinRequest"""
    for_another: bool = False
    """Set this if the hold is not your own. The request is then checked as FenceHost is, and so needs shard 0."""
    for_another_token: str = ""
    """with `for_another`: as `token` in FenceHostRequest"""
    ticket: builtins.bytes = b""
    """as in PinRequest"""
    receipt: builtins.bytes = b""
    """of the hold, unless it is settled; if the hold was lost, this ends whatever its token has made since"""


@dataclass(frozen=True, kw_only=True)
class ReleaseResponse:
    settlement: Settlement | None = None
    """only with a ticket; repeat the release until it is settled"""


@dataclass(frozen=True, kw_only=True)
class Renewal:
    """When and how to get the next URLs for a hold, with GetHold."""
    after_ms: int = 0
    """when to renew, which is long before these URLs expire"""
    proof: builtins.bytes = b""
    """signed evidence of the hold; keep it as secret as the URLs"""


@dataclass(frozen=True, kw_only=True)
class RetentionRule:
    """Which snapshots of a namespace the cluster deletes by itself. A snapshot goes only if it is
    older than `older_than_ms` and also not among the newest `keep_last`. Set at least one of the two.
    A rule spares named snapshots, and ignores those that have an expiry of their own."""
    labels: dict[str, str] = field(default_factory=dict)
    """only snapshots that have all of these"""
    older_than_ms: int = 0
    keep_last: int = 0
    """A snapshot stays until this many displace it. Those are its descendants and, if it is a push, later pushes.
    A sandbox's checkpoint is displaced only by that sandbox's later ones.
    Snapshots of the same age, such as one and its squashed copy, count as one."""
    per_label: str = ""
    """The name of a label, such as "sandbox". Then `keep_last` counts for each of its values,
    and snapshots without that label are left alone."""
    across_labels: bool = False
    """If a rule has neither `labels` nor `per_label`, another writer's snapshot displaces only those
    that have exactly its labels. This lifts that limit."""
    abandoned_after_ms: int = 0
    """Deletes an abandoned branch once its last snapshot is this old. A branch is abandoned if a snapshot that counts
    against it is dated later, and does not displace it. That may be a stale host's, so the default of 0 keeps such branches."""


@dataclass(frozen=True, kw_only=True)
class ReturnTicketRequest:
    """Ends an enrolment. Settle or release every grant first, and repeat this until it succeeds."""
    holder: str = ""
    enrolment: str = ""
    """the token of TakeTicket, whether or not that was answered"""


@dataclass(frozen=True, kw_only=True)
class ReturnTicketResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class RevokeRequest:
    """Revokes a credential for ever. Repeating the call is harmless. After the reply this node refuses
    the credential, and every other node does within six seconds. If most of the nodes cannot be told,
    the error is `unavailable`, although the revocation is stored and takes effect wherever the bucket is in reach.
    It fences nobody, and releases no hold."""
    credential: str = ""
    """The ID of a certificate, such as "host-9f2c41d07be35a6c88d1", or of an API key, such as
    "key-5d0c9a7e41b2f3860c17". For a grant it is "grant-" and the grant's token."""
    stored: bool = False
    """set by a node that has put the revocation into the bucket, and tells the others"""


@dataclass(frozen=True, kw_only=True)
class RevokeResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class RollBackSandboxRequest:
    """Publishes an earlier checkpoint's layers again, under the next sequence. It deposes the writer, if there is one."""
    token: str = ""
    sandbox: str = ""
    """its ID"""
    expected_generation: int = 0
    expected_sequence: int = 0
    to_sequence: int = 0
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class RollBackVolumeRequest:
    """Takes a volume back to an earlier state, and drops what was written since its last capture or checkpoint. It kills the
    volume's VMM if the agent has started or attached that, and is refused with `volume_in_use` while any other uses the volume.
    
    The volume keeps its name, its sandbox, its terms and its schedule, and gets a new ID. Start its VM as after an open.
    Its waiting captures still become durable. The rollback follows them as one more capture, and only then moves a sandbox's head.
    The call waits for the catalog only if the host no longer holds the target. Under a grant, a sandbox needs `may_roll_back`
    until the rollback is durable."""
    name: str = ""
    id: int = 0
    """as in CheckpointVolumeRequest"""
    token: str = ""
    """as in CaptureVolumeRequest"""
    capture: str | None = None
    """the token of one of its captures, which need not be durable"""
    snapshot: str | None = None
    """the ID of one of its checkpoints, or of its sandbox's"""
    start: bool | None = None
    """the point at which it was forked or opened"""
    labels: dict[str, str] = field(default_factory=dict)
    """For the rollback's checkpoint. A volume that writes no sandbox has those of its last checkpoint by default."""
    grant: str = ""
    """where hosts need grants and this one no longer holds the target: one that names that snapshot"""


@dataclass(frozen=True, kw_only=True)
class RollBackVolumeResponse:
    volume: Volume | None = None
    capture: CaptureVolumeResponse | None = None
    """For AwaitCapture. It is absent if the volume has gone back to its start before any checkpoint, and so has nothing to save."""


@dataclass(frozen=True, kw_only=True)
class Sandbox:
    id: str = ""
    name: str = ""
    """its namespace, a slash, and a name of its own, as in "acme/box" """
    namespace: str = ""
    generation: int = 0
    """It rises with every open, push, rollback and deletion, by any amount. It never repeats."""
    sequence: int = 0
    """the number of its last checkpoint, or 0 if it has had none"""
    head: str = ""
    """The snapshot that an open starts from. Until the first checkpoint, it is the one from which the sandbox
    was created. That snapshot may be deleted, since the sandbox keeps its layers."""
    base_layer: str = ""
    """until the first checkpoint: the top layer of `head`, for a pin with `cited_sandbox`"""
    writer: str = ""
    """the holder that has it open; empty if there is none, or that one is fenced"""
    writer_host: str = ""
    created_unix_ms: int = 0
    expires_unix_ms: int = 0
    """it is deleted after this time, once it has no writer; 0 is never"""
    expiry_version: int = 0
    """how often the expiry has been set since the creation"""
    deleted: bool = False
    trashed_until_unix_ms: int = 0
    """if it is in the trash: the time until which its deletion can be undone"""
    deleted_unix_ms: int = 0
    """if it is in the trash: when it was deleted"""
    undeletions: int = 0
    """how often it, or one of its checkpoints, has come back from the trash"""
    labels: dict[str, str] = field(default_factory=dict)
    """as it was created with"""
    parent: str = ""
    """the ID of the sandbox from which it was forked, which may be gone; empty if it was made from a snapshot"""
    own_bytes: int = 0
    """The stored size of the layers that its head has beyond those of its source."""


@dataclass(frozen=True, kw_only=True)
class SandboxCheckpoint:
    """The condition on which a publish moves a sandbox's head."""
    sandbox: str = ""
    """its ID"""
    generation: int = 0
    """From the writer's open. With 0, the sandbox must have no writer, and is opened and closed in this same decision."""
    expected_sequence: int = 0
    """that of the head which this checkpoint replaces"""
    stay_open: bool = False
    """with a generation of 0, leaves the holder as the writer; the sandbox must be empty"""
    name: str = ""
    """if set, the sandbox is not found unless it has this name"""
    rolls_back: bool = False
    """Says that it takes the sandbox back to earlier files. Under a grant, that needs `may_roll_back`."""
    receipt: builtins.bytes = b""
    """ignored"""


@dataclass(frozen=True, kw_only=True)
class SandboxResponse:
    """The sandbox as it is now, which for a retry may be later than the request left it."""
    sandbox: Sandbox | None = None
    """only `id` and `deleted`, if nothing is left of it"""
    anchors: int = 0
    """only for a request by name: how many shards resolve names, by which the Go SDK finds the right node"""


@dataclass(frozen=True, kw_only=True)
class SandboxResult:
    """What a call for one sandbox would have answered. After `unavailable` or `overloaded`, repeat the call with its token."""
    sandbox: Sandbox | None = None
    """only after a success"""
    reason: str = ""
    """These describe an error, as ErrorDetail does."""
    cause: str = ""
    message: str = ""


@dataclass(frozen=True, kw_only=True)
class SandboxesResponse:
    results: list[SandboxResult] = field(default_factory=list)
    """in the order of the request"""


@dataclass(frozen=True, kw_only=True)
class ScheduleCheckpointsRequest:
    """Has the agent take checkpoints by itself, through its restarts, until the volume is closed. It skips one if the
    volume has no VMM, and all its changes are in a snapshot that will not expire.
    A failure shows among the agent's problems until a later checkpoint succeeds.
    The call replaces the volume's schedule. Repeating it does not put the next checkpoint off."""
    checkpoint: CheckpointVolumeRequest | None = None
    """with no `token`, `last`, `accept_loss` or `save_as`; only a sandbox's may have `ttl_ms`"""
    every_ms: int = 0
    """from the end of one to the start of the next, between a second and a year; 0 ends the schedule"""


@dataclass(frozen=True, kw_only=True)
class ScheduleCheckpointsResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class SealRequest:
    """Verifies the stored bytes of the layer and of its open ancestors, and makes them pinnable.
    Idempotent. Publish does this by itself."""
    layer: str = ""
    uploaded: bool = False
    """The store has confirmed each upload, with a success or a 412. If it then denies an object, the answer is
    `unavailable` and not `layer_not_sealed`. Leave it out to have the store believed, as after some minutes."""
    cited_holds: list[str] = field(default_factory=list)
    """as in PinRequest"""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class SealResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class SetCordonRequest:
    """A cordoned agent refuses new volumes with `host_cordoned`, even after a reboot, and serves those that it has.
    The reply waits for the opens that have begun, so a listing after it has every volume."""
    cordoned: bool = False


@dataclass(frozen=True, kw_only=True)
class SetCordonResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class SetExpiryRequest:
    """Changes when a snapshot expires. An expired snapshot is deleted as soon as it has no name.
    
    A namespace's retention rule ignores a snapshot while it has an expiry, and may delete it at once
    when the expiry is removed. So if the rule covers the snapshot, the removal is refused with
    `invalid_argument`, unless `accept_retention` is set. To keep a snapshot for good, give it a name."""
    token: str = ""
    snapshot: str = ""
    ttl_ms: int = 0
    """from now; 0 removes the expiry"""
    accept_retention: bool = False
    """remove the expiry even if the namespace's rule may then delete the snapshot"""
    retried_token: str = ""
    """Set by nodes in place of `token`, if a user's snapshot is unknown. The request then gets only the answer that its token already has."""


@dataclass(frozen=True, kw_only=True)
class SetExpiryResponse:
    snapshot: Snapshot | None = None


@dataclass(frozen=True, kw_only=True)
class SetNameRequest:
    """Makes, moves or removes a name, atomically."""
    token: str = ""
    name: str = ""
    snapshot: str = ""
    """empty removes the name"""
    expected: str | None = None
    """if present, what it must point to now; empty means nothing"""
    retried_token: str = ""
    """Set by nodes in place of `token`, if a user's snapshot is unknown. The request then gets only the answer that its token already has."""


@dataclass(frozen=True, kw_only=True)
class SetNameResponse:
    previous: str = ""
    """empty if there was no such name"""


@dataclass(frozen=True, kw_only=True)
class SetQuotaRequest:
    """Replaces a quota. An empty one inherits everything again. Lowering a limit deletes nothing.
    Only for admins."""
    token: str = ""
    scope: QuotaScope | None = None
    quota: Quota | None = None
    only: list[str] = field(default_factory=list)
    """if given, the fields of `quota` to replace, such as "open_uploads"; the others stay"""


@dataclass(frozen=True, kw_only=True)
class SetQuotaResponse:
    pending_shards: list[int] = field(default_factory=list)
    """these did not answer, and get the quota when they are back"""


@dataclass(frozen=True, kw_only=True)
class SetRetentionRequest:
    """Replaces or removes a namespace's rule. After the reply, nothing more is deleted under the
    earlier rule. While a shard is down the call fails with `unavailable`, although it is recorded."""
    token: str = ""
    namespace: str = ""
    rule: RetentionRule | None = None
    """absent removes the rule"""
    skip_trash: bool = False
    """otherwise, what the rule deletes in its first 30 minutes of deleting stays in the trash for 30 minutes"""


@dataclass(frozen=True, kw_only=True)
class SetRetentionResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class SetSandboxExpiryRequest:
    token: str = ""
    sandbox: str = ""
    """its ID"""
    expected_expiry_version: int = 0
    ttl_ms: int = 0
    """from now; 0 is never"""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class SetTrashRequest:
    """Makes each snapshot that is deleted from a namespace stay in the trash for at least some time, whatever deletes it.
    Only an admin may shorten the time. That empties nothing, but lets a purge go ahead sooner.
    While a shard is down the call fails with `unavailable`, although it is recorded."""
    token: str = ""
    """give it to BeginChange first"""
    namespace: str = ""
    least_trash_ms: int = 0
    """up to 366 days"""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class SetTrashResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class SetVmPausedRequest:
    """Pauses a VM that the agent has started or attached, or lets it go on. It waits for any capture, and the agent never
    ends such a pause by itself. While the volume is being suspended, letting the VM go on gets `volume_in_use`."""
    name: str = ""
    id: int = 0
    """as in CheckpointVolumeRequest"""
    paused: bool = False


@dataclass(frozen=True, kw_only=True)
class SetVmPausedResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class Settlement:
    """Says whether a grant or a release can still be lost. It is settled once no `awaits` is left."""
    progress: list[Progress] = field(default_factory=list)
    """The hold's own shard comes first. The other, if any, is that of a parent to which the new layers are linked."""
    receipt: builtins.bytes = b""
    """Only for a grant that its own shard has yet to ship. Journal it before you use the grant."""


@dataclass(frozen=True, kw_only=True)
class Snapshot:
    id: str = ""
    head: str = ""
    namespace: str = ""
    """empty means "default" """
    labels: dict[str, str] = field(default_factory=dict)
    deleted: bool = False
    """a retry that comes after the deletion says so; it never publishes again"""
    created_unix_ms: int = 0
    """decided by the catalog; see `follows` and `copy_of` in PublishRequest"""
    size: int = 0
    """the size of the whole chain, including shared layers; only in a listing with `sizes`"""
    depth: int = 0
    """the number of layers; only in a listing with `sizes`"""
    missing: bool = False
    """a layer of its chain is known to be missing or damaged, so it cannot be restored"""
    expires_unix_ms: int = 0
    """the cluster deletes it after this time, unless it has a name; 0 is never"""
    latest_created_unix_ms: int = 0
    """Set only if the clocks disagreed when it was published: the latest time at which that may
    have been. Retention counts its age from this."""
    began_unix_ms: int = 0
    """The earliest time at which its writer may have begun; see PublishRequest. It is 0 if that was not recorded."""
    writer: str = ""
    """the same in all snapshots of one writer; empty if the request named none"""
    step: int = 0
    """as in PublishRequest"""
    upload_began_unix_ms: int = 0
    """Set only if the request said nothing about its writer: the earliest time at which its upload may have begun."""
    published_by: Actor | None = None
    marks: list[Mark] = field(default_factory=list)
    """its own, and then those of up to eight other writers from which it descends, nearest first"""
    finished_push: bool = False
    """It is a push that later pushes can displace. Only in a listing with `find_pushes`."""
    released_unix_ms: int = 0
    """with `finished_push`: if set, only pushes that began after this time displace it"""
    sandbox_head: bool = False
    """it is the head of its sandbox, so no rule deletes it; only in a listing"""
    sandbox: str = ""
    """the ID of the sandbox of which it is a checkpoint, if any"""
    sequence: int = 0
    """its number among that sandbox's checkpoints"""
    sandbox_expires_unix_ms: int = 0
    """A checkpoint goes with its sandbox. This is that sandbox's expiry. It is only in a listing, and from GetSnapshot
    with `only_if_intact`. The next three are only in a listing."""
    sandbox_deleted: bool = False
    """its sandbox is deleted, and takes it along on leaving the trash"""
    spared: bool = False
    """no rule, prune or expiry deletes it now: it is a head, its sandbox is deleted, or it was just undeleted"""
    undeleted_unix_ms: int = 0
    """when it last came back from the trash, alone or with its sandbox"""
    trashed_until_unix_ms: int = 0
    """if it is in the trash: the time until which its deletion can be undone"""
    deleted_unix_ms: int = 0
    """if it is in the trash: when it was deleted"""
    former_names: list[str] = field(default_factory=list)
    """if it is in the trash: the names that were removed with it"""
    undeletions: int = 0
    """how often it has come back from the trash"""
    replaced_by: str = ""
    """with `deleted`: the copy that has taken its place with `same_files`, as in a squash, while the catalog remembers that"""


@dataclass(frozen=True, kw_only=True)
class StartVmRequest:
    """Runs a volume's VM as one of the machines that the host's operator has listed, and answers once it runs. A saved VM is
    resumed, and otherwise one boots. Checkpoints capture it by default. It outlives the agent's restarts, and a close with `discard` kills it.
    A repeat starts no second VM. Once the VM has run and ended, the error is `not_found`. A start that has failed can be tried again."""
    name: str = ""
    id: int = 0
    """as in CheckpointVolumeRequest"""
    machine: str = ""
    """see docs/how-to/machines.md"""
    force: bool = False
    """resume it even if another release of the VMM has saved it"""


@dataclass(frozen=True, kw_only=True)
class StartVmResponse:
    resumed: bool = False
    """if not, the guest is booting"""


@dataclass(frozen=True, kw_only=True)
class StopVmRequest:
    """Kills the VMM that the agent has started or attached, and answers once it has exited. The volume stays open, with its
    disks. The memory that no checkpoint has is lost, and a capture that is under way may fail. It succeeds if the VMM has exited already."""
    name: str = ""
    id: int = 0
    """as in CheckpointVolumeRequest"""


@dataclass(frozen=True, kw_only=True)
class StopVmResponse:
    pass


@dataclass(frozen=True, kw_only=True)
class SuspendVolumeRequest:
    """Pauses a volume's VM, takes its last checkpoint, kills its VMM once that is durable, and closes the volume.
    If the catalog or the bucket takes nothing for about seven seconds, the error is `unavailable`, and repeats pause the VM only once they do.
    If the checkpoint fails or the caller hangs up, the VM runs on. If the agent dies, the VM may stay paused until the call is repeated.
    A repeat finishes the work. It gets the same answer for a day after that, or until another volume has the name.
    Like a checkpoint's repeat, it then gets `snapshot_deleted` if the snapshot is gone, and `token_mismatch` if it asks for another.
    Do not resume the VM during the call."""
    checkpoint: CheckpointVolumeRequest | None = None
    """with no `token`, `last`, `accept_loss` or `save_as`"""


@dataclass(frozen=True, kw_only=True)
class SuspendVolumeResponse:
    snapshot: str = ""
    """The ID of the snapshot to resume. If a sandbox's VM was never started, it is the head that was opened."""


@dataclass(frozen=True, kw_only=True)
class TakeTicketRequest:
    """A ticket shows that a holder journals its receipts and answers the roll call. Its grants are then answered
    early, before the bucket has them. A ticket that does not answer holds up deletion, until it is
    returned or its holder is fenced. A holder has at most 64. Journal the token before you send this."""
    token: str = ""
    """names this enrolment; never use it again once the ticket is returned"""
    holder: str = ""
    journal: str = ""
    """up to 256 bytes that tell an operator whose ticket it is, such as the journal's path"""
    durable: bool = False
    """The holder will set `durable` in all its pins and adds. It can then lose a hold only in a salvage, and no other roll call waits for it."""


@dataclass(frozen=True, kw_only=True)
class TakeTicketResponse:
    ticket: builtins.bytes = b""
    groups: list[Progress] = field(default_factory=list)
    """only `shard` and `group`; journal them before you use the ticket"""


@dataclass(frozen=True, kw_only=True)
class Terms:
    """What a host may do on the strength of a hold. They come from a grant; see docs/how-to/grants.md."""
    key: str = ""
    """the ID of the API key that signed the grant"""
    token: str = ""
    """the grant's token"""
    snapshot: str = ""
    """the one that the grant named, if any"""
    namespace: str = ""
    """where the host may write; empty if it may only read"""
    labels: dict[str, str] = field(default_factory=dict)
    """every snapshot that it publishes gets these"""
    host_labels: list[str] = field(default_factory=list)
    """the names of further labels, whose values the host may choose"""
    deadline_unix_ms: int = 0
    """the time after which the host may no longer write"""
    sandbox: str = ""
    """the one that the grant named, if any"""
    take_over: int = 0
    """the generation that its open could depose"""
    may_roll_back: bool = False
    """allows a checkpoint with `rolls_back`: of that sandbox, if the grant named one"""
    root_version: int = 0
    """of the root key under which `key` was made; 0 in the holds of earlier versions"""


@dataclass(frozen=True, kw_only=True)
class Transfer:
    """A presigned PUT (from AddLayers) or GET (from Pin), for callers with no store credentials."""
    url: str = ""
    headers: dict[str, str] = field(default_factory=dict)
    parts: list[Transfer] = field(default_factory=list)
    """A layer in parts has one request here for each part, in order, and no `url` of its own."""


@dataclass(frozen=True, kw_only=True)
class UndeleteSandboxRequest:
    """Takes a sandbox out of the trash, unless another has taken its name."""
    token: str = ""
    sandbox: str = ""
    """its ID"""
    expected_generation: int = 0
    """the one that it has in the trash"""
    caller: Caller | None = None
    """set by nodes"""


@dataclass(frozen=True, kw_only=True)
class UndeleteSnapshotRequest:
    """Brings a snapshot back from the trash, with its ID, labels and key, but without an expiry that has passed.
    No quota refuses that, and retention spares the snapshot for an hour. It succeeds if the snapshot is not deleted."""
    snapshot: str = ""
    undeletions: int = 0
    """The snapshot's `undeletions`, as read while it was in the trash. With any other count the request is refused
    with `snapshot_undeleted`, so it cannot undo a later deletion."""
    names: list[str] = field(default_factory=list)
    """Those of its `former_names` that it gets back, unless they are in use, over their quota, or not yours to set.
    Once the snapshot is back the cluster finishes that by itself, and retention spares it until then."""


@dataclass(frozen=True, kw_only=True)
class UndeleteSnapshotResponse:
    snapshot: Snapshot | None = None


@dataclass(frozen=True, kw_only=True)
class Usage:
    """What a namespace or a host uses. Shards report it every second, so it can be that much behind."""
    stored_bytes: int = 0
    """The size of the layers that the namespace added, from their sealing until their deletion from
    the bucket, even while only other namespaces' snapshots keep them."""
    snapshots: int = 0
    """with those in the trash"""
    names: int = 0
    """"team/app:1" belongs to "team", and a name with no slash to "default" """
    open_uploads: int = 0
    """Layers that are not sealed. An abandoned one counts until its URLs have expired."""
    open_upload_bytes: int = 0
    """their declared sizes"""
    holders: int = 0
    """the holders of a host; a fenced one counts for one more hour"""


@dataclass(frozen=True, kw_only=True)
class Volume:
    """A volume is a directory of files that start as a snapshot's, and can be written."""
    name: str = ""
    id: int = 0
    """differs from that of any earlier volume with this name"""
    path: str = ""
    """its directory in the agent's mount"""
    snapshot: str = ""
    """its latest checkpoint, or else the snapshot that it was opened from"""
    files: dict[str, int] = field(default_factory=dict)
    """their sizes, by name"""
    memory: str = ""
    """the file that is read-only and shared by forks, if there is one"""
    depth: int = 0
    """the number of layers in its chain"""
    dirty_bytes: int = 0
    """written, stored through a mapping, zeroed, cut off or removed since the last checkpoint"""
    stored_bytes: int = 0
    """the size of its chain in the bucket"""
    visible_bytes: int = 0
    """the part of that which can still be read"""
    error: str = ""
    """why it cannot be used, if it cannot"""
    terms: Terms | None = None
    """the terms under which it is checkpointed, if it has a grant"""
    sandbox: OpenedSandbox | None = None
    """the one that it writes, if any, as it was after its last checkpoint"""
    checkpoint_every_ms: int = 0
    """see ScheduleCheckpoints; 0 if it has no schedule"""
    recovered: bool = False
    """it has what a reboot has left of its work, and can only be saved and closed"""
    keeps_state: bool = False
    """A recovered volume's file `state` may be data, or a whole VM's. Save it with `as_is`, since `no_vm` drops that file."""
    machine: str = ""
    """that of the VM which the agent has started, until its VMM exits"""
    waiting_captures: int = 0
    """those that are not durable yet; see CaptureVolume"""
    save_as: str = ""
    """the sandbox that its next checkpoint will create; see Fork"""


@dataclass(frozen=True, kw_only=True)
class WarmSnapshotRequest:
    """Fetches a snapshot into the host's cache, and answers when that is done. The working set comes first, and then
    the files, up to a quarter of the cache. The snapshot is held only during the call."""
    snapshot: str = ""
    """an ID or a name"""
    grant: str = ""
    """where hosts need grants; it names the snapshot, and opens no volume afterwards"""
    memory: str | None = None
    """as in OpenVolumeRequest"""
    working_set_only: bool = False
    """fetch only that, and the files of up to 8 MiB"""


@dataclass(frozen=True, kw_only=True)
class WarmSnapshotResponse:
    fetched_bytes: int = 0
    """about what the cache lacked"""
    left_out_bytes: int = 0
    """about what did not fit"""
