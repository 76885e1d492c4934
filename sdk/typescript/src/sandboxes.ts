// A scheduler's calls about sandboxes. docs/how-to/sandboxes.md explains them.

import { type Init, milliseconds, present } from "./codec.js";
import { hasReason } from "./errors.js";
import { named, pageSize, pages } from "./listing.js";
import type { DeleteSandboxRequest, Sandbox, SandboxResult, Snapshot } from "./messages.js";
import type { SandboxService } from "./services.js";
import { newToken } from "./tokens.js";
import type { CallOptions, TokenOptions } from "./transport.js";

export interface CreateSandboxOptions extends TokenOptions {
  /** Has the cluster delete the sandbox after this long, once it has no writer. */
  ttlMs?: number;
  /** These never change. Their names and values may have 512 bytes together. */
  labels?: Record<string, string>;
}

export interface ListSandboxesOptions extends CallOptions {
  /** Lists those in the trash instead. */
  deleted?: boolean;
  /** Lists only those that have all of these. */
  labels?: Record<string, string>;
  /** Lists only the forks of this sandbox, given by its ID or its name. */
  parent?: string;
}

export interface DeleteSandboxOptions extends TokenOptions {
  /** For how long the deletion can be undone. */
  trashForMs?: number;
  /** Deletes it even if it is in the trash, as soon as its namespace allows. */
  purge?: boolean;
}

type Resolve = (snapshot: string, options?: CallOptions) => Promise<string>;

/**
 * It is Cluster.sandboxes.
 *
 * A call that changes a sandbox takes it as you last read it, and fails with "sandbox_taken" or "sandbox_moved"
 * if it has changed since. So it is safe to repeat after a crash. With the same token, the repeat succeeds too.
 */
export class Sandboxes {
  readonly #resolve: Resolve;

  constructor(
    readonly service: SandboxService,
    resolve: Resolve,
  ) {
    this.#resolve = resolve;
  }

