// Code generated from api/ by `make generate`. DO NOT EDIT.

/** Why a node or an agent refused a call. docs/how-to/api.md explains each. */
export type Reason =
  | "already_exists"
  | "chain_too_deep"
  | "cursor_expired"
  | "does_not_fit"
  | "grant_lapsed"
  | "holder_alive"
  | "holder_fenced"
  | "host_cordoned"
  | "invalid_argument"
  | "layer_condemned"
  | "layer_not_sealed"
  | "name_moved"
  | "not_found"
  | "not_granted"
  | "overloaded"
  | "permission_denied"
  | "quota_exceeded"
  | "sandbox_empty"
  | "sandbox_head"
  | "sandbox_moved"
  | "sandbox_taken"
  | "snapshot_deleted"
  | "snapshot_named"
  | "snapshot_undeleted"
  | "token_expired"
  | "token_mismatch"
  | "unauthenticated"
  | "unavailable"
  | "unsaved_writes"
  | "volume_in_use"
  | "wrong_key"

export type CommandState = "COMMAND_STATE_UNSPECIFIED" | "COMMAND_STATE_RUNNING" | "COMMAND_STATE_ENDED" | "COMMAND_STATE_LAST_ENDED";

export type LayerState = "LAYER_STATE_UNSPECIFIED" | "LAYER_STATE_OPEN" | "LAYER_STATE_SEALED" | "LAYER_STATE_CONDEMNED" | "LAYER_STATE_DELETED";

export type TrashMode = "TRASH_MODE_UNSPECIFIED" | "TRASH_MODE_WHILE_ROOM" | "TRASH_MODE_PURGE";

/** Who did something. On a cluster with no credentials, only `holder` is known. */
export interface Actor {
  /** the ID of a certificate or of an API key */
  credential: string;
  /** the name in that credential */
  name: string;
  /** only for a publish */
  holder: string;
  /** the ID of the API key whose grant allowed a host's publish */
  grantedBy: string;
}

/** Stacks open layers on `parent`, in order, and grants a hold on the last of them. */
export interface AddLayersRequest {
  /** If it names a shard, the layers are added there, and their parent must be sealed unless it is there too. Otherwise the cluster
   * may forward a new chain or a popular parent's child, which takes one more write to the bucket. See docs/how-to/api.md. */
  token: string;
  holder: string;
  /** empty starts a new chain */
  parent: string;
  layers: LayerSpec[];
  /** as in PinRequest; only open layers under an unreleased hold get a URL */
  presign: boolean;
  /** To renew URLs, repeat the request with the ID of the hold that it granted. Then it never
   * makes a hold, even if the catalog has lost the first one, which it reports as released. */
  hold: string;
  /** the namespace that pays for the layers until they are deleted; empty means "default" */
  namespace: string;
  /** Says that the layers replace larger ones, which you will then release. They may take the namespace to
   * twice its quota of bytes, since it could otherwise never shrink. Other layers are refused until it has. */
  merge: boolean;
  /** the ID of a sandbox or a snapshot, on whose shard the layers are added */
  beside: string;
  /** as in PinRequest */
  durable: boolean;
  /** as in PinRequest */
  ticket: Uint8Array;
  /** Only with `hold`. If that hold was lost, the layers are added again: the reply has new IDs, and they must be uploaded again. */
  receipt: Uint8Array;
  /** as in PinRequest; one that names no snapshot, to start a new chain */
  grant: string;
  /** as in PinRequest */
  citedHolds: string[];
  /** set by nodes */
  caller?: Caller;
  /** The key of the last layer, if that is encrypted, as it must be if any below it is. The hold
   * keeps it. It is not compared when the token is retried. */
  encryptionKey: Uint8Array;
  /** as in PinRequest */
  unwanted: boolean;
}

export interface AddLayersResponse {
  hold?: Hold;
  layers: Layer[];
  /** as `popular` in PinResponse */
  popularParent: boolean;
}

/** Something for which the agent has been waiting for five seconds or more. */
export interface AgentWait {
  /** such as "the store" */
  what: string;
  waitedMs: number;
  /** why the last try failed, if one has */
  cause: string;
}

/** Send this every few seconds for as long as you have a ticket. It needs no bucket, unless there is a call to answer.
 * `not_found` means that the ticket was returned or lost. A ticket outlasts a salvage, although its holder's ID does not. */
export interface AnswerRollCallRequest {
  holder: string;
  ticket: Uint8Array;
  /** A `roll_call` from an earlier reply, or 0. Before you give it, journal that reply's groups, and then settle every grant that
   * awaits an earlier group of any shard: a pin with GetHold and an add with AddLayers, each with `hold`, `durable` and any `receipt`. */
  answers: bigint;
}

export interface AnswerRollCallResponse {
  /** 0 unless there is one to answer; it may be one that you have answered before */
  rollCall: bigint;
  /** only with a roll call; as in TakeTicketResponse */
  groups: Progress[];
  /** The catalog has gone back in time. Answer only once all your holds are confirmed, replaced or no longer needed. */
  checkHolds: boolean;
  /** if set, it takes the place of yours, which was signed before a salvage */
  ticket: Uint8Array;
}

/** What an API key may do. It is not secret. */
export interface ApiKey {
  id: string;
  /** a name for people to read; several keys may have the same name */
  name: string;
  /** The namespaces that the key may read. One that ends in "*" matches every namespace with that
   * prefix. */
  read: string[];
  /** the namespaces that it may write, and also read */
  write: string[];
  /** it may sign grants, within those namespaces */
  signsGrants: boolean;
  /** it may do all that an admin's certificate may */
  admin: boolean;
  /** when it is created, 0 means in a year */
  expiresUnixMs: number;
  revoked: boolean;
  /** /metrics shows it the usage of every namespace */
  metrics: boolean;
  /** The hosts whose holders it may list, and fence once they are silent. One that ends in "*" matches every host with that prefix. */
  hosts: string[];
}

/** Sends a text to a service on the console of a VM from StartVm, and returns that service's answer. It waits while the guest boots.
 * A guest gets one question at a time, and none twice under one token, among its last 1,024. A repeat gets the same answer
 * if that is among the last four since the agent's restart, and otherwise `failed_precondition`. If the VM has ended, the error is `not_found`. */
export interface AskVmRequest {
  name: string;
  /** as in CheckpointVolumeRequest */
  id: bigint;
  /** any new string of up to 128 bytes */
  token: string;
  /** up to 32 KiB; an empty one only waits for the service */
  question: string;
}

export interface AskVmResponse {
  /** with its JSON, up to 256 KiB */
  answer: string;
}

/** Attaches the agent to a Firecracker that has no VM, so that checkpoints copy only what has changed, and
 * loads the volume's VM if it has one. A repeat finishes what an interrupted call has begun. */
export interface AttachFirecrackerRequest {
  name: string;
  /** as in CheckpointVolumeRequest */
  id: bigint;
  firecracker?: Firecracker;
  /** leave the VM paused once it is loaded */
  paused: boolean;
  /** a JSON object with more fields for Firecracker's PUT /snapshot/load */
  loadOptions: string;
  /** load it even if another release has saved it */
  force: boolean;
}

export interface AttachFirecrackerResponse {
  /** if not, the volume has no VM, so configure and boot one */
  loaded: boolean;
  /** why checkpoints will copy all that the VM has written, or empty */
  untracked: string;
}

/** Says that a VM which is running already is the volume's. The agent takes the caller's word, unless the VM is known to be
 * another volume's. Without this, PrepareQemu or AttachFirecracker, a VM is saved only if it writes a file of the volume, or was loaded from it. */
export interface AttachVmRequest {
  name: string;
  /** as in CheckpointVolumeRequest */
  id: bigint;
  firecracker?: Firecracker;
  /** checkpoints then capture it by default */
  qemu?: Qemu;
}

export interface AttachVmResponse {
}

/** Answers once a capture is durable, or with the reason why it has failed. After a failure, the volume's next checkpoint has
 * the same changes. The volume may be closed. A token is remembered as a checkpoint's is, and an unknown one gets `not_found`. */
export interface AwaitCaptureRequest {
  name: string;
  /** the volume's, now or before a rollback; by default, that of the last volume with the name */
  id: bigint;
  token: string;
}

export interface AwaitCaptureResponse {
  snapshot?: Snapshot;
}

/** Call this with the token of a SetName, SetExpiry, SetRetention, SetTrash or SetQuota before you first send that
 * request. The request is then refused with `token_expired` once one that was begun later has changed the
 * same setting, whatever the callers' clocks say. Without this call the request is refused, unless it is a SetName
 * that has `expected` or makes a new name. Even that is refused for five minutes after a change that was begun.
 * A repeat changes nothing. The SDKs and the command line make this call by themselves. */
export interface BeginChangeRequest {
  token: string;
  /** for SetExpiry, the ID of its snapshot; otherwise empty */
  expiryOf: string;
  /** Lets the request through although a token with a later date has changed the setting, as after a
   * change from a fast clock. Set it only for a token that you have just made. */
  ignoreDate: boolean;
  /** For a SetName that moves a name to a copy of its snapshot, as a squash does. That corrects
   * nothing, so requests that were not begun are not refused after it. */
  toCopy: boolean;
}

export interface BeginChangeResponse {
}

/** Who is calling. The first node that a request reaches fills this in for the others, and
 * discards whatever a client has put there. */
export interface Caller {
  /** the ID of a certificate or of an API key */
  credential: string;
  name: string;
  /** "host", "user" or "admin" */
  role: string;
  /** The namespaces that a user may read. One that ends in "*" matches every namespace with that
   * prefix. */
  read: string[];
  /** the namespaces that a user may write, and also read */
  write: string[];
  signsGrants: boolean;
}

/** Decides many pins that their caller has given up, which is cheaper than repeating each. A token that has no outcome yet
 * is used up, so a late copy of its pin gets `token_mismatch`. Repeat a pin instead if you have its receipt, or it opens a sandbox. */
export interface CancelPinsRequest {
  holder: string;
  /** of the pins' snapshots or layers */
  shard: number;
  /** 1 to 32 */
  tokens: string[];
}

export interface CancelPinsResponse {
  /** Each token's live hold, which you must release, or "" if it has none. Repeat the request of a token that is missing here. */
  holds: Record<string, string>;
}

/** Takes a checkpoint, and answers as soon as later writes cannot get into it. The agent then makes it durable, in order
 * with the volume's other checkpoints, through outages and its own restarts. It is not saved until AwaitCapture
 * has its snapshot: a crash of the machine, or a close with `discard`, loses it.
 * 
 * The call waits for the bucket only if 4,096 of the volume's captures are waiting, or the host's take half of its free disk,
 * or it must read bytes that the host lacks. If a capture has failed and nobody has heard of that, the next call fails in its place, once. */
export interface CaptureVolumeRequest {
  /** It needs a `token`, and has no `last`, `template`, `accept_loss` or `save_as`. A repeat captures nothing more. */
  checkpoint?: CheckpointVolumeRequest;
}

export interface CaptureVolumeResponse {
  /** the volume's */
  id: bigint;
  /** as in the request */
  token: string;
  /** as in CheckpointVolumeResponse */
  pauseUs: number;
  /** as in CheckpointVolumeResponse */
  dirtyMemoryBytes: number;
}

/** Tells a host who has called its agent. The format of a pass is in docs/how-to/grants.md. */
export interface CheckPassRequest {
  /** the pass */
  text: string;
}

