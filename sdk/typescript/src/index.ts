// Checkpoint, fork and resume microVM sandboxes with Tidemark. Agent drives the volumes
// of this host, and Cluster manages snapshots, names, grants and usage.

export { Agent, type AgentOptions, type AttachFirecrackerOptions, type AttachOptions, Capture, type CaptureOptions, type CheckpointOptions, type CloseOptions, type CreateVolumeOptions, type ForkOptions, type OpenVolumeOptions, type RollBackOptions, type SavingOptions, Volume } from "./agent.js";
export { Cluster, type ClusterOptions, type DeleteOptions, type EventOptions, type ListNamesOptions, type ListSnapshotsOptions, type NameOptions } from "./cluster.js";
export type { Init } from "./codec.js";
export { ConfigurationError, hasReason, TidemarkError } from "./errors.js";
export { type GrantOptions, signGrant } from "./grants.js";
export { Hosts } from "./hosts.js";
export { Image, type ImageGrantOptions, type ImageOptions, type PublishImageOptions } from "./images.js";
export type * as messages from "./messages.js";
export type { Event, Namespace, Quota, QuotaScope, Reason, RetentionRule, Sandbox, Snapshot, Usage } from "./messages.js";
export { RemoteAgent, type RunOptions } from "./remote.js";
export { type CreateSandboxOptions, type DeleteSandboxOptions, type ListSandboxesOptions, Sandboxes } from "./sandboxes.js";
export { newToken } from "./tokens.js";
export type { CallOptions, TokenOptions } from "./transport.js";
