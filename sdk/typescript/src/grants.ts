// Signs grants and bound keys. docs/how-to/grants.md has the format.

import { createHmac } from "node:crypto";

import { checkComplete, milliseconds } from "./codec.js";
import { ConfigurationError } from "./errors.js";
import type { Sandbox } from "./messages.js";
import { newToken } from "./tokens.js";

export interface GrantOptions {
  /** The name in the host's certificate. */
  host: string;
  /** The snapshot that the host may read. */
  snapshot?: string;
  /** A sandbox that the host may open, in place of a snapshot. It may then checkpoint in that sandbox's namespace. */
  sandbox?: Pick<Sandbox, "id" | "namespace">;
  /** The generation of the sandbox's writer, which the host may depose. */
  takeOver?: bigint;
  /** Allows Volume.rollBack of the sandbox that the host writes. */
  mayRollBack?: boolean;
  /** The name of a sandbox that the host may create and open, in place of those. */
  newSandbox?: string;
  /** The ID of the snapshot or sandbox that the new sandbox starts from. */
  source?: string;
  /** Has the cluster delete the new sandbox after this long, once it has no writer. */
  ttlMs?: number;
  /** Where the host may checkpoint. */
  namespace?: string;
  /** Every checkpoint gets these. */
  labels?: Readonly<Record<string, string>>;
  /** The names of further labels, whose values the host may choose. */
  hostLabels?: readonly string[];
  /** For how long the host may checkpoint. The default is a day. */
  validForMs?: number;
  /** Pass one if you may want to revoke the grant, whose ID is "grant-" and its token. */
  token?: string;
}

const dayMs = 24 * 3600_000;

/** Returns a key's claims, as they are written, and its secret. */
export function splitKey(apiKey: string): { claims: string; secret: Uint8Array } {
  const [, claims, secret] = /^tmk1\.([\w-]+)\.([\w-]{43})$/.exec(apiKey) ?? [];
  if (!claims || !secret) throw new ConfigurationError("that is not an API key; `tidemark api-key create` makes one");
  return { claims, secret: Buffer.from(secret, "base64url") };
}

/** Lets one host open or create one volume. It makes no call, and the grant does not reveal the key. */
export function signGrant(apiKey: string, options: GrantOptions): string {
  const { host, snapshot, sandbox, takeOver, labels, hostLabels, validForMs = dayMs, token = newToken() } = options;
  const creates = newSandboxIn(options);
  const namespace = options.namespace ?? sandbox?.namespace ?? creates.new_sandbox?.slice(0, creates.new_sandbox.lastIndexOf("/"));
  if (sandbox && snapshot) throw new TypeError("a grant names a snapshot or a sandbox, and not both");
  if (takeOver && !sandbox) throw new TypeError("takeOver needs a sandbox");
  if (!snapshot && !namespace) throw new TypeError("a grant needs a snapshot, a namespace or both");
  if (snapshot?.includes(":")) throw new TypeError(`a grant needs a snapshot's ID, and "${snapshot}" is a name; Cluster.resolve finds the ID`);
  if (!namespace && (labels || hostLabels)) throw new TypeError("a grant has labels only if it has a namespace");
  checkComplete("labels", labels ?? {});
  const deadline = namespace ? Date.now() + milliseconds(validForMs) : undefined;
  const opens = { sandbox: sandbox?.id, take_over: takeOver ? String(takeOver) : undefined, may_roll_back: options.mayRollBack ? true : undefined };
  const text = JSON.stringify({ host, token, snapshot, namespace, labels, host_labels: hostLabels, deadline_unix_ms: deadline, ...opens, ...creates });
  return sign(apiKey, "tmg1", Buffer.from(text).toString("base64url"));
}

function newSandboxIn({ newSandbox, source, ttlMs, snapshot, sandbox }: GrantOptions): { new_sandbox?: string; source?: string; ttl_ms?: number } {
  if (!newSandbox && !source && !ttlMs) return {};
  if (!newSandbox || !source || snapshot || sandbox) {
    throw new TypeError("a grant for a new sandbox has its name and its source, and no snapshot or other sandbox");
  }
  if (/[:/]/.test(source)) throw new TypeError(`a grant needs its source's ID, and "${source}" is a name; Cluster.signGrant finds the ID`);
  return { new_sandbox: newSandbox, source, ttl_ms: milliseconds(ttlMs) };
}

/** Returns what to send in a key's place to a server whose certificate has this serial number. */
export function bindKey(apiKey: string, serial: string): string {
  return sign(apiKey, "tmb1", serial);
}

/** Returns what to show a host's agent in a key's place. It is of no use anywhere else. */
export function passFor(apiKey: string, host: string): string {
  return sign(apiKey, "tmh1", Buffer.from(host).toString("base64url"));
}

function sign(apiKey: string, kind: string, content: string): string {
  const { claims, secret } = splitKey(apiKey);
  const signed = `${kind}.${claims}.${content}`;
  return `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`;
}