export interface CheckPassResponse {
  /** absent unless a valid API key has made the pass, for the host that asks */
  bearer?: Caller;
  /** why it is absent */
  refusal: string;
  /** the key is an admin's, or has this host among its `hosts` */
  managesHost: boolean;
  /** as in GetCallerResponse */
  grants: boolean;
}

/** Publishes a volume's files as they are at one instant during the call. The reply comes when the
 * snapshot is durable. After a failure nothing is lost: the next checkpoint has the same changes. */
export interface CheckpointVolumeRequest {
  name: string;
  /** if set, a later volume of the same name is left alone, and the error is `not_found` */
  id: bigint;
  /** Any string of up to 128 bytes that is new for this volume. Once it has made a snapshot, a repeat
   * gets that snapshot, or `snapshot_deleted` if it is gone, or `token_mismatch` if it states another
   * namespace, other labels or another lifetime, or differs in `as_is` or in the kind of `vmm`. A repeat may
   * leave out the namespace and the labels, but leaving out `ttl_ms` asks for a snapshot that never expires.
   * A volume remembers a token for at least a day and at least 1,024 checkpoints. Without a token, each
   * call makes a snapshot. A token that has saved an earlier volume of this name gets `token_mismatch`, unless you give `id`. */
  token: string;
  /** the Go SDK has found `id` by the name, so it does not show which volume the caller's token is for */
  idIsLookedUp: boolean;
  namespace: string;
  labels: Record<string, string>;
  /** The volume is about to leave this host, so merge first if its chain needs it. A VM that is to be
   * captured must have been paused. */
  last: boolean;
  /** Many hosts will resume the snapshot, so store all of its VM's working set together, even the pages that have not changed. */
  template: boolean;
  /** the snapshot expires after this long; 0 is never */
  ttlMs: number;
  firecracker?: Firecracker;
  qemu?: Qemu;
  noVm?: NoVm;
  /** A volume is taken to have a saved VM if it has a memory file and a file `state`, or a snapshot's
   * memory file and at least two others, or memory that a Firecracker may have used. A checkpoint
   * with no VMM is then refused. This field says that the caller has made the files match by itself,
   * or that they are no VM's. It does not apply to a VM that an agent has captured. */
  asIs: boolean;
  /** If the agent's mount ends while a file is open for reading and writing, that file may lack what
   * was stored through a shared mapping, and the volume's checkpoints are refused. This field accepts
   * the files as they are now, for this checkpoint and later ones. Do not set it as a matter of course.
   * Before Linux 6.9, the death of the agent's server has the same effect. A call accepts nothing
   * if the agent has restarted since it, or another call with its token, began. */
  acceptLoss: boolean;
  /** When the call was first tried, by this host's clock. The SDKs and the command line always send it. */
  startedUnixMs: number;
  /** The name of a new sandbox. This is its first checkpoint, and the volume writes it from then on. Under a
   * grant, first create the sandbox with no source, and extend the volume with a grant that names it. */
  saveAs: string;
}

export interface CheckpointVolumeResponse {
  snapshot?: Snapshot;
  /** how long the VM was paused by this call */
  pauseUs: number;
  /** how much of the VM's memory the agent has copied; 0 if Firecracker has written it */
  dirtyMemoryBytes: number;
}

/** Frees the writer's place, and ends no hold. It succeeds and does nothing if that generation no longer has the place. */
export interface CloseSandboxRequest {
  /** its ID */
  sandbox: string;
  generation: bigint;
  /** the one that opened it */
  holder: string;
  /** ignored */
  receipt: Uint8Array;
  /** As in PinRequest. The reply waits until the bucket has the close, whatever these two fields say. */
  ticket: Uint8Array;
  durable: boolean;
}

export interface CloseSandboxResponse {
  /** only with a ticket; it is always settled */
  settlement?: Settlement;
}

/** Removes a volume, and releases its holds. It is refused with `volume_in_use` while a VM runs on the
 * volume, and with `unsaved_writes` if the volume has changes that no checkpoint has, or whose checkpoint is gone.
 * If the catalog cannot be asked about that, the error is `unavailable`. A sandbox's writer need not ask, because a head stays.
 * Closing a name that is not open succeeds. */
export interface CloseVolumeRequest {
  name: string;
  /** if set, a volume with another ID is left alone, so a late repeat is harmless */
  id: bigint;
  /** Close it all the same, and lose what was written since its last checkpoint. A process can go on
   * reading a memory file that it has open or mapped, but no other file. */
  discard: boolean;
}

export interface CloseVolumeResponse {
  wasOpen: boolean;
}

/** Has the shard write to the bucket, which no deposed group can. Send it to a node whose reply had a lower group in the header
 * `Tidemark-Group` than you have seen. If it succeeds, the bucket has gone back in time too, and the lower group is the right one. */
export interface ConfirmGroupRequest {
  shard: number;
}

export interface ConfirmGroupResponse {
  group: bigint;
}

/** Waits until the bucket has an open. It is refused with `sandbox_taken` if that generation has lost its place. */
export interface ConfirmSandboxRequest {
  /** its ID */
  sandbox: string;
  generation: bigint;
  /** the one that opened it */
  holder: string;
  /** ignored */
  receipt: Uint8Array;
}

export interface ConfirmSandboxResponse {
  /** always false */
  provisional: boolean;
}

/** A repeat with the same token and credential gets the same key. The cluster keeps no copy of the secret. */
export interface CreateApiKeyRequest {
  /** without `id` */
  key?: ApiKey;
  /** without it, each call makes another key */
  token: string;
  /** While namespaces have a default quota, a key that writes to a pattern and signs no grants needs this.
   * It accepts that the key gets that quota for each namespace that it invents. */
  manyQuotas: boolean;
}

export interface CreateApiKeyResponse {
  key?: ApiKey;
  /** send it as "Authorization: Bearer SECRET" */
  secret: string;
}

/** Creates or forks a sandbox. A request with a new token succeeds too, if the sandbox
 * that has the name starts from the same layers, has the same labels, and has no checkpoint yet. If the source is gone, that sandbox must have been made from it. */
export interface CreateSandboxRequest {
  token: string;
  name: string;
  /** The ID of a snapshot, or of a sandbox whose head to take. Without it, the sandbox is empty until its first checkpoint. */
  source: string;
  /** it expires after this long; 0 is never. A sandbox that an earlier request made then lasts at least as long. */
  ttlMs: number;
  /** The name that the caller has resolved to `source`. A retry is then compared by it, and so outlasts a move of the name.
   * If the name is gone, send it as `source` too. */
  sourceName: string;
  /** These never change, and neither its forks nor its checkpoints inherit them. Names and values may have 512 bytes together. */
  labels: Record<string, string>;
  /** set by nodes */
  caller?: Caller;
}

/** CreateSandbox for up to 1,000 names, with one source. Each succeeds or fails by itself. If the source is a sandbox,
 * all that one call creates start from the same head. A repeat with the same token gives each name its first
 * answer, and may leave names out. It decides those that were undecided, from the head as it is then. */
export interface CreateSandboxesRequest {
  token: string;
  names: string[];
  /** These are as in CreateSandboxRequest. */
  source: string;
  ttlMs: number;
  sourceName: string;
  labels: Record<string, string>;
  /** set by nodes */
  caller?: Caller;
}

/** Like OpenVolume, for files that are full of zeros. */
export interface CreateVolumeRequest {
  name: string;
  /** their sizes, by name */
  files: Record<string, number>;
  memory?: string;
  /** a grant that names a namespace, and no snapshot */
  grant: string;
  /** as in OpenVolumeRequest */
  token: string;
  /** as in OpenVolumeRequest */
  startedUnixMs: number;
}

export interface CreateVolumeResponse {
  volume?: Volume;
}

/** Deletes a namespace's sandboxes, and its snapshots with their names, a page at a time. It leaves the sandboxes that have
 * a writer, and all that has ever been undeleted. The namespace's settings and keys stay, so whoever may write to it can fill it again.
 * 
 * The first call deletes nothing. Each later one deletes just what the call before it has found, unless that has been
 * opened or undeleted since. So a late or repeated request does no harm. Go on while there is a `next_page_token`. */
export interface DeleteNamespaceRequest {
  /** it must not be empty */
  namespace: string;
  /** Also empties its trash, as far as SetTrash allows. Otherwise each deletion can be undone for 30 minutes. */
  skipTrash: boolean;
  pageToken: string;
  /** set by nodes */
  caller?: Caller;
}

export interface DeleteNamespaceResponse {
  /** how many this call has deleted, without sandboxes' checkpoints */
  snapshots: number;
  sandboxes: number;
  left: Leftover[];
  nextPageToken: string;
}

/** Frees the name and deposes the writer. The checkpoints go once the deletion can no longer be undone.
 * One that has a name stays until it has none. */
export interface DeleteSandboxRequest {
  token: string;
  /** its ID */
  sandbox: string;
  expectedGeneration: bigint;
  expectedSequence: bigint;
  /** as in DeleteSnapshotRequest */
  trashForMs: number;
  trashMode: TrashMode;
  /** The sandbox's `undeletions` when you decided to delete it. With any other count the request gets `sandbox_moved`.
   * It may be left out unless a checkpoint has been undeleted, or the sandbox came back with none. */
  undeletions: bigint;
  /** set by nodes */
  caller?: Caller;
}

/** DeleteSandbox for up to 1,000 sandboxes. Each succeeds or fails by itself, and a repeat is as for CreateSandboxes. */
export interface DeleteSandboxesRequest {
  token: string;
  /** with no tokens of their own */
  requests: DeleteSandboxRequest[];
  /** set by nodes */
  caller?: Caller;
}

/** Idempotent, also once the snapshot is forgotten. A snapshot that you may not read stays, and is answered like
 * a forgotten one, with `unknown`. It succeeds while the chain is held, and
 * those holds stay in force. It is refused while the snapshot has a name. */
export interface DeleteSnapshotRequest {
  snapshot: string;
  /** The ID of a copy that takes its place, as in a squash. The request is refused unless that has the
   * same namespace, age and expiry, is not deleted, and has its objects in the bucket and a key that opens.
   * It is answered with `unavailable` while the copy is being replaced itself.
   * No node can compare their files, so the snapshot stays in the trash for 30 minutes, unless you ask for another time or a purge. */
  replacedBy: string;
  /** The IDs of up to 1,000 snapshots that you keep in its place. It is spared unless they are all still there, in its
   * namespace, and expire no sooner than it, by themselves or with their sandboxes. A checkpoint of a deleted sandbox is not there.
   * Ask the store about them first, with `only_if_intact` of GetSnapshot. */
  inFavourOf: string[];
  /** Set this if you chose it as a rule would. A sandbox's checkpoint is then spared unless as many
   * later checkpoints exist as `in_favour_of` names. */
  pruning: boolean;
  /** set by nodes */
  caller?: Caller;
  /** How long the deletion can be undone, up to 366 days. The snapshot keeps its layers and its quota until then.
   * Its namespace may require a longer time; see SetTrash. The repeat of a deletion does not change the time. */
  trashForMs: number;
  trashMode: TrashMode;
  /** The snapshot's `undeletions` when you decided to delete it. With any other count the request is refused with
   * `snapshot_undeleted`, so it cannot undo an undeletion. None counts as 0. */
  undeletions?: bigint;
  /** Up to 1,000 names that are removed with the snapshot. If it has any other, or one of these points elsewhere,
   * nothing changes. Once the names are removed the cluster finishes the deletion by itself, or else puts them back. */
  names: string[];
  /** Send 0, and if the reply has `uncited_refusal`, send the request again with its serial. No late try can then delete
   * the snapshot once you have been refused. If you leave it out, the first node that gets the request does that for you,
   * which covers every delay but one on the way to that node. The SDKs set it. */
  afterRefusal?: bigint;
  /** Set by `tidemark squash`, which has itself made the copy that `replaced_by` names. The snapshot then skips those 30 minutes. */
  sameFiles: boolean;
}