  /**
   * Creates a sandbox with a name like "acme/box", from a snapshot's ID or name. With null, it is empty. It fails
   * with "already_exists" if the name is taken, unless that sandbox starts from the same layers and has no checkpoint yet.
   */
  async create(name: string, snapshot: string | null, options: CreateSandboxOptions = {}): Promise<Sandbox> {
    if (snapshot === null) return this.#create(name, "", options);
    if (!snapshot) throw new TypeError("give a snapshot, or null for an empty sandbox");
    if (!snapshot.includes(":")) return this.#create(name, snapshot, options);
    const source = await this.#resolve(snapshot, options).catch((error: unknown) => {
      if (options.token === undefined || !hasReason(error, "not_found")) throw error;
      return snapshot; // The token may have its answer all the same.
    });
    return this.#create(name, source, options, snapshot);
  }

  /** It is `create` from the head that another sandbox has now. */
  async fork(original: Sandbox, name: string, options: CreateSandboxOptions = {}): Promise<Sandbox> {
    if (!original.id) throw new TypeError("give the sandbox to fork, as `get` returns it");
    return this.#create(name, original.id, options);
  }

  async #create(name: string, source: string, { token = newToken(), ttlMs, labels, ...options }: CreateSandboxOptions, sourceName?: string): Promise<Sandbox> {
    return present((await this.service.createSandbox({ token, name, source, sourceName, ttlMs: milliseconds(ttlMs), labels }, options)).sandbox);
  }

  /**
   * Creates up to 1,000 sandboxes from one snapshot or sandbox, given by its ID or its name. Each succeeds or fails by itself, and its
   * result has its `sandbox`, or else a `reason` and a `message`. After the reason "unavailable" or "overloaded", repeat the call.
   */
  async createMany(names: readonly string[], source: string, { token = newToken(), ttlMs, labels, ...options }: CreateSandboxOptions = {}): Promise<SandboxResult[]> {
    if (!source) throw new TypeError("give a snapshot or a sandbox as the source");
    const id = await this.sourceId(source, options);
    const request = { token, names: [...names], source: id, sourceName: id === source ? "" : source, ttlMs: milliseconds(ttlMs), labels };
    return (await this.service.createSandboxes(request, options)).results;
  }

  /** Returns the ID of a snapshot or a sandbox that may be given by its name. */
  async sourceId(source: string, options?: CallOptions): Promise<string> {
    if (source.includes(":")) return this.#resolve(source, options);
    return source.includes("/") ? (await this.get(source, options)).id : source;
  }

  /** Takes a name or an ID. Only its ID finds a sandbox that is in the trash. */
  async get(sandbox: string, options?: CallOptions): Promise<Sandbox> {
    return present((await this.service.getSandbox({ sandbox }, options)).sandbox);
  }

  /** Lists a namespace's sandboxes, or with `deleted` those in its trash. */
  async *list(namespace: string, { deleted = false, labels, parent, ...options }: ListSandboxesOptions = {}): AsyncGenerator<Sandbox> {
    if (parent === "") throw new TypeError("give a sandbox as the parent, or leave it out");
    const request = { namespace: named(namespace), deleted, labels, parent: await this.sourceId(parent ?? "", options), pageSize };
    for await (const page of pages((pageToken) => this.service.listSandboxes({ ...request, pageToken }, options))) {
      yield* page.sandboxes;
    }
  }

  /** Lists its checkpoints, oldest first. */
  async *log(sandbox: Sandbox, options?: CallOptions): AsyncGenerator<Snapshot> {
    for await (const page of pages((pageToken) => this.service.listCheckpoints({ sandbox: sandbox.id, pageSize, pageToken }, options))) {
      yield* page.snapshots;
    }
  }

  /** Adds a checkpoint with the files of an earlier one, and deposes the writer. */
  async rollBack(seen: Sandbox, toSequence: bigint | number, { token = newToken(), ...options }: TokenOptions = {}): Promise<Sandbox> {
    return present((await this.service.rollBackSandbox({ ...expecting(seen), token, toSequence: BigInt(toSequence) }, options)).sandbox);
  }

  /** Has the cluster delete it after so long, once it has no writer. Null is never. */
  async setExpiry(seen: Sandbox, ttlMs: number | null, { token = newToken(), ...options }: TokenOptions = {}): Promise<Sandbox> {
    if (ttlMs === undefined) throw new TypeError("give a lifetime, or null for none");
    const request = { token, sandbox: seen.id, expectedExpiryVersion: seen.expiryVersion, ttlMs: milliseconds(ttlMs ?? undefined) };
    return present((await this.service.setSandboxExpiry(request, options)).sandbox);
  }

  /** Deletes it with its checkpoints, and deposes the writer. */
  async delete(seen: Sandbox, { token = newToken(), trashForMs, purge, ...options }: DeleteSandboxOptions = {}): Promise<Sandbox> {
    return present((await this.service.deleteSandbox({ ...deletion(seen, trashForMs, purge), token }, options)).sandbox);
  }

  /** It is `delete` for up to 1,000 sandboxes, with results as from `createMany`. Repeat it with the same token. */
  async deleteMany(seen: readonly Sandbox[], { token = newToken(), trashForMs, purge, ...options }: DeleteSandboxOptions = {}): Promise<SandboxResult[]> {
    const requests = seen.map((sandbox) => deletion(sandbox, trashForMs, purge));
    return (await this.service.deleteSandboxes({ token, requests }, options)).results;
  }

  /** Takes it out of the trash, unless another sandbox has its name now. */
  async undelete(deleted: Sandbox, { token = newToken(), ...options }: TokenOptions = {}): Promise<Sandbox> {
    const request = { token, sandbox: deleted.id, expectedGeneration: deleted.generation };
    return present((await this.service.undeleteSandbox(request, options)).sandbox);
  }
}

function deletion(seen: Sandbox, trashForMs?: number, purge?: boolean): Init<DeleteSandboxRequest> {
  const trashMode = purge ? "TRASH_MODE_PURGE" : undefined;
  return { ...expecting(seen), undeletions: seen.undeletions, trashForMs: milliseconds(trashForMs), trashMode };
}

function expecting(seen: Sandbox): { sandbox: string; expectedGeneration: bigint; expectedSequence: bigint } {
  return { sandbox: seen.id, expectedGeneration: seen.generation, expectedSequence: seen.sequence };
}
