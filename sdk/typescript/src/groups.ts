// Nodes that cannot reach the bucket do not know that a recovery has deposed them, and go on with stale answers.

import type { Endpoint } from "./endpoint.js";
import { TidemarkError } from "./errors.js";

/** The latest group that has answered for each shard. */
export class Groups {
  readonly #latest = new Map<number, bigint>();

  /** Throws an error that can be retried if a reply names a lower group than an earlier one did. */
  async check(endpoint: Endpoint, header: string, signal: AbortSignal): Promise<void> {
    for (const [, shardText = "", groupText = ""] of header.matchAll(/(\d+):(\d+)/g)) {
      const shard = Number(shardText);
      const group = BigInt(groupText);
      const known = this.#latest.get(shard) ?? 0n;
      if (group >= known) {
        this.#latest.set(shard, group);
        continue;
      }
      // A lower group that can write to the bucket shows that the bucket has gone back in time too.
      const reply = await endpoint.post("/tidemark.v1.RepositoryService/ConfirmGroup", JSON.stringify({ shard }), signal);
      if (reply.status === 200 && this.#latest.get(shard) === known) {
        this.#latest.set(shard, BigInt((JSON.parse(reply.body) as { group?: string }).group ?? 0));
      }
      throw new TidemarkError("unavailable", `unavailable: it answers for shard ${shard}, which other nodes have recovered since`);
    }
  }
}