export interface DeleteSnapshotResponse {
  /** as given by the request that deleted it, which may be an earlier one */
  replacedBy: string;
  /** it never existed, is forgotten or is not yours to read, so nothing says what replaced it */
  unknown: boolean;
  /** it was not deleted, because of `in_favour_of` */
  spared: boolean;
  /** 0 unless it is in the trash */
  trashedUntilUnixMs: number;
  /** nothing was deleted; only if the request has `after_refusal` */
  uncitedRefusal?: DeletionRefusal;
}

export interface DeletionRefusal {
  serial: bigint;
  /** it is at least this old */
  ageMs: number;
}

/** One Denial summarises all calls of one kind that one caller was denied within a few seconds. */
export interface Denial {
  /** the time of the first such call */
  unixMs: number;
  /** with no valid credential, only `name` is set, to the caller's address */
  who?: Actor;
  call: string;
  /** the error of the first such call */
  why: string;
  count: number;
}

export interface Event {
  /** the same whenever this event is read */
  id: string;
  /** "published", "deleted", "expired" or "undeleted". Admins, and keys that name the host,
   * also get "host_suspect" and "host_fenced". Ignore any other. */
  kind: string;
  unixMs: number;
  /** as it was then; one that was deleted has labels only if it went to the trash */
  snapshot?: Snapshot;
  /** For "expired": "expiry" or "rule". For "deleted": "replaced", "lost" or nothing.
   * For "host_suspect", which comes again with the same ID whenever this changes: why the fence agent has not fenced it. */
  cause: string;
  /** the copy that a squash has put in the snapshot's place */
  replacedBy: string;
  host: string;
  holder: string;
}

/** Gives a volume the terms of a new grant, for its next checkpoints. The grant names the namespace
 * that the volume has been writing to, and does not have to name a snapshot. */
export interface ExtendVolumeRequest {
  name: string;
  grant: string;
  /** as in CheckpointVolumeRequest */
  id: bigint;
}

export interface ExtendVolumeResponse {
  volume?: Volume;
}

/** The caller attests that this holder can no longer run its VMs. After the reply, every new
 * request by the holder is refused, and all its holds are released or soon will be. */
export interface FenceHostRequest {
  holder: string;
  reason: string;
  /** The holder's own machine has rebooted. */
  rebooted: boolean;
  /** set by nodes */
  caller?: Caller;
  /** A holder that still sends heartbeats is refused with `holder_alive`, and one that has just stopped is answered with
   * `unavailable` until it has missed two. This skips that check, and so does `rebooted`. Set it for a stolen host.
   * Only an admin may set either for another machine. */
  evenIfAlive: boolean;
  /** Send the same one with every try. None of them can then fence the holder once another has got `holder_alive`.
   * After a request with no token has got that, every further one for the holder needs a token. */
  token: string;
}

export interface FenceHostResponse {
}

/** This is FenceHost for many holders, such as those of a rack. It needs an admin, or a key that has those hosts. If one
 * of them is unknown or still sends heartbeats, the call fences none, and its error names that holder.
 * After `unavailable`, some may be fenced; repeat the call. */
export interface FenceHostsRequest {
  /** at most 4,000 */
  holders: string[];
  reason: string;
  evenIfAlive: boolean;
  /** as in FenceHostRequest */
  token: string;
  /** set by nodes */
  caller?: Caller;
}

export interface FenceHostsResponse {
}

/** For agents. It lists the caller for ten minutes as a reader of some layers that it holds, and returns their
 * other readers, from which it may fetch stored bytes. The list is only a hint, and is lost with its shard's leader. */
export interface FindPeersRequest {
  hold: string;
  /** from the hold's latest renewal */
  proof: Uint8Array;
  /** of the hold's chain, and all on one shard */
  layers: string[];
  /** where the caller serves its cache, as HOST:PORT */
  address: string;
  /** optional */
  zone: string;
  /** set by nodes */
  caller?: Caller;
}

export interface FindPeersResponse {
  peers: HostPeer[];
  /** for each layer of the request */
  readers: LayerReaders[];
  /** to show to them, with the caller's own certificate, for ten minutes */
  permit: Uint8Array;
  /** the Ed25519 key that checks their permits */
  key: Uint8Array;
  /** permits count their time from when the key was made */
  keyAgeMs: number;
}

/** A running Firecracker, of version 1.15.0 or later, with `track_dirty_pages` on. */
export interface Firecracker {
  /** the absolute path of its API socket */
  socket: string;
  /** where it sees the volume's files; by default, the volume's path */
  directory: string;
}

export interface Fork {
  /** of the new volume */
  name: string;
  /** The name of a new sandbox, which the child's first checkpoint creates, as with `save_as`. A child that never saves leaves nothing. */
  sandbox: string;
  /** The child's own grant, as in ExtendVolumeRequest. The call then waits for the catalog. Where hosts need grants,
   * a child can save as `sandbox` only under a grant that names that sandbox, which its scheduler has created with no source. */
  grant: string;
}

/** Captures a volume, and makes other volumes that start from that capture. It waits for neither the catalog nor the bucket.
 * The children's VMs share their memory. A child has no `snapshot` until the capture is durable, and its own checkpoints
 * come after that. If the capture fails, each child saves those bytes itself. Where hosts need grants, the children have
 * the volume's terms, as with `fork_of`, unless they have grants of their own. After an error there are no new children, unless it is `unavailable`. */
export interface ForkVolumeRequest {
  /** As in CaptureVolumeRequest, and AwaitCapture takes its token. A repeat makes only the children that are lacking. */
  checkpoint?: CheckpointVolumeRequest;
  /** from 1 to 256 */
  children: Fork[];
  /** The token of one of the volume's earlier captures, to fork in place of a new one. Only the name, the ID and the token of
   * `checkpoint` then count. If a merge has left that capture behind, the call pins its snapshot. */
  capture: string;
  /** where hosts need grants and this one no longer holds `capture`: one that names its snapshot */
  grant: string;
}

export interface ForkVolumeResponse {
  /** in the order of the request */
  children: Volume[];
  /** the one that they start from */
  capture?: CaptureVolumeResponse;
}

export interface GetAgentStatusRequest {
}

export interface GetAgentStatusResponse {
  version: string;
  /** empty until the agent has first reached the catalog */
  holder: string;
  mount: string;
  /** the process that serves the files, and is replaced if it dies */
  serverPid: number;
  volumes: number;
  /** the server's memory */
  residentBytes: number;
  /** the features that this kernel lacks, and what follows from each */
  lacks: string[];
  problems: Problem[];
  waits: AgentWait[];
  cordoned: boolean;
  /** where it serves other hosts; empty if it fetches only from the store */
  peerAddress: string;
  /** These count stored bytes, since the server started. */
  bytesFromStore: number;
  bytesFromPeers: number;
  bytesToPeers: number;
}

/** Tells any caller how the node has identified it. */
export interface GetCallerRequest {
}

export interface GetCallerResponse {
  caller?: Caller;
  /** hosts need grants on this cluster */
  grants: boolean;
}

/** Returns a hold on a sealed layer, with its chain and fresh URLs. It never makes a new hold.
 * If the hold's shard does not answer, any node signs URLs for a proof up to a week old. */
export interface GetHoldRequest {
  hold: string;
  /** optional: from the latest renewal */
  proof: Uint8Array;
  /** asks for `shared_layers`, which costs the node some reads */
  countShared: boolean;
  /** as in PinRequest; the proof alone then gets no answer */
  durable: boolean;
  /** as in PinRequest */
  ticket: Uint8Array;
  /** restores the hold, if its shard has lost it */
  receipt: Uint8Array;
  /** set by nodes */
  caller?: Caller;
  /** set by nodes: the hold's layer, by its proof */
  provenLayer: string;
}

export interface GetHoldResponse {
  /** without `holder`; only `id` and `released`, if it is released or unconfirmed */
  hold?: Hold;
  /** root first; only `id` and `transfer`, if it is unconfirmed */
  chain: Layer[];
  renewal?: Renewal;
  /** the URLs were signed on the proof alone, so the hold may have ended */
  unconfirmed: boolean;
  /** How many of the chain's first layers other snapshots use too. Snapshots whose head is one of the last
   * two layers do not count, nor do a sandbox's last checkpoints once the one before them is deleted.
   * It is a hint for merging, and may be too high or out of date. */
  sharedLayers: number;
  /** It is unconfirmed because its shard has gone back in time and lacks it, and not because that shard is
   * down or slow. Pin the chain again before deletion resumes. */
  lost: boolean;
  /** The hold is in force, but a layer of its chain is missing or damaged. If an operator accepts that loss, the
   * hold ends, and the layers above the missing one are deleted too. Save their data before deletion resumes. */
  missing: boolean;
  /** the shard is still dropping what rests on an accepted loss, so ask again soon */
  recovering: boolean;
  /** as in PinResponse; never if it is unconfirmed */
  encryptionKey: Uint8Array;
}

export interface GetLayerRequest {
  layer: string;
  /** The store has denied the caller this layer's bytes, or has given wrong ones. The node then reads the layer
   * itself, in the background, and records only what it finds. */
  suspect: boolean;
  /** as in PinRequest */
  citedHolds: string[];
}

export interface GetLayerResponse {
  layer?: Layer;
}

/** Returns the snapshot that a name points to. It takes no hold. If a Pin then finds the snapshot
 * gone, the name has moved, so ask again. */
export interface GetNameRequest {
  name: string;
  /** as in PinRequest */
  citedHolds: string[];
}

export interface GetNameResponse {
  snapshot: string;
}

/** A namespace that was never used has a usage of zero. */
export interface GetNamespaceRequest {
  namespace: string;
  /** has every shard report first, and fails if one cannot; only for admins */
  fresh: boolean;
  /** asks for `now_unix_ms` */
  withTime: boolean;
}

export interface GetNamespaceResponse {
  namespace?: Namespace;
  /** The time by which a rule measures ages. No one machine's clock can move it ahead, and it lags after an outage. */
  nowUnixMs: number;
}

/** Only for admins. A user reads their limits with GetNamespace. */
export interface GetQuotaRequest {
  scope?: QuotaScope;
}

export interface GetQuotaResponse {
  /** as it was set */
  own?: Quota;
  /** with the defaults filled in; an absent limit is no limit */
  inForce?: Quota;
  /** absent for a default */
  usage?: Usage;
}

export interface GetSandboxRequest {
  /** its name or its ID; only its ID finds one that is in the trash */
  sandbox: string;
  /** With an ID: answer with just `id` and `deleted` if it is gone for good, or is not yours to read. `not_found` then means
   * that this catalog has never had it, as when a salvage has gone back to before its creation. */
  orGone: boolean;
  /** set by nodes */
  caller?: Caller;
}

