import { TidemarkError } from "./errors.js";
import type { RepositoryService } from "./services.js";
import { newToken, newTokenFor } from "./tokens.js";

// A snapshot is hot while it is granted this many times a second.
const manyGrants = 100;
// Other schedulers may grant it too, so its shard is asked about one that is granted twice within a second or two.
const askAgainAfterMs = 5000;
const hotForMs = 60_000;
const mostAnswers = 4096;
// All of them then choose among the same few shards, so that their links are shared.
const fewShards = 8;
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
  readonly #answers = new Map<string, { isHot: boolean; until: number }>();

  constructor(repository: RepositoryService) {
    this.#repository = repository;
  }

  async tokenToGrant(snapshot: string): Promise<string> {
    const grants = this.#count(snapshot);
    if (grants >= manyGrants) return this.tokenForAnyShard();
    const shards = (await this.#isCalledHot(snapshot, grants > 1)) ? await this.#openShards() : [];
    const first = Buffer.from(snapshot).reduce((sum, byte) => sum + byte, 0);
    const shard = shards[(first + Math.floor(Math.random() * fewShards)) % shards.length];
    return shard === undefined ? newToken() : newTokenFor(shard);
  }

  async tokenForAnyShard(): Promise<string> {
    const shards = await this.#openShards();
    const shard = shards[Math.floor(Math.random() * shards.length)];
    return shard === undefined ? newToken() : newTokenFor(shard);
  }

  async #isCalledHot(snapshot: string, mayAsk: boolean): Promise<boolean> {
    const now = performance.now();
    const answer = this.#answers.get(snapshot);
    if (answer && now < answer.until) return answer.isHot;
    if (!mayAsk) return false;
    if (this.#answers.size >= mostAnswers) this.#answers.clear();
    this.#answers.set(snapshot, { isHot: false, until: now + askAgainAfterMs });
    const isHot = (await orNothing(this.#repository.getSnapshot({ snapshot }, { timeoutMs: shardsLastMs })))?.hot === true;
    if (isHot) this.#answers.set(snapshot, { isHot, until: now + hotForMs * (0.5 + Math.random()) });
    return isHot;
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
    const topology = await orNothing(this.#repository.getTopology({ brief: true, listOpenShards: true }, { timeoutMs: shardsLastMs }));
    return topology?.openShards ?? [];
  }
}

/** A request works too with a token that names no shard, so a failed question fails nothing. */
async function orNothing<Reply>(question: Promise<Reply>): Promise<Reply | undefined> {
  try {
    return await question;
  } catch (error) {
    if (error instanceof TidemarkError) return undefined;
    throw error;
  }
}
