// What a scheduler, a tenant or an admin asks of the nodes.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { type Init, milliseconds, present } from "./codec.js";
import { NodeEndpoint } from "./endpoint.js";
import { ConfigurationError, hasReason } from "./errors.js";
import { type GrantOptions, signGrant, splitKey } from "./grants.js";
import { Hosts } from "./hosts.js";
import { named, pageSize, pages } from "./listing.js";
import type * as messages from "./messages.js";
import { RemoteAgent, RemoteEndpoint } from "./remote.js";
import { Sandboxes } from "./sandboxes.js";
import { AccessService, RepositoryService, SandboxService, TenantService } from "./services.js";
import { Spreader } from "./spread.js";
import { newToken } from "./tokens.js";
import { type CallOptions, type TokenOptions, Transport } from "./transport.js";

export interface ClusterOptions {
  /** URLs, as a list or with commas between them. The default is in TIDEMARK_NODE, or else in the cluster.json that TIDEMARK_CLUSTER names. */
  nodes?: string | readonly string[];
  /** The default is in TIDEMARK_API_KEY. */
  apiKey?: string;
  /** The path of the cluster's authority.crt. The default is in TIDEMARK_AUTHORITY. */
  authority?: string;
  /** The path of a file from `tidemark certs issue`. The default is in TIDEMARK_CREDENTIAL. */
  credential?: string;
  /** How long a call keeps trying. The default is 30 s, and 90 s for a call that reads a whole namespace or waits for every shard. */
  timeoutMs?: number;
  /**
   * With this, bare pins, adds and releases do not wait for the bucket, and so go on while it is down. It is off
   * because a crash of the nodes then needs an operator. Set it if such calls cannot wait. See journal/tickets.md.
   */
  earlyAnswers?: boolean;
}

export interface ListSnapshotsOptions extends CallOptions {
  /** Only snapshots that have all of these. */
  labels?: Readonly<Record<string, string>>;
  /** Fill in each one's size and depth. */
  sizes?: boolean;
  /** List the trash instead. */
  trashed?: boolean;
}

export interface DeleteOptions extends CallOptions {
  /** How long the deletion can be undone. The namespace may require a longer time. */
  trashForMs?: number;
  /** Delete it for good even if it is in the trash. */
  purge?: boolean;
  /** Names that are removed with it. */
  names?: readonly string[];
  /**
   * The snapshot's count, which is 0 unless it has been undeleted. With any other the call fails
   * with "snapshot_undeleted". So a call that is late or repeated cannot undo an undeletion.
   */
  undeletions?: bigint;
}

export interface EventOptions extends CallOptions {
  /** The cursor of an earlier page. With none, the feed begins at the oldest event that is kept. */
  after?: string;
  /** With no cursor, begin at the present. */
  fromNow?: boolean;
  /** Wait for more events, until `signal` aborts. */
  follow?: boolean;
}

export interface ListNamesOptions extends CallOptions {
  prefix?: string;
  /** Only the names of the snapshot with this ID. */
  snapshot?: string;
}

export interface NameOptions extends TokenOptions {
  /** The call fails with "name_moved" unless the name points to this ID, or for "" is new. */
  expected?: string;
}

const promptRefusalMs = 1000;
const settingPatienceMs = 5000;
const eventPollIntervalMs = 1000;

/**
 * A client of a cluster's nodes. Each call is repeated, on one node after another and
 * under one token, until its answer is final or its time is up.
 */
export class Cluster {
  readonly repository: RepositoryService;
  readonly tenants: TenantService;
  readonly access: AccessService;
  readonly sandboxes: Sandboxes;
  readonly hosts: Hosts;
  readonly #transport: Transport;
  readonly #spreader: Spreader;
  readonly #apiKey: string | undefined;
  readonly #authority: string | undefined;