export interface GetSnapshotRequest {
  snapshot: string;
  /** Set this before you delete others in its favour. The node reads the chain, and checks its checksums. It refuses
   * the request if a layer is lost or damaged or the key does not open, and answers `unavailable` while it cannot tell.
   * A checkpoint of a deleted sandbox gets `snapshot_deleted`. It needs the right to delete in the snapshot's namespace. */
  onlyIfIntact: boolean;
  /** With `only_if_intact`, up to 1,000 snapshots that you mean to delete in its favour. If it descends from them all,
   * the node may read only the end of each object that they all have, since damage there would be theirs too. */
  insteadOf: string[];
  /** also finds it in the trash, and then sets its `deleted`; not with `only_if_intact` */
  orTrashed: boolean;
  /** as in PinRequest */
  citedHolds: string[];
}

export interface GetSnapshotResponse {
  snapshot?: Snapshot;
  /** the whole chain, from one consistent view; reading it takes no hold */
  chain: Layer[];
  /** `only_if_intact` was set, and the node has made that check */
  intact: boolean;
  /** as in PinResponse */
  hot: boolean;
}

/** Where to send a call to save a hop. It is only a hint. A reply that took the extra hop has
 * the header Tidemark-Leader, with the URL of the node that answered. */
export interface GetTopologyRequest {
  /** Leaves out `nodes` and `leaders`, which are long in a large cluster, and names only the leaders of `shards`. */
  brief: boolean;
  shards: number[];
  /** The `version` of an earlier reply. The reply is brief if `nodes` and `leaders` are still the same. */
  knownVersion: string;
  listOpenShards: boolean;
}

export interface GetTopologyResponse {
  repository: string;
  /** URLs */
  nodes: string[];
  /** a URL for each shard, in order; empty while unknown */
  leaders: string[];
  /** the time on the clock of the node that answered, or on the store's if that is clearly earlier */
  nowUnixMs: number;
  /** only in a brief reply, and only those that are known */
  leaderOf: Record<string, string>;
  /** the one that the node speaks; 0 if that is the first */
  protocol: number;
  /** whether TakeTicket is of any use */
  issuesTickets: boolean;
  /** if asked for: those that are known to be well, and to want new layers */
  openShards: number[];
  /** identifies `nodes` and `leaders`; empty if the request was brief */
  version: string;
}

/** The credential with which a holder sends heartbeats. Once nodes refuse it, the holder's silence says nothing about its host. */
export interface HeartbeatCredential {
  id: string;
  /** of an API key, the root key that signed it */
  root: string;
  expiresUnixMs: number;
}

/** Heartbeats are optional. A holder that has sent one is expected to keep sending them, and becomes
 * a suspect if it stops. Only a suspect is ever given to the fence agent. */
export interface HeartbeatRequest {
  holder: string;
  /** the kinds of the present problems of the host's agent, such as "agent_disk_low" */
  problems: string[];
  /** The sender is an agent that takes no ticket. After a salvage, deletion waits until its holder has taken one, or is fenced. */
  agent: boolean;
  /** ignored */
  rollCall: bigint;
  /** ignored */
  sender: bigint;
  /** ignored */
  sequence: bigint;
  /** A rising number, which the sender has synced to its state directory. A directory with a lower one is a copy. */
  beat: bigint;
  /** This is the holder's last heartbeat, unless it comes back. It has no holds and no ticket, so its silence is not reported. */
  leaving: boolean;
  /** set by nodes */
  credential?: HeartbeatCredential;
}

export interface HeartbeatResponse {
  /** when to send the next */
  intervalMs: number;
}

export interface Hold {
  id: string;
  holder: string;
  layer: string;
  token: string;
  /** a retry that comes after the release says so; it never holds again */
  released: boolean;
  /** absent unless it comes from a grant */
  terms?: Terms;
  /** only for a request with a ticket; a retry may find it changed */
  settlement?: Settlement;
}

export interface Holder {
  id: string;
  host: string;
  bootId: string;
  fenced: boolean;
  /** the caller's words, or the fence agent's evidence */
  fenceReason: string;
  fencedUnixMs: number;
  /** it has sent a heartbeat, and is not fenced */
  watched: boolean;
  /** since its last heartbeat, or since shard 0 changed its leader */
  unheardMs: number;
  /** it has missed its heartbeats; it keeps its holds and is served as before */
  suspect: boolean;
  suspectSinceUnixMs: number;
  /** the outcome of the fence agent's last attempt */
  notFencedBecause: string;
  /** the present leader of shard 0 has had no heartbeat from it, so a small unheard_ms is no sign of life */
  notYetHeard: boolean;
  /** the highest that its heartbeats are known to have carried */
  beat: bigint;
  /** absent if the fence agent did it, or the cluster has no credentials */
  fencedBy?: Actor;
}

export interface HostPeer {
  address: string;
  zone: string;
}

export interface ImageSource {
  /** Like "oci:DIR:TAG", "oci-archive:FILE", "docker-archive:FILE" or "docker://REGISTRY/NAME:TAG". An agent needs absolute paths. */
  source: string;
  /** such as "linux/arm64"; by default, that of the machine that imports */
  platform: string;
  /** These two are for a registry, and are not kept. The default is what `docker login` has stored on that machine. */
  username: string;
  password: string;
}

/** Publishes a snapshot whose file `disk` is an ext4 file system with an image's files. If they need a
 * larger disk, the error is `does_not_fit`, and nothing has been uploaded. An agent runs one import at a time. */
export interface ImportImageRequest {
  image?: ImageSource;
  /** the disk's: a multiple of 4 KiB, from 16 MiB to 1 TiB */
  size: number;
  /** if set, the snapshot also has a file `memory` with so many zeros */
  memoryBytes: number;
  /** An imported snapshot with which to share layers. The default is the one in the grant, or else the best in the
   * namespace, if the agent may list that. A base that does not fit the image is ignored. */
  base: string;
  namespace: string;
  labels: Record<string, string>;
  /** the snapshot expires after this long, unless it has a name; 0 is never */
  ttlMs: number;
  /** Where hosts need grants: one with the namespace, and with the base if there is one. Later imports find this
   * snapshot only if the grant's host labels have `tidemark.image.root` and `tidemark.image.stages`. */
  grant: string;
  /** Any string of up to 128 bytes that is new for each call. For a day, a repeat gets the snapshot that it has made. If it
   * has made none, a repeat begins again, and may need a new grant. Without a token, each call makes a snapshot. */
  token: string;
  /** as in OpenVolumeRequest */
  startedUnixMs: number;
}

export interface ImportImageResponse {
  snapshot?: Snapshot;
}

/** Reads an image's description, and none of its layers. */
export interface InspectImageRequest {
  image?: ImageSource;
  /** as in ImportImageRequest */
  size: number;
}

export interface InspectImageResponse {
  /** the digest of its configuration */
  id: string;
  /** A name for its disk after each of its layers. An import's label `tidemark.image.root` has the first, and `tidemark.image.stages`
   * has those that it has stored, between dots. The best base is the newest snapshot that has stored the latest of these. */
  stages: string[];
  /** its JSON, with its entry point and its environment */
  config: string;
}

export interface Layer {
  id: string;
  /** empty for a root */
  parent: string;
  spec?: LayerSpec;
  state: LayerState;
  /** the object's key in the bucket; later parts have it with ".001", ".002" and so on, unless they are spread */
  key: string;
  /** only when the request set `presign` */
  transfer?: Transfer;
}

export interface LayerReaders {
  /** up to 256 places in the reply's `peers`, the earliest reader first */
  peers: number[];
}

/** What a layer is, fixed before its bytes are uploaded. */
export interface LayerSpec {
  /** "memory", "disk", or another name of the caller's. That of an encrypted layer ends with ";key="
   * and a check of its key; see docs/how-to/encryption.md. */
  kind: string;
  /** of the stored bytes */
  size: number;
  /** the hash of the stored bytes, in hex; with parts, the hash of their concatenated SHA-256s */
  sha256: string;
  /** Set for a layer in parts, each an object of its own, which a layer above 5 GiB needs. It is a
   * power of two from 64 KiB to 4 GiB, and all parts but the last have this size. A layer has
   * at most 32 parts, or 512 of 4 GiB. */
  partSize: number;
  /** in hex, one for each part; in requests only */
  partSha256: string[];
  /** The parts take turns among eight key prefixes, so that more hosts can read them at once. A repository
   * with 1, 2 or 4 buckets grants that to a layer in parts, and the reply says whether it has. */
  spread: boolean;
}

export interface Leftover {
  /** a sandbox's name, an ID, or a snapshot's name */
  what: string;
  /** "running": the sandbox has a writer. "changed": it was opened, named or undeleted meanwhile.
   * "named": the snapshot has a name of another namespace. "name": the name's snapshot is still there.
   * "undeleted": it has come back from the trash, so only a deletion that states its count can take it. */
  why: string;
  /** with "undeleted": that count */
  undeletions: bigint;
}

export interface ListApiKeysRequest {
  pageToken: string;
}

export interface ListApiKeysResponse {
  keys: ApiKey[];
  nextPageToken: string;
}

/** Lists the checkpoints that are not deleted, oldest first. */
export interface ListCheckpointsRequest {
  /** its ID */
  sandbox: string;
  pageSize: number;
  pageToken: string;
  /** set by nodes */
  caller?: Caller;
}

/** The calls that this node has denied, oldest first. Ask every node for the whole record. A reply
 * may be incomplete. Ask again, starting just after the time of its last entry, until a reply is
 * empty. */
export interface ListDenialsRequest {
  sinceUnixMs: number;
}

export interface ListDenialsResponse {
  denials: Denial[];
}

/** Reads a namespace's events, which are kept for `log.keep`. Those of one snapshot, sandbox or host come in order.
 * A request with no cursor returns only a cursor. It fails with `cursor_expired` if events after the cursor may be gone. */
export interface ListEventsRequest {
  namespace: string;
  /** from an earlier reply for this namespace */
  cursor: string;
  /** with no cursor: begin at the present, and not at the oldest event that is kept */
  fromNow: boolean;
  pageSize: number;
}

export interface ListEventsResponse {
  events: Event[];
  /** it follows these events; keep it even if there are none */
  cursor: string;
  /** ask again at once; otherwise you have all that was acknowledged before this call */
  more: boolean;
}

/** Lists holders. A rebooted host uses this to find the holders of its earlier boots. */
export interface ListHoldersRequest {
  /** if it ends in a slash, all hosts that start with it, such as "web-17/cli" */
  host: string;
  pageSize: number;
  pageToken: string;
}

export interface ListHoldersResponse {
  holders: Holder[];
  nextPageToken: string;
}

export interface ListHoldsRequest {
  holder: string;
  pageSize: number;
  pageToken: string;
}

export interface ListHoldsResponse {
  holds: Hold[];
  nextPageToken: string;
  /** These shards have stopped uncleanly, and not every holder with a ticket has restored its holds yet. If any page names one,
   * the listing may lack such a holder's latest holds there, or show some that it has released. `tidemark status` names those holders. */
  shardsInDoubt: number[];
}

export interface ListNamesRequest {
  prefix: string;
  /** only the names of this one */
  snapshot: string;
  pageSize: number;
  pageToken: string;
}

export interface ListNamesResponse {
  names: Name[];
  nextPageToken: string;
  /** This page leaves out a name of `snapshot` that you may not see. It is set only if you may delete that snapshot, whose deletion would be refused. */
  hasHidden: boolean;
}

