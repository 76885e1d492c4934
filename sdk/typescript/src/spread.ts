import { TidemarkError } from "./errors.js";
import type { RepositoryService } from "./services.js";
import { newToken, newTokenFor } from "./tokens.js";

// A snapshot is hot while it is granted this many times a second.
const manyGrants = 100;
// A request that names a dead shard has to wait for it, so the list of those that are well is used only for so long.
const shardsLastMs = 250;

/** Spreads new layers, and the pins of a snapshot that is granted very often, over the shards by tokens that name them. */
export class Spreader {
  readonly #repository: RepositoryService;
  #second = 0;
  #grants = new Map<string, number>();
  #before = new Map<string, number>();
  #shards: Promise<readonly number[]> = Promise.resolve([]);
  #asked = -Infinity;

  constructor(repository: RepositoryService) {
    this.#repository = repository;
  }

  async tokenToGrant(snapshot: string): Promise<string> {
    return this.#count(snapshot) >= manyGrants ? this.tokenForAnyShard() : newToken();
  }

  async tokenForAnyShard(): Promise<string> {
    const shards = await this.#openShards();
    const shard = shards[Math.floor(Math.random() * shards.length)];
    return shard === undefined ? newToken() : newTokenFor(shard);
  }

  /** Returns the snapshot's grants in this second or the last, whichever had more. */
  #count(snapshot: string): number {
    const second = Math.floor(performance.now() / 1000);
    if (second !== this.#second) {
      this.#before = second === this.#second + 1 ? this.#grants : new Map<string, number>();
      this.#second = second;
      this.#grants = new Map();
    }
    const grants = (this.#grants.get(snapshot) ?? 0) + 1;
    this.#grants.set(snapshot, grants);
    return Math.max(grants, this.#before.get(snapshot) ?? 0);
  }

  #openShards(): Promise<readonly number[]> {
    if (performance.now() - this.#asked >= shardsLastMs) {
      this.#asked = performance.now();
      this.#shards = this.#ask();
    }
    return this.#shards;
  }

  async #ask(): Promise<readonly number[]> {
    try {
      return (await this.#repository.getTopology({ brief: true, listOpenShards: true }, { timeoutMs: shardsLastMs })).openShards ?? [];
    } catch (error) {
      if (error instanceof TidemarkError) return []; // The request works too with a token that names no shard.
      throw error;
    }
  }
}