  /** It does not wait for the cluster. */
  constructor(options: ClusterOptions = {}) {
    const { nodes = process.env.TIDEMARK_NODE || nodesIn(process.env.TIDEMARK_CLUSTER) } = options;
    const { authority = process.env.TIDEMARK_AUTHORITY, timeoutMs } = options;
    const urls = typeof nodes === "string" ? nodes.split(/[\s,]+/).filter(Boolean) : nodes;
    if (urls.length === 0) throw new ConfigurationError("give the URL of at least one node, or set TIDEMARK_NODE or TIDEMARK_CLUSTER");
    // Who the caller is comes from the options or from the environment, and never from both.
    const environment = { apiKey: process.env.TIDEMARK_API_KEY || undefined, credential: process.env.TIDEMARK_CREDENTIAL };
    const { apiKey, credential } = options.apiKey === undefined && options.credential === undefined ? environment : options;
    this.#apiKey = apiKey?.trim();
    if (this.#apiKey !== undefined) splitKey(this.#apiKey);
    const own = readPem(credential);
    const certificates = { ca: readPem(authority) ?? own, cert: own, key: own }; // a credential has its authority's certificate too
    this.#authority = certificates.ca;
    const endpoints = urls.map((url) => new NodeEndpoint(url, certificates, this.#apiKey));
    const { earlyAnswers = false } = options;
    this.#transport = new Transport(endpoints, { timeoutMs, tryTimeoutMs: 2000, maxAbsenceMs: Infinity, maxInFlight: 64, earlyAnswers });
    this.repository = new RepositoryService(this.#transport);
    this.#spreader = new Spreader(this.repository);
    this.tenants = new TenantService(this.#transport);
    this.access = new AccessService(this.#transport);
    this.sandboxes = new Sandboxes(new SandboxService(this.#transport), (snapshot, call) => this.resolve(snapshot, call));
    this.hosts = new Hosts(this.repository, this.sandboxes.service);
  }

  /** Closes the connections. Idle ones do not keep the process alive, so this is optional. */
  close(): void {
    this.#transport.close();
  }

  /**
   * Returns a client of an agent that has --listen, for the namespaces of this client's API key. It makes no call.
   * `url` is like "https://vm-17:7402". If the address is not the host's name, give that too: "https://vm-17@10.0.0.7:7402".
   */
  agent(url: string, { timeoutMs }: { timeoutMs?: number } = {}): RemoteAgent {
    if (this.#apiKey === undefined) throw new ConfigurationError("calling a remote agent takes an API key; give apiKey, or set TIDEMARK_API_KEY");
    return new RemoteAgent(this, new RemoteEndpoint(url, this.#authority, this.#apiKey), timeoutMs);
  }

  // Snapshots

  /** Takes an ID or a name. */
  async getSnapshot(snapshot: string, options?: CallOptions): Promise<messages.Snapshot> {
    let id = await this.resolve(snapshot, options);
    for (;;) {
      try {
        return present((await this.repository.getSnapshot({ snapshot: id }, options)).snapshot);
      } catch (error) {
        if (!hasReason(error, "snapshot_deleted", "not_found")) throw error;
        const movedTo = await this.resolve(snapshot, options);
        if (movedTo === id) throw error;
        id = movedTo;
      }
    }
  }

  /** Lists a namespace's snapshots, in no particular order. */
  async *listSnapshots(namespace: string, options: ListSnapshotsOptions = {}): AsyncGenerator<messages.Snapshot> {
    if (typeof namespace !== "string") throw new TypeError(`the namespace is ${namespace}`);
    const request = { namespace, labels: options.labels, sizes: options.sizes, trashed: options.trashed, pageSize };
    for await (const page of pages((pageToken) => this.repository.listSnapshots({ ...request, pageToken }, options))) {
      yield* page.snapshots;
    }
  }

  /** It is refused while the snapshot has a name other than `names`. Volumes that were opened from it run on. */
  async deleteSnapshot(id: string, options: DeleteOptions = {}): Promise<messages.DeleteSnapshotResponse> {
    const request: Init<messages.DeleteSnapshotRequest> = {
      snapshot: id,
      trashForMs: milliseconds(options.trashForMs) || undefined,
      trashMode: options.purge ? "TRASH_MODE_PURGE" : undefined,
      names: options.names?.slice(),
      undeletions: options.undeletions ?? 0n,
    };
    // Citing refusals keeps a late try from taking effect once the call has been refused.
    let reply = await this.repository.deleteSnapshot({ ...request, afterRefusal: 0n }, options);
    while (reply.uncitedRefusal) reply = await this.repository.deleteSnapshot({ ...request, afterRefusal: reply.uncitedRefusal.serial }, options);
    return reply;
  }

  /** Brings a snapshot back from the trash, with those of its `formerNames` that are free. */
  async undeleteSnapshot(id: string, options?: CallOptions): Promise<messages.Snapshot> {
    let found = present((await this.repository.getSnapshot({ snapshot: id, orTrashed: true }, options)).snapshot);
    if (found.deleted) {
      const reply = await this.repository.undeleteSnapshot({ snapshot: id, undeletions: found.undeletions, names: found.formerNames }, options);
      found = { ...present(reply.snapshot), formerNames: found.formerNames };
    }
    return found;
  }

  /** Keeps each snapshot that is deleted from a namespace in the trash for at least this long. Only an admin may shorten that. */
  async setTrash(namespace: string, leastMs: number | null, options: TokenOptions = {}): Promise<void> {
    if (leastMs === undefined) throw new TypeError("give a time, or null for none");
    const request = { namespace: named(namespace), leastTrashMs: milliseconds(leastMs) };
    await this.#changeSetting(options, (token) => this.tenants.setTrash({ ...request, token }, options));
  }

  /**
   * Has the cluster delete a snapshot once this time has passed and it has no name. Null means never.
   * Null is refused with `invalid_argument` if the namespace's retention rule could then delete the snapshot.
   * To keep a snapshot for good, give it a name.
   */
  async setExpiry(id: string, ttlMs: number | null, options: TokenOptions = {}): Promise<messages.Snapshot> {
    const request = { snapshot: id, ttlMs: milliseconds(ttlMs) };
    const reply = await this.#changeSetting(options, (token) => this.tenants.setExpiry({ ...request, token }, options), id);
    return present(reply.snapshot);
  }

  /**
   * Yields pages of events. Store each page's `cursor` once you have handled its `events`, even if there are none.
   * It fails with "cursor_expired" if events after the cursor may be gone.
   */
  async *events(namespace: string, options: EventOptions = {}): AsyncGenerator<messages.ListEventsResponse> {
    let cursor = options.after;
    for (;;) {
      const page = await this.tenants.listEvents({ namespace: named(namespace), cursor, fromNow: options.fromNow, pageSize }, options);
      cursor = page.cursor;
      yield page;
      if (page.more) continue;
      if (!options.follow) return;
      await sleep(eventPollIntervalMs, undefined, { signal: options.signal });
    }
  }

  // Names

  /** Returns the ID that a name points to, or an ID as it is. */
  async resolve(snapshot: string, options?: CallOptions): Promise<string> {
    if (!snapshot.includes(":")) return snapshot;
    return (await this.repository.getName({ name: snapshot }, options)).snapshot;
  }

  /** Points a name, such as "team/app:latest", at a snapshot, and returns what it pointed to before. */
  async setName(name: string, id: string, options: NameOptions = {}): Promise<string | undefined> {
    if (!id) throw new TypeError("give a snapshot's ID; removeName removes a name");
    return this.#changeName(name, id, options);
  }

  /** Like setName. The snapshot stays. */
  removeName(name: string, options: NameOptions = {}): Promise<string | undefined> {
    return this.#changeName(name, "", options);
  }

  async #changeName(name: string, snapshot: string, options: NameOptions): Promise<string | undefined> {
    const request = { name, snapshot, expected: options.expected };
    const reply = await this.#changeSetting(options, (token) => this.repository.setName({ ...request, token }, options));
    return reply.previous || undefined;
  }

  /** Lists names in order. A tenant gives a snapshot, or a prefix that starts with "NAMESPACE/". */
  async *listNames(options: ListNamesOptions = {}): AsyncGenerator<messages.Name> {
    const request = { prefix: options.prefix, snapshot: options.snapshot, pageSize };
    for await (const page of pages((pageToken) => this.repository.listNames({ ...request, pageToken }, options))) {
      yield* page.names;
    }
  }

  // Usage, quotas and retention

  /** Says what deleting the snapshots with these IDs would free, or with null, all that the namespace has. */
  async planDeletion(namespace: string, snapshots: readonly string[] | null, options?: CallOptions): Promise<messages.PlanDeletionResponse> {
    if (snapshots === undefined) throw new TypeError("give a list of IDs, or null for all");
    return this.tenants.planDeletion({ namespace: named(namespace), snapshots: snapshots?.slice(), everything: snapshots === null }, options);
  }

  /** Moves its sandboxes and snapshots to the trash, and returns what it has left, such as running sandboxes. It may be repeated. */
  async deleteNamespace(namespace: string, options: CallOptions & { skipTrash?: boolean } = {}): Promise<messages.Leftover[]> {
    const request = { namespace: named(namespace), skipTrash: options.skipTrash };
    const left: messages.Leftover[] = [];
    for await (const page of pages((pageToken) => this.tenants.deleteNamespace({ ...request, pageToken }, options))) left.push(...page.left);
    return left;
  }

  /** Returns its usage, which may be a second old, its quota and its retention rule. */
  async getNamespace(namespace: string, options?: CallOptions): Promise<messages.Namespace> {
    return present((await this.tenants.getNamespace({ namespace }, options)).namespace);
  }

  /** Lists them in order. A tenant gets its own, and must give a prefix if its key has a pattern among others. */
  async *listNamespaces(options: CallOptions & { prefix?: string } = {}): AsyncGenerator<messages.Namespace> {
    const request = { prefix: options.prefix, pageSize };
    for await (const page of pages((pageToken) => this.tenants.listNamespaces({ ...request, pageToken }, options))) {
      yield* page.namespaces;
    }
  }

  /** For admins. A string is a namespace. */
  getQuota(scope: string | messages.QuotaScope, options?: CallOptions): Promise<messages.GetQuotaResponse> {
    return this.tenants.getQuota({ scope: scopeOf(scope) }, options);
  }

  /** For admins. It replaces all limits: one that is left out is inherited, and -1 is no limit. */
  setQuota(scope: string | messages.QuotaScope, quota: messages.Quota, options: TokenOptions = {}): Promise<messages.SetQuotaResponse> {
    return this.#changeSetting(options, (token) => this.tenants.setQuota({ token, scope: scopeOf(scope), quota }, options));
  }

  /** Has the cluster delete what the rule selects, from now on. Null removes the rule. */
  async setRetention(namespace: string, rule: Init<messages.RetentionRule> | null, options: TokenOptions = {}): Promise<void> {
    const request = { namespace: named(namespace), rule: rule ?? undefined };
    await this.#changeSetting(options, (token) => this.tenants.setRetention({ ...request, token }, options));
  }

  /** Says what a rule, or else the namespace's own, would delete now. It changes nothing. */
  async planRetention(namespace: string, rule?: Init<messages.RetentionRule>, options?: CallOptions): Promise<messages.PlanRetentionResponse> {
    return this.tenants.planRetention({ namespace: named(namespace), rule }, options);
  }

  /** Runs a rule once, and says what has become of each snapshot that was due. Deleted ones stay in the trash for 30 minutes. */
  async prune(namespace: string, rule: Init<messages.RetentionRule>, options?: CallOptions & { dryRun?: boolean }): Promise<messages.Pruned[]> {
    const pruned: messages.Pruned[] = [];
    for await (const one of this.pruneEach(namespace, rule, options)) {
      pruned.push(one);
    }
    return pruned;
  }

  /** Is prune for any number of snapshots. It asks for each page when the loop reaches it, so nothing is deleted unless you loop. */
  async *pruneEach(namespace: string, rule: Init<messages.RetentionRule>, options?: CallOptions & { dryRun?: boolean }): AsyncGenerator<messages.Pruned> {
    const request = { namespace: named(namespace), rule };
    for await (const page of pages((pageToken) => this.tenants.prune({ ...request, dryRun: true, pageToken }, options))) {
      yield* options?.dryRun ? page.snapshots : this.#carryOut(request, page.snapshots, options);
    }
  }

  /** Deletes only what a dry run has listed, so that a lost reply hides no deletion. */
  async *#carryOut(request: Init<messages.PruneRequest>, planned: messages.Pruned[], options?: CallOptions): AsyncGenerator<messages.Pruned> {
    yield* planned.filter((one) => one.outcome !== "due");
    const due = new Map(planned.filter((one) => one.outcome === "due").map((one) => [present(one.snapshot).id, one]));
    if (due.size === 0) return;
    const only = [...due.keys()];
    let unlisted = "gone";
    for await (const page of pages((pageToken) => this.tenants.prune({ ...request, only, pageToken }, options))) {
      for (const one of page.snapshots) {
        due.delete(present(one.snapshot).id);
        yield one;
      }
      if (page.incomplete) unlisted = "spared";
    }
    for (const one of due.values()) yield { ...one, outcome: unlisted };
  }

  /**
   * Begins and sends a request that overwrites a name, an expiry, a rule or a quota, under the caller's token or a new one.
   * A node refuses it if a later request has changed the setting. If that happens at once, it has only lost a race, or the
   * callers' clocks differ, so it is sent again with a new token, whose date is to be ignored. One that was really late stays refused.
   */
  async #changeSetting<Reply>(options: TokenOptions, send: (token: string) => Promise<Reply>, expiryOf = ""): Promise<Reply> {
    const began = performance.now();
    for (let again = false; ; again = true) {
      const sent = performance.now();
      const token = options.token ?? newToken();
      await this.#beginChange({ token, expiryOf, ignoreDate: again, toCopy: false }, options);
      try {
        return await send(token);
      } catch (error) {
        const now = performance.now();
        const prompt = now - sent <= promptRefusalMs && now - began <= settingPatienceMs;
        if (options.token !== undefined || !hasReason(error, "token_expired") || !prompt) throw error;
        await sleep((now - began) / 2);
      }
    }
  }

  async #beginChange(request: messages.BeginChangeRequest, options: CallOptions): Promise<void> {
    try {
      await this.tenants.beginChange(request, options);
    } catch (error) {
      // If the caller may not make the change, the request itself says so.
      if (!hasReason(error, "permission_denied")) throw error;
    }
  }

  /** Returns a token that names a shard, for a bare AddLayers of a new chain or of a popular parent's child. That saves a write to the bucket. */
  tokenToSpread(): Promise<string> {
    return this.#spreader.tokenForAnyShard();
  }

  // Grants and API keys

  /** It is the function signGrant with this client's key. It makes a call only to resolve a name, or to spread a hot snapshot's pins. */
  async signGrant(options: Omit<GrantOptions, "sandbox"> & { sandbox?: messages.Sandbox | string } & CallOptions): Promise<string> {
    if (this.#apiKey === undefined) throw new ConfigurationError("signing a grant takes an API key; give apiKey, or set TIDEMARK_API_KEY");
    const snapshot = options.snapshot && (await this.resolve(options.snapshot, options));
    const sandbox = typeof options.sandbox === "string" ? await this.sandboxes.get(options.sandbox, options) : options.sandbox;
    const source = options.source && (await this.sandboxes.sourceId(options.source, options));
    const token = options.token ?? (snapshot ? await this.#spreader.tokenToGrant(snapshot) : undefined);
    return signGrant(this.#apiKey, { ...options, snapshot, sandbox, source, token });
  }

  /** Says who the nodes take this client for. */
  async getCaller(options?: CallOptions): Promise<messages.Caller> {
    return present((await this.access.getCaller({}, options)).caller);
  }

  /** For admins. A repeat with the same token gets the same key. */
  createApiKey(
    key: Init<Omit<messages.ApiKey, "id" | "revoked">>,
    options?: TokenOptions & { manyQuotas?: boolean },
  ): Promise<messages.CreateApiKeyResponse> {
    return this.access.createApiKey({ token: options?.token ?? newToken(), key, manyQuotas: options?.manyQuotas }, options);
  }

  /** For admins. */
  async *listApiKeys(options?: CallOptions): AsyncGenerator<messages.ApiKey> {
    for await (const page of pages((pageToken) => this.access.listApiKeys({ pageToken }, options))) {
      yield* page.keys;
    }
  }

  /** For admins. It takes the ID of an API key, a grant or a certificate. */
  async revoke(id: string, options?: CallOptions): Promise<void> {
    await this.access.revoke({ credential: id }, options);
  }
}

/** A file that was saved on Windows may begin with a byte order mark, which the decoder drops. */
function decodeText(bytes: Uint8Array): string {
  const encodings: Record<string, string> = { "255,254": "utf-16le", "254,255": "utf-16be" };
  return new TextDecoder(encodings[bytes.subarray(0, 2).join()]).decode(bytes);
}

function nodesIn(clusterFile: string | undefined): string[] {
  if (!clusterFile) return [];
  try {
    const { nodes } = JSON.parse(decodeText(readFileSync(clusterFile))) as { nodes: { url: string }[] };
    return nodes.map((node) => node.url);
  } catch (cause) {
    const why = (cause as Error).message;
    throw new ConfigurationError(`TIDEMARK_CLUSTER: ${clusterFile} is not the cluster.json of a running \`tidemark up\`: ${why}`, { cause });
  }
}

function readPem(path: string | undefined): string | undefined {
  try {
    return path ? decodeText(readFileSync(path)) : undefined;
  } catch (cause) {
    throw new ConfigurationError(`cannot read a certificate from ${path}: ${(cause as Error).message}`, { cause });
  }
}

function scopeOf(scope: string | messages.QuotaScope): messages.QuotaScope {
  return typeof scope === "string" ? { namespace: scope } : scope;
}