/** Lists namespaces in the order of their names. A user is shown only their own. */
export interface ListNamespacesRequest {
  prefix: string;
  pageSize: number;
  pageToken: string;
  /** only these, and even if they use nothing */
  namespaces: string[];
  /** Lists only the names of those that have snapshots, and is not behind as usage is. They come shard by
   * shard, so a name may come more than once. It has no effect together with `namespaces`. */
  withSnapshots: boolean;
  /** with `with_snapshots`: lists those that have snapshots in the trash instead */
  trashed: boolean;
}

export interface ListNamespacesResponse {
  namespaces: Namespace[];
  nextPageToken: string;
}

/** Lists the credentials that this node refuses at present. */
export interface ListRevokedRequest {
}

export interface ListRevokedResponse {
  credentials: string[];
  /** the time by the store's clock, as far as this node knows it */
  nowUnixMs: number;
  /** The node has only its own disk's word for the list, because since it started it has reached
   * neither the store nor enough other nodes. */
  unconfirmed: boolean;
}

export interface ListSandboxesRequest {
  namespace: string;
  /** lists those in the trash instead */
  deleted: boolean;
  pageSize: number;
  pageToken: string;
  /** Lists only those that this host has open, or had open when it was fenced and nobody has opened since. The latter have no `writer`.
   * With no `namespace`, it covers all that the caller may read. It reads every sandbox, so go on even after an empty page. */
  host: string;
  /** With either of these, go on even after an empty page too.
   * only those that have all of these */
  labels: Record<string, string>;
  /** only the forks of the sandbox with this ID */
  parent: string;
  /** set by nodes */
  caller?: Caller;
}

export interface ListSandboxesResponse {
  sandboxes: Sandbox[];
  nextPageToken: string;
}

export interface ListSnapshotsRequest {
  namespace: string;
  pageSize: number;
  pageToken: string;
  /** only snapshots that have all of these */
  labels: Record<string, string>;
  /** it costs a few more reads for each */
  sizes: boolean;
  /** lists the namespace's trash instead */
  trashed: boolean;
  /** also list the snapshots that are `missing` */
  withMissing: boolean;
  /** Set this if you delete all but the newest snapshots. The listing waits while a shard is
   * dropping lost layers or cannot read a layer, and is refused while one has an alarm for a layer, since it could then show
   * snapshots that cannot be restored. */
  onlyIfIntact: boolean;
  /** Says that the caller needs to know which writers are open, which is not recorded. Together with `with_missing`, or with
   * both `only_if_intact` and `sizes`, it is refused, since such a caller would delete the checkpoints of running volumes. */
  knowsWriters: boolean;
  /** asks for `finished_push`, which may cost a few more reads for each */
  findPushes: boolean;
}

export interface ListSnapshotsResponse {
  snapshots: Snapshot[];
  nextPageToken: string;
  /** only between nodes: how many checkpoints the page would otherwise have had */
  leftOut: number;
  /** the ID of the last of those */
  lastLeftOut: string;
}

export interface ListVolumesRequest {
  /** If set, volumes that were made after this time of the host's clock are left out. A call that looks
   * an ID up sends its own start, so that a repeat of the lookup finds no later volume of the same name.
   * Such a lookup does not wait for the stores in shared mappings, so `dirty_bytes` may lack them. */
  startedUnixMs: number;
  /** if set, other volumes are left out, unless the agent is of an earlier release */
  name: string;
}

export interface ListVolumesResponse {
  volumes: Volume[];
}

/** One step of one writer. A push is a writer of one step. */
export interface Mark {
  writer: string;
  step: number;
}

/** A name, such as "python:latest" or "team/app:1.2", always points to a snapshot that is not
 * deleted. Names belong to the whole repository, not to a namespace. */
export interface Name {
  name: string;
  snapshot: string;
}

export interface Namespace {
  name: string;
  usage?: Usage;
  /** the limits in force, with the defaults filled in; an absent one is no limit */
  quota?: Quota;
  /** absent if it has none */
  retention?: RetentionRule;
  /** see SetTrash */
  leastTrashMs: number;
}

/** These are as in CreateSandboxRequest. A grant for the request names all three. */
export interface NewSandbox {
  name: string;
  /** required */
  source: string;
  ttlMs: number;
}

/** Leaves the saved VM out, so that the snapshot is one to boot from. Its memory file is all zeros,
 * and none of its layers has the earlier bytes. */
export interface NoVm {
}

/** Makes a snapshot's files appear under the name. Their bytes are fetched as they are read. If a
 * request with the same token and fields has already opened the name, the reply is that volume as it
 * is now. If a different request has, the error is `already_exists`. For a day after the volume is closed, a repeat gets `token_expired`. */
export interface OpenVolumeRequest {
  name: string;
  /** an ID or a name */
  snapshot: string;
  /** The file that a VM will map as its memory. It is read-only, and `NAME.diff` beside it takes
   * the changes. By default it is the file called "memory", if there is one. With "", every file
   * is plainly writable. */
  memory?: string;
  /** A snapshot of a VM is refused with `does_not_fit` if this host's CPU lacks something that the
   * VM had. If the VMM is given here, as in "firecracker/1.15.0", its release must match too. */
  vmm: string;
  /** open it even if it does not fit */
  force: boolean;
  /** Where hosts need grants, give one of these two; see docs/how-to/grants.md.
   * it names the snapshot, so `snapshot` may be left out */
  grant: string;
  /** An open volume, whose terms this one inherits. The snapshot must be in its chain, and is by default its latest. */
  forkOf: string;
  /** if set, a later volume with the name `fork_of` is not forked */
  forkOfId: bigint;
  /** Any string that is new for each call, and the same in its repeats. The SDKs and the command line
   * always send one. Without it, a repeat looks like a new call, and is refused once the agent has answered. */
  token: string;
  /** When the call was first tried, by this host's clock. The volume's checkpoints displace nothing that others have saved
   * since. The SDKs and the command line always send it. The default is when the agent reads the request. A repeat may have another. */
  startedUnixMs: number;
  /** A sandbox's name or ID, in place of a snapshot. The volume starts from its head and becomes its writer; see sandbox.proto.
   * The request needs a token. This field and the next may be left out if the grant has them. */
  sandbox: string;
  /** the generation of the sandbox's present writer, to depose it */
  takeOver: bigint;
  /** A snapshot or a sandbox, by its ID or its name. `sandbox` is then a name, and is first created from this, as by
   * CreateSandbox. That takes half as long as the two calls. This field and the next may be left out if the grant has them. */
  source: string;
  /** only with `source`; as in CreateSandboxRequest */
  ttlMs: number;
  /** Every answered open is promised. With this, a repeat of the call fails if the place has ended since, which takes one
   * more call to the nodes. After `unavailable`, the volume may be open, so repeat the call or close it. */
  durable: boolean;
}

export interface OpenVolumeResponse {
  volume?: Volume;
}

/** A sandbox as its writer opened it. A retry gets the same numbers, even after a takeover. */
export interface OpenedSandbox {
  id: string;
  name: string;
  generation: bigint;
  sequence: bigint;
  /** as in Sandbox */
  head: string;
  /** Ask ConfirmSandbox before you rely on the place. Only a repeat whose place has ended says this, or the answer to `early_hold`. */
  provisional: boolean;
  /** always empty */
  receipt: Uint8Array;
  /** of the place; only with a ticket */
  settlement?: Settlement;
  /** only from an agent: it has learnt that the volume is no longer the writer */
  deposed: boolean;
  /** only for `new_sandbox`; as in SandboxResponse */
  anchors: number;
}

/** A chain of sealed layers in a quarter of the bytes, root first. The Go SDK unpacks it. */
export interface PackedChain {
  repository: string;
  shards: number[];
  /** each as its difference from the one before */
  serials: number[];
  kindNames: string[];
  /** indexes into kind_names */
  kinds: number[];
  sizes: number[];
  /** 32 bytes each */
  sha256s: Uint8Array;
  /** empty if no layer is in parts */
  partSizes: number[];
  /** likewise */
  spread: boolean[];
}

/** The URLs of a chain in a tenth of the bytes, root first, and one for each part of a layer.
 * An object's URL is a prefix, its key, a query, and its signature in hex. The Go SDK unpacks them. */
export interface PackedURLs {
  prefixes: string[];
  /** one for each prefix */
  queries: string[];
  /** for each object, the index of its prefix and query */
  places: number[];
  /** 32 bytes each */
  signatures: Uint8Array;
}

/** Pin is a low-level call. Its caller must release the hold, and replace it if a salvage loses it, as "After a
 * recovery" in docs/how-to/api.md says. To read a snapshot, open a volume or use the Go SDK's Hold, which do both. */
export interface PinRequest {
  token: string;
  holder: string;
  snapshot?: string;
  layer?: string;
  /** The ID of a sandbox. The holder becomes its writer, and the hold is on its head. See sandbox.proto. */
  sandbox?: string;
  /** As CreateSandbox and then `sandbox`, with one write to the bucket for both. If the open is refused, the sandbox may exist. */
  newSandbox?: NewSandbox;
  /** the generation of the sandbox's present writer, to depose it */
  takeOver: bigint;
  /** For an open with a ticket. Its hold is then granted as early as a pin's, and `opened` is provisional until ConfirmSandbox
   * succeeds. If that fails, or `opened` is missing, repeat the open without this. Release the first hold unless you get it again. */
  earlyHold: boolean;
  /** if set, the sandbox is not found unless it has this name */
  sandboxName: string;
  /** in the repeat of an open, that of its first reply; it restores the open if the shard has lost it */
  receipt: Uint8Array;
  /** asks for URLs and a renewal too; a retry with the same token may change it */
  presign: boolean;
  /** lets the node send packed_urls in place of each layer's transfer; a retry may change it */
  packUrls: boolean;
  /** lets the node send packed_chain in place of chain, unless it sends transfers; a retry may
   * change it */
  packed: boolean;
  /** A host needs a grant, or cites holds; see docs/how-to/grants.md. A retry with the same token
   * may leave out both. A grant names this request's token and snapshot. */
  grant: string;
  /** Up to three live holds of the caller's, which together have the layers that the request names.
   * A new hold inherits the terms of the first. A user cites holds too, except to pin a snapshot. */
  citedHolds: string[];
  /** set by nodes */
  caller?: Caller;
  /** A hold of the caller's that GetHold has called lost, and its proof. Until deletion resumes, they allow a pin
   * of that hold's layer where the cited holds do not. A hold that a host gets in that way is only for reading. */
  lostHold: string;
  lostProof: Uint8Array;
  /** The ID of a sandbox whose `base_layer` is `layer`. Whoever may read that sandbox then needs no cited hold
   * and no key. The pin opens nothing. It is not compared when the token is retried. */
  citedSandbox: string;
  /** The key of an encrypted `layer`. It may be left out if a snapshot or a hold has that very layer
   * as its head. It is not compared when the token is retried. */
  encryptionKey: Uint8Array;
  /** Answers only once the bucket has the hold, so that it outlasts the loss of every catalog disk. A retry may change it.
   * A request with no ticket waits anyway. */
  durable: boolean;
  /** from TakeTicket; a retry may change it */
  ticket: Uint8Array;
  /** Says that the sender has given the request up, and repeats it only to release its hold.
   * The answer may then be early without a ticket, so do not use that hold. */
  unwanted: boolean;
  /** After a crash, a pin with a ticket and a token from before gets `unavailable` until its receipt is presented, or the
   * ticket has answered the roll call. The Go SDK skips that wait with this, since it compares each answer with its receipts. */
  checksReceipts: boolean;
}

export interface PinResponse {
  hold?: Hold;
  /** only if the request named a sandbox */
  opened?: OpenedSandbox;
  /** those of the pinned snapshot, with its own first; see PublishRequest */
  marks: Mark[];
  /** root first; empty if the hold is released */
  chain: Layer[];
  /** only with URLs */
  renewal?: Renewal;
  packedUrls?: PackedURLs;
  packedChain?: PackedChain;
  /** the key of the last layer, if that is encrypted; it decrypts the whole chain */
  encryptionKey: Uint8Array;
  /** Many build on the held layer, so its children are best spread over the shards. See AddLayersRequest. */
  popular: boolean;
  /** The snapshot is pinned so often that its shard is busy. For the next minute, let the tokens of its pins name other shards. */
  hot: boolean;
  /** only between shards: the date of the latest snapshot of the chain */
  publishedUnixMs: number;
}

/** Says what deleting some snapshots, or all that a namespace has, would free once they have left the trash. It changes nothing.
 * A layer does not count if any other snapshot, sandbox, upload or hold needs it now. */
export interface PlanDeletionRequest {
  namespace: string;
  /** up to 10,000 IDs; any that is gone, or is of another namespace, is ignored */
  snapshots: string[];
  /** in place of `snapshots`: all snapshots and sandboxes, also those that run or are in the trash */
  everything: boolean;
}

export interface PlanDeletionResponse {
  /** whichever namespace pays for them */
  freedBytes: number;
  freedLayers: number;
  /** how many it has found */
  snapshots: number;
  sandboxes: number;
  /** a shard has more than a million, so more may be freed */
  incomplete: boolean;
}

/** A dry run. It says what a rule and the snapshots' own expiries would delete now, and changes nothing. */
export interface PlanRetentionRequest {
  namespace: string;
  /** absent means the namespace's present rule, if it has one */
  rule?: RetentionRule;
}

export interface PlanRetentionResponse {
  /** snapshots of the namespace */
  examined: number;
  /** how many the rule would delete */
  byRule: number;
  /** how many have expired, and would be deleted */
  byExpiry: number;
  /** how many more are spared only because they have a name */
  named: number;
  /** the newest of those that would be deleted, newest first: up to 1,000, or about 1 MiB */
  snapshots: Snapshot[];
  /** it ran out of time or memory, so more may be deleted than it says */
  incomplete: boolean;
  /** how many the rule keeps on abandoned branches */
  abandoned: number;
  /** the newest of those, with the same order and limits */
  abandonedSnapshots: Snapshot[];
}

/** Says how to start QEMU on a volume, and lets checkpoints of the volume find that QEMU.
 * `tidemark volume qemu` calls this. It refuses to resume a VM that another release of QEMU has
 * saved, or whose volume has changed since it was opened. */
export interface PrepareQemuRequest {
  name: string;
  /** as in CheckpointVolumeRequest */
  id: bigint;
  /** QEMU's, such as "7.2.22" */
  version: string;
  /** resume it even if another release has saved it */
  force: boolean;
}

export interface PrepareQemuResponse {
  /** the path of the file to map, with share=off; it can be opened only for reading */
  memory: string;
  memoryBytes: number;
  /** the path at which QEMU is to serve QMP */
  socket: string;
  /** the path of the stream for -incoming, or empty if the VM is to boot */
  state: string;
  /** the saved VM has the device vmgenid, through which its guest learns to reseed its randomness */
  hasGenerationId: boolean;
}

/** Something that an operator should know about. docs/how-to/monitoring.md lists the kinds. */
export interface Problem {
  kind: string;
  what: string;
  advice: string;
}

/** How far one shard has shipped its log. The numbers of different groups cannot be compared. */
export interface Progress {
  shard: number;
  /** It rises whenever the shard starts with no majority of its replicas running. Journal each new one,
   * and then treat a reply that awaits a lower one as no reply. */
  group: bigint;
  shippedBelow: bigint;
  /** 0 if the bucket has all that this reply needs of the shard. Otherwise it has that
   * once any reply of the same shard and group has a `shipped_below` above this. */
  awaits: bigint;
}

/** Runs a rule once, and deletes up to 10,000 of the snapshots that it makes due, oldest first. It may be repeated.
 * Unlike a namespace's rule, it also selects snapshots that have an expiry, but never in favour of one that expires sooner.
 * Go on while there is a `next_page_token`, even after an empty page. Later pages may leave out what has become due since the first.
 * With `keep_last` it is refused while layers are missing or damaged. */
export interface PruneRequest {
  namespace: string;
  rule?: RetentionRule;
  /** allows a rule with neither `older_than_ms` nor `keep_last`, which selects all that have its labels */
  keepNone: boolean;
  dryRun: boolean;
  /** if there are any, deletes no snapshots but these, such as one page of a dry run */
  only: string[];
  /** if set, ages count up to this time at the latest */
  nowUnixMs: number;
  pageToken: string;
  /** otherwise each deletion can be undone for 30 minutes */
  skipTrash: boolean;
  /** set by nodes */
  caller?: Caller;
}

export interface PruneResponse {
  /** those that were due, and those of `only` that were still there */
  snapshots: Pruned[];
  nextPageToken: string;
  /** how many have the rule's labels; with `only`, this and `abandoned` may count just those that matter to it */
  examined: number;
  /** how many are kept on abandoned branches */
  abandoned: number;
  /** the time up to which ages counted; see GetNamespaceResponse */
  nowUnixMs: number;
  /** It could not judge them all in 40 s or, without `only`, in its memory, so more may be due.
   * A deletion with `only` lists those as `spared` instead. */
  incomplete: boolean;
}

export interface Pruned {
  /** with its size in a dry run */
  snapshot?: Snapshot;
  /** "deleted"; "due" in a dry run; "named" if only a name keeps it; or "spared" if it or a successor has changed meanwhile.
   * The SDKs add "gone", if somebody else has deleted it, or a try whose reply was lost. */
  outcome: string;
  /** if it is named and in `only`: its successors, just checked, for DeleteSnapshotRequest */
  inFavourOf: string[];
}

export interface PublishRequest {
  token: string;
  holder: string;
  head: string;
  namespace: string;
  labels: Record<string, string>;
  /** A new snapshot is always dated after the snapshots of its ancestors. This field names one more
   * snapshot, or a layer with snapshots, that it must be dated after. Those may already be deleted.
   * Set it when a checkpoint does not descend from the one before, as after a merge. */
  follows: string;
  /** The ID of a snapshot that has the same content, namespace and labels. The new one keeps
   * its age. If it has been deleted, the request is refused with snapshot_deleted. */
  copyOf: string;
  /** For a snapshot from another repository: the earlier time at which it was published there. It is dated then, so it displaces
   * nothing newer, and rules count its age from then. It is still dated after its ancestors. Not for a copy or a checkpoint. */
  createdUnixMs: number;
  /** the snapshot expires after this long; 0 is never. A copy keeps the expiry of its original. */
  ttlMs: number;
  /** When the snapshot's writer began; see `began_confirmed` for the clock. A writer is one push, or a volume from its
   * opening to its closing. Take the time before you choose the parent or read any data. A push displaces
   * the pushes that were published before then.
   * The default is the time since which the holder has held `head`, its parent or the layer in `follows`, or what it made
   * those from. A push with no beginning is finished only once its holder no longer holds `head`.
   * This and the next six are not compared when the token is retried, and a copy has those of its original. */
  beganUnixMs: number;
  /** a name for a writer that publishes more than once; it must be unique among the holder's */
  writer: string;
  /** it rises with each snapshot of that writer */
  step: number;
  /** The holder under which the writer first published, if its host has registered again since. It then stays the same writer. */
  firstHolder: string;
  /** Says that the writer first called GetTopology, and that `began_unix_ms` is the earlier of its own time and `now_unix_ms` of the reply.
   * Otherwise that time is by the clock that made the token, and is only as right as that clock was. */
  beganConfirmed: boolean;
  /** The marks in the reply to the pin with which the writer began. The snapshot displaces those from which it descends.
   * If there are none, the node takes those of the snapshot that it follows, or else of the last snapshot on its chain,
   * unless the request has a beginning and no writer. */
  marks: Mark[];
  /** the writer begins a line of its own, and displaces none of the snapshots from which it descends */
  fork: boolean;
  /** makes the snapshot the head of a sandbox, in the same decision */
  checkpoint?: SandboxCheckpoint;
  /** as in SealRequest; a retry with the same token may change it */
  uploaded: boolean;
  /** As in PinRequest. Under a grant, `namespace` and `labels` may be left out, and are those of the terms. */
  citedHolds: string[];
  /** set by nodes */
  caller?: Caller;
  /** of `head`, as in PinRequest; the snapshot keeps it */
  encryptionKey: Uint8Array;
}

export interface PublishResponse {
  snapshot?: Snapshot;
  /** only if its checkpoint has set `stay_open` */
  opened?: OpenedSandbox;
}

/** A running QEMU that maps the volume's memory file with share=off. */
export interface Qemu {
  /** the absolute path of a QMP socket that no other program keeps open */
  socket: string;
}

/** Limits on usage. A limit that is absent is inherited from the default, and -1 means no limit.
 * A request that would pass one is refused with `quota_exceeded`. No quota refuses a pin, a release,
 * a seal or a deletion. Usage can pass a limit by at most a tenth; names and holders never pass it.
 * Layers with `merge` have twice the limit on bytes. */
export interface Quota {
  /** limits stored_bytes and open_upload_bytes together */
  bytes?: number;
  /** only for a namespace */
  snapshots?: number;
  /** only for a namespace */
  names?: number;
  openUploads?: number;
  /** only for a host */
  holders?: number;
}

/** Whom a quota is for. Set exactly one field. */
export interface QuotaScope {
  namespace?: string;
  /** a machine, such as "web-17", together with its parts, such as "web-17/cli" */
  host?: string;
  /** for each namespace that has no such limit of its own */
  namespaceDefault?: boolean;
  /** the default for each host that has no such limit of its own */
  hostDefault?: boolean;
}

/** A holder is one boot of one host. The same host and boot_id give the same holder, so an agent
 * that restarts keeps its holds. A new boot_id gives a new holder and fences nobody. */
export interface RegisterHostRequest {
  host: string;
  bootId: string;
  /** A new holder is refused with `quota_exceeded` once its machine has used half of its quota of holders. */
  leaveRoom: boolean;
  /** The command line sends this in place of heartbeats, which would have a killed command's machine powered off. */
  command: CommandState;
}

export interface RegisterHostResponse {
  holder: string;
  /** the holder is refused for good, so register with another `boot_id` */
  fenced: boolean;
  /** when to repeat COMMAND_STATE_RUNNING */
  intervalMs: number;
}

/** Idempotent: releasing a released or forgotten hold succeeds. */
export interface ReleaseRequest {
  hold: string;
  /** nodes set this for an admin, whatever the caller says; see `for_another` */
  byOperator: boolean;
  /** as in PinRequest */
  durable: boolean;
  /** Set this if the hold is not your own. The request is then checked as FenceHost is, and so needs shard 0. */
  forAnother: boolean;
  /** with `for_another`: as `token` in FenceHostRequest */
  forAnotherToken: string;
  /** as in PinRequest */
  ticket: Uint8Array;
  /** of the hold, unless it is settled; if the hold was lost, this ends whatever its token has made since */
  receipt: Uint8Array;
}

export interface ReleaseResponse {
  /** only with a ticket; repeat the release until it is settled */
  settlement?: Settlement;
}

/** When and how to get the next URLs for a hold, with GetHold. */
export interface Renewal {
  /** when to renew, which is long before these URLs expire */
  afterMs: number;
  /** signed evidence of the hold; keep it as secret as the URLs */
  proof: Uint8Array;
}

/** Which snapshots of a namespace the cluster deletes by itself. A snapshot goes only if it is
 * older than `older_than_ms` and also not among the newest `keep_last`. Set at least one of the two.
 * A rule spares named snapshots, and ignores those that have an expiry of their own. */
export interface RetentionRule {
  /** only snapshots that have all of these */
  labels: Record<string, string>;
  olderThanMs: number;
  /** A snapshot stays until this many displace it. Those are its descendants and, if it is a push, later pushes.
   * A sandbox's checkpoint is displaced only by that sandbox's later ones.
   * Snapshots of the same age, such as one and its squashed copy, count as one. */
  keepLast: number;
  /** The name of a label, such as "sandbox". Then `keep_last` counts for each of its values,
   * and snapshots without that label are left alone. */
  perLabel: string;
  /** If a rule has neither `labels` nor `per_label`, another writer's snapshot displaces only those
   * that have exactly its labels. This lifts that limit. */
  acrossLabels: boolean;
  /** Deletes an abandoned branch once its last snapshot is this old. A branch is abandoned if a snapshot that counts
   * against it is dated later, and does not displace it. That may be a stale host's, so the default of 0 keeps such branches. */
  abandonedAfterMs: number;
}

/** Ends an enrolment. Settle or release every grant first, and repeat this until it succeeds. */
export interface ReturnTicketRequest {
  holder: string;
  /** the token of TakeTicket, whether or not that was answered */
  enrolment: string;
}

export interface ReturnTicketResponse {
}

/** Revokes a credential for ever. Repeating the call is harmless. After the reply this node refuses
 * the credential, and every other node does within six seconds. If most of the nodes cannot be told,
 * the error is `unavailable`, although the revocation is stored and takes effect wherever the bucket is in reach.
 * It fences nobody, and releases no hold. */
export interface RevokeRequest {
  /** The ID of a certificate, such as "host-9f2c41d07be35a6c88d1", or of an API key, such as
   * "key-5d0c9a7e41b2f3860c17". For a grant it is "grant-" and the grant's token. */
  credential: string;
  /** set by a node that has put the revocation into the bucket, and tells the others */
  stored: boolean;
}

export interface RevokeResponse {
}

/** Publishes an earlier checkpoint's layers again, under the next sequence. It deposes the writer, if there is one. */
export interface RollBackSandboxRequest {
  token: string;
  /** its ID */
  sandbox: string;
  expectedGeneration: bigint;
  expectedSequence: bigint;
  toSequence: bigint;
  /** set by nodes */
  caller?: Caller;
}

/** Takes a volume back to an earlier state, and drops what was written since its last capture or checkpoint. It kills the
 * volume's VMM if the agent has started or attached that, and is refused with `volume_in_use` while any other uses the volume.
 * 
 * The volume keeps its name, its sandbox, its terms and its schedule, and gets a new ID. Start its VM as after an open.
 * Its waiting captures still become durable. The rollback follows them as one more capture, and only then moves a sandbox's head.
 * The call waits for the catalog only if the host no longer holds the target. Under a grant, a sandbox needs `may_roll_back`
 * until the rollback is durable. */
export interface RollBackVolumeRequest {
  name: string;
  /** as in CheckpointVolumeRequest */
  id: bigint;
  /** as in CaptureVolumeRequest */
  token: string;
  /** the token of one of its captures, which need not be durable */
  capture?: string;
  /** the ID of one of its checkpoints, or of its sandbox's */
  snapshot?: string;
  /** the point at which it was forked or opened */
  start?: boolean;
  /** For the rollback's checkpoint. A volume that writes no sandbox has those of its last checkpoint by default. */
  labels: Record<string, string>;
  /** where hosts need grants and this one no longer holds the target: one that names that snapshot */
  grant: string;
}

export interface RollBackVolumeResponse {
  volume?: Volume;
  /** For AwaitCapture. It is absent if the volume has gone back to its start before any checkpoint, and so has nothing to save. */
  capture?: CaptureVolumeResponse;
}

export interface Sandbox {
  id: string;
  /** its namespace, a slash, and a name of its own, as in "acme/box" */
  name: string;
  namespace: string;
  /** It rises with every open, push, rollback and deletion, by any amount. It never repeats. */
  generation: bigint;
  /** the number of its last checkpoint, or 0 if it has had none */
  sequence: bigint;
  /** The snapshot that an open starts from. Until the first checkpoint, it is the one from which the sandbox
   * was created. That snapshot may be deleted, since the sandbox keeps its layers. */
  head: string;
  /** until the first checkpoint: the top layer of `head`, for a pin with `cited_sandbox` */
  baseLayer: string;
  /** the holder that has it open; empty if there is none, or that one is fenced */
  writer: string;
  writerHost: string;
  createdUnixMs: number;
  /** it is deleted after this time, once it has no writer; 0 is never */
  expiresUnixMs: number;
  /** how often the expiry has been set since the creation */
  expiryVersion: number;
  deleted: boolean;
  /** if it is in the trash: the time until which its deletion can be undone */
  trashedUntilUnixMs: number;
  /** if it is in the trash: when it was deleted */
  deletedUnixMs: number;
  /** how often it, or one of its checkpoints, has come back from the trash */
  undeletions: bigint;
  /** as it was created with */
  labels: Record<string, string>;
  /** the ID of the sandbox from which it was forked, which may be gone; empty if it was made from a snapshot */
  parent: string;
  /** The stored size of the layers that its head has beyond those of its source. */
  ownBytes: number;
}

/** The condition on which a publish moves a sandbox's head. */
export interface SandboxCheckpoint {
  /** its ID */
  sandbox: string;
  /** From the writer's open. With 0, the sandbox must have no writer, and is opened and closed in this same decision. */
  generation: bigint;
  /** that of the head which this checkpoint replaces */
  expectedSequence: bigint;
  /** with a generation of 0, leaves the holder as the writer; the sandbox must be empty */
  stayOpen: boolean;
  /** if set, the sandbox is not found unless it has this name */
  name: string;
  /** Says that it takes the sandbox back to earlier files. Under a grant, that needs `may_roll_back`. */
  rollsBack: boolean;
  /** ignored */
  receipt: Uint8Array;
}

/** The sandbox as it is now, which for a retry may be later than the request left it. */
export interface SandboxResponse {
  /** only `id` and `deleted`, if nothing is left of it */
  sandbox?: Sandbox;
  /** only for a request by name: how many shards resolve names, by which the Go SDK finds the right node */
  anchors: number;
}

/** What a call for one sandbox would have answered. After `unavailable` or `overloaded`, repeat the call with its token. */
export interface SandboxResult {
  /** only after a success */
  sandbox?: Sandbox;
  /** These describe an error, as ErrorDetail does. */
  reason: string;
  cause: string;
  message: string;
}

export interface SandboxesResponse {
  /** in the order of the request */
  results: SandboxResult[];
}

/** Has the agent take checkpoints by itself, through its restarts, until the volume is closed. It skips one if the
 * volume has no VMM, and all its changes are in a snapshot that will not expire.
 * A failure shows among the agent's problems until a later checkpoint succeeds.
 * The call replaces the volume's schedule. Repeating it does not put the next checkpoint off. */
export interface ScheduleCheckpointsRequest {
  /** with no `token`, `last`, `accept_loss` or `save_as`; only a sandbox's may have `ttl_ms` */
  checkpoint?: CheckpointVolumeRequest;
  /** from the end of one to the start of the next, between a second and a year; 0 ends the schedule */
  everyMs: number;
}

export interface ScheduleCheckpointsResponse {
}

/** Verifies the stored bytes of the layer and of its open ancestors, and makes them pinnable.
 * Idempotent. Publish does this by itself. */
export interface SealRequest {
  layer: string;
  /** The store has confirmed each upload, with a success or a 412. If it then denies an object, the answer is
   * `unavailable` and not `layer_not_sealed`. Leave it out to have the store believed, as after some minutes. */
  uploaded: boolean;
  /** as in PinRequest */
  citedHolds: string[];
  /** set by nodes */
  caller?: Caller;
}

export interface SealResponse {
}

/** A cordoned agent refuses new volumes with `host_cordoned`, even after a reboot, and serves those that it has.
 * The reply waits for the opens that have begun, so a listing after it has every volume. */
export interface SetCordonRequest {
  cordoned: boolean;
}

export interface SetCordonResponse {
}

/** Changes when a snapshot expires. An expired snapshot is deleted as soon as it has no name.
 * 
 * A namespace's retention rule ignores a snapshot while it has an expiry, and may delete it at once
 * when the expiry is removed. So if the rule covers the snapshot, the removal is refused with
 * `invalid_argument`, unless `accept_retention` is set. To keep a snapshot for good, give it a name. */
export interface SetExpiryRequest {
  token: string;
  snapshot: string;
  /** from now; 0 removes the expiry */
  ttlMs: number;
  /** remove the expiry even if the namespace's rule may then delete the snapshot */
  acceptRetention: boolean;
  /** Set by nodes in place of `token`, if a user's snapshot is unknown. The request then gets only the answer that its token already has. */
  retriedToken: string;
}

export interface SetExpiryResponse {
  snapshot?: Snapshot;
}

/** Makes, moves or removes a name, atomically. */
export interface SetNameRequest {
  token: string;
  name: string;
  /** empty removes the name */
  snapshot: string;
  /** if present, what it must point to now; empty means nothing */
  expected?: string;
  /** Set by nodes in place of `token`, if a user's snapshot is unknown. The request then gets only the answer that its token already has. */
  retriedToken: string;
}

export interface SetNameResponse {
  /** empty if there was no such name */
  previous: string;
}

/** Replaces a quota. An empty one inherits everything again. Lowering a limit deletes nothing.
 * Only for admins. */
export interface SetQuotaRequest {
  token: string;
  scope?: QuotaScope;
  quota?: Quota;
  /** if given, the fields of `quota` to replace, such as "open_uploads"; the others stay */
  only: string[];
}

export interface SetQuotaResponse {
  /** these did not answer, and get the quota when they are back */
  pendingShards: number[];
}

/** Replaces or removes a namespace's rule. After the reply, nothing more is deleted under the
 * earlier rule. While a shard is down the call fails with `unavailable`, although it is recorded. */
export interface SetRetentionRequest {
  token: string;
  namespace: string;
  /** absent removes the rule */
  rule?: RetentionRule;
  /** otherwise, what the rule deletes in its first 30 minutes of deleting stays in the trash for 30 minutes */
  skipTrash: boolean;
}

export interface SetRetentionResponse {
}

export interface SetSandboxExpiryRequest {
  token: string;
  /** its ID */
  sandbox: string;
  expectedExpiryVersion: number;
  /** from now; 0 is never */
  ttlMs: number;
  /** set by nodes */
  caller?: Caller;
}

/** Makes each snapshot that is deleted from a namespace stay in the trash for at least some time, whatever deletes it.
 * Only an admin may shorten the time. That empties nothing, but lets a purge go ahead sooner.
 * While a shard is down the call fails with `unavailable`, although it is recorded. */
export interface SetTrashRequest {
  /** give it to BeginChange first */
  token: string;
  namespace: string;
  /** up to 366 days */
  leastTrashMs: number;
  /** set by nodes */
  caller?: Caller;
}

export interface SetTrashResponse {
}

/** Pauses a VM that the agent has started or attached, or lets it go on. It waits for any capture, and the agent never
 * ends such a pause by itself. While the volume is being suspended, letting the VM go on gets `volume_in_use`. */
export interface SetVmPausedRequest {
  name: string;
  /** as in CheckpointVolumeRequest */
  id: bigint;
  paused: boolean;
}

export interface SetVmPausedResponse {
}

/** Says whether a grant or a release can still be lost. It is settled once no `awaits` is left. */
export interface Settlement {
  /** The hold's own shard comes first. The other, if any, is that of a parent to which the new layers are linked. */
  progress: Progress[];
  /** Only for a grant that its own shard has yet to ship. Journal it before you use the grant. */
  receipt: Uint8Array;
}

export interface Snapshot {
  id: string;
  head: string;
  /** empty means "default" */
  namespace: string;
  labels: Record<string, string>;
  /** a retry that comes after the deletion says so; it never publishes again */
  deleted: boolean;
  /** decided by the catalog; see `follows` and `copy_of` in PublishRequest */
  createdUnixMs: number;
  /** the size of the whole chain, including shared layers; only in a listing with `sizes` */
  size: number;
  /** the number of layers; only in a listing with `sizes` */
  depth: number;
  /** a layer of its chain is known to be missing or damaged, so it cannot be restored */
  missing: boolean;
  /** the cluster deletes it after this time, unless it has a name; 0 is never */
  expiresUnixMs: number;
  /** Set only if the clocks disagreed when it was published: the latest time at which that may
   * have been. Retention counts its age from this. */
  latestCreatedUnixMs: number;
  /** The earliest time at which its writer may have begun; see PublishRequest. It is 0 if that was not recorded. */
  beganUnixMs: number;
  /** the same in all snapshots of one writer; empty if the request named none */
  writer: string;
  /** as in PublishRequest */
  step: number;
  /** Set only if the request said nothing about its writer: the earliest time at which its upload may have begun. */
  uploadBeganUnixMs: number;
  publishedBy?: Actor;
  /** its own, and then those of up to eight other writers from which it descends, nearest first */
  marks: Mark[];
  /** It is a push that later pushes can displace. Only in a listing with `find_pushes`. */
  finishedPush: boolean;
  /** with `finished_push`: if set, only pushes that began after this time displace it */
  releasedUnixMs: number;
  /** it is the head of its sandbox, so no rule deletes it; only in a listing */
  sandboxHead: boolean;
  /** the ID of the sandbox of which it is a checkpoint, if any */
  sandbox: string;
  /** its number among that sandbox's checkpoints */
  sequence: bigint;
  /** A checkpoint goes with its sandbox. This is that sandbox's expiry. It is only in a listing, and from GetSnapshot
   * with `only_if_intact`. The next three are only in a listing. */
  sandboxExpiresUnixMs: number;
  /** its sandbox is deleted, and takes it along on leaving the trash */
  sandboxDeleted: boolean;
  /** no rule, prune or expiry deletes it now: it is a head, its sandbox is deleted, or it was just undeleted */
  spared: boolean;
  /** when it last came back from the trash, alone or with its sandbox */
  undeletedUnixMs: number;
  /** if it is in the trash: the time until which its deletion can be undone */
  trashedUntilUnixMs: number;
  /** if it is in the trash: when it was deleted */
  deletedUnixMs: number;
  /** if it is in the trash: the names that were removed with it */
  formerNames: string[];
  /** how often it has come back from the trash */
  undeletions: bigint;
  /** with `deleted`: the copy that has taken its place with `same_files`, as in a squash, while the catalog remembers that */
  replacedBy: string;
}

/** Runs a volume's VM as one of the machines that the host's operator has listed, and answers once it runs. A saved VM is
 * resumed, and otherwise one boots. Checkpoints capture it by default. It outlives the agent's restarts, and a close with `discard` kills it.
 * A repeat starts no second VM. Once the VM has run and ended, the error is `not_found`. A start that has failed can be tried again. */
export interface StartVmRequest {
  name: string;
  /** as in CheckpointVolumeRequest */
  id: bigint;
  /** see docs/how-to/machines.md */
  machine: string;
  /** resume it even if another release of the VMM has saved it */
  force: boolean;
}

export interface StartVmResponse {
  /** if not, the guest is booting */
  resumed: boolean;
}

/** Kills the VMM that the agent has started or attached, and answers once it has exited. The volume stays open, with its
 * disks. The memory that no checkpoint has is lost, and a capture that is under way may fail. It succeeds if the VMM has exited already. */
export interface StopVmRequest {
  name: string;
  /** as in CheckpointVolumeRequest */
  id: bigint;
}

export interface StopVmResponse {
}

/** Pauses a volume's VM, takes its last checkpoint, kills its VMM once that is durable, and closes the volume.
 * If the catalog or the bucket takes nothing for about seven seconds, the error is `unavailable`, and repeats pause the VM only once they do.
 * If the checkpoint fails or the caller hangs up, the VM runs on. If the agent dies, the VM may stay paused until the call is repeated.
 * A repeat finishes the work. It gets the same answer for a day after that, or until another volume has the name.
 * Like a checkpoint's repeat, it then gets `snapshot_deleted` if the snapshot is gone, and `token_mismatch` if it asks for another.
 * Do not resume the VM during the call. */
export interface SuspendVolumeRequest {
  /** with no `token`, `last`, `accept_loss` or `save_as` */
  checkpoint?: CheckpointVolumeRequest;
}

export interface SuspendVolumeResponse {
  /** The ID of the snapshot to resume. If a sandbox's VM was never started, it is the head that was opened. */
  snapshot: string;
}

/** A ticket shows that a holder journals its receipts and answers the roll call. Its grants are then answered
 * early, before the bucket has them. A ticket that does not answer holds up deletion, until it is
 * returned or its holder is fenced. A holder has at most 64. Journal the token before you send this. */
export interface TakeTicketRequest {
  /** names this enrolment; never use it again once the ticket is returned */
  token: string;
  holder: string;
  /** up to 256 bytes that tell an operator whose ticket it is, such as the journal's path */
  journal: string;
  /** The holder will set `durable` in all its pins and adds. It can then lose a hold only in a salvage, and no other roll call waits for it. */
  durable: boolean;
}

export interface TakeTicketResponse {
  ticket: Uint8Array;
  /** only `shard` and `group`; journal them before you use the ticket */
  groups: Progress[];
}

/** What a host may do on the strength of a hold. They come from a grant; see docs/how-to/grants.md. */
export interface Terms {
  /** the ID of the API key that signed the grant */
  key: string;
  /** the grant's token */
  token: string;
  /** the one that the grant named, if any */
  snapshot: string;
  /** where the host may write; empty if it may only read */
  namespace: string;
  /** every snapshot that it publishes gets these */
  labels: Record<string, string>;
  /** the names of further labels, whose values the host may choose */
  hostLabels: string[];
  /** the time after which the host may no longer write */
  deadlineUnixMs: number;
  /** the one that the grant named, if any */
  sandbox: string;
  /** the generation that its open could depose */
  takeOver: bigint;
  /** allows a checkpoint with `rolls_back`: of that sandbox, if the grant named one */
  mayRollBack: boolean;
  /** of the root key under which `key` was made; 0 in the holds of earlier versions */
  rootVersion: number;
}

/** A presigned PUT (from AddLayers) or GET (from Pin), for callers with no store credentials. */
export interface Transfer {
  url: string;
  headers: Record<string, string>;
  /** A layer in parts has one request here for each part, in order, and no `url` of its own. */
  parts: Transfer[];
}

/** Takes a sandbox out of the trash, unless another has taken its name. */
export interface UndeleteSandboxRequest {
  token: string;
  /** its ID */
  sandbox: string;
  /** the one that it has in the trash */
  expectedGeneration: bigint;
  /** set by nodes */
  caller?: Caller;
}

/** Brings a snapshot back from the trash, with its ID, labels and key, but without an expiry that has passed.
 * No quota refuses that, and retention spares the snapshot for an hour. It succeeds if the snapshot is not deleted. */
export interface UndeleteSnapshotRequest {
  snapshot: string;
  /** The snapshot's `undeletions`, as read while it was in the trash. With any other count the request is refused
   * with `snapshot_undeleted`, so it cannot undo a later deletion. */
  undeletions: bigint;
  /** Those of its `former_names` that it gets back, unless they are in use, over their quota, or not yours to set.
   * Once the snapshot is back the cluster finishes that by itself, and retention spares it until then. */
  names: string[];
}

export interface UndeleteSnapshotResponse {
  snapshot?: Snapshot;
}

/** What a namespace or a host uses. Shards report it every second, so it can be that much behind. */
export interface Usage {
  /** The size of the layers that the namespace added, from their sealing until their deletion from
   * the bucket, even while only other namespaces' snapshots keep them. */
  storedBytes: number;
  /** with those in the trash */
  snapshots: number;
  /** "team/app:1" belongs to "team", and a name with no slash to "default" */
  names: number;
  /** Layers that are not sealed. An abandoned one counts until its URLs have expired. */
  openUploads: number;
  /** their declared sizes */
  openUploadBytes: number;
  /** the holders of a host; a fenced one counts for one more hour */
  holders: number;
}

/** A volume is a directory of files that start as a snapshot's, and can be written. */
export interface Volume {
  name: string;
  /** differs from that of any earlier volume with this name */
  id: bigint;
  /** its directory in the agent's mount */
  path: string;
  /** its latest checkpoint, or else the snapshot that it was opened from */
  snapshot: string;
  /** their sizes, by name */
  files: Record<string, number>;
  /** the file that is read-only and shared by forks, if there is one */
  memory: string;
  /** the number of layers in its chain */
  depth: number;
  /** written, stored through a mapping, zeroed, cut off or removed since the last checkpoint */
  dirtyBytes: number;
  /** the size of its chain in the bucket */
  storedBytes: number;
  /** the part of that which can still be read */
  visibleBytes: number;
  /** why it cannot be used, if it cannot */
  error: string;
  /** the terms under which it is checkpointed, if it has a grant */
  terms?: Terms;
  /** the one that it writes, if any, as it was after its last checkpoint */
  sandbox?: OpenedSandbox;
  /** see ScheduleCheckpoints; 0 if it has no schedule */
  checkpointEveryMs: number;
  /** it has what a reboot has left of its work, and can only be saved and closed */
  recovered: boolean;
  /** A recovered volume's file `state` may be data, or a whole VM's. Save it with `as_is`, since `no_vm` drops that file. */
  keepsState: boolean;
  /** that of the VM which the agent has started, until its VMM exits */
  machine: string;
  /** those that are not durable yet; see CaptureVolume */
  waitingCaptures: number;
  /** the sandbox that its next checkpoint will create; see Fork */
  saveAs: string;
}

/** Fetches a snapshot into the host's cache, and answers when that is done. The working set comes first, and then
 * the files, up to a quarter of the cache. The snapshot is held only during the call. */
export interface WarmSnapshotRequest {
  /** an ID or a name */
  snapshot: string;
  /** where hosts need grants; it names the snapshot, and opens no volume afterwards */
  grant: string;
  /** as in OpenVolumeRequest */
  memory?: string;
  /** fetch only that, and the files of up to 8 MiB */
  workingSetOnly: boolean;
}

export interface WarmSnapshotResponse {
  /** about what the cache lacked */
  fetchedBytes: number;
  /** about what did not fit */
  leftOutBytes: number;
}
