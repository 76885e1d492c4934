// A scheduler's calls about its hosts. docs/how-to/sandboxes.md explains them.

import { pageSize, pages } from "./listing.js";
import type { Holder, Sandbox } from "./messages.js";
import type { RepositoryService, SandboxService } from "./services.js";
import { newToken } from "./tokens.js";
import type { CallOptions } from "./transport.js";

const maxFenced = 4000;

/** It is Cluster.hosts. Listing holders and fencing need an admin, or a key that names the host. */
export class Hosts {
  readonly #repository: RepositoryService;
  readonly #sandboxes: SandboxService;

  constructor(repository: RepositoryService, sandboxes: SandboxService) {
    this.#repository = repository;
    this.#sandboxes = sandboxes;
  }

  /** Lists the lives of a host and of its parts, such as HOST/cli. With null, it lists all that the caller may see. */
  async *holders(host: string | null, options?: CallOptions): AsyncGenerator<Holder> {
    for (const name of host === null ? [""] : [named(host), `${host}/`]) {
      for await (const page of pages((pageToken) => this.#repository.listHolders({ host: name, pageSize, pageToken }, options))) {
        yield* page.holders;
      }
    }
  }

  /**
   * Attests that a host can no longer run its VMs, and ends its holds for good.
   * It fails with "holder_alive" if the host still sends heartbeats, and can take 20 s to find out.
   */
  async fence(host: string, reason: string, options?: CallOptions): Promise<void> {
    // An earlier fence is repeated, because it may not have reached every shard. The others come first, so that a refusal fences none.
    const found: Holder[] = [];
    for await (const holder of this.holders(named(host), options)) found.push(holder);
    if (found.length === 0) throw new RangeError(`no host is called ${JSON.stringify(host)}`);
    const holders = found.sort((a, b) => Number(a.fenced) - Number(b.fenced)).map(({ id }) => id);
    for (let start = 0; start < holders.length; start += maxFenced) {
      await this.#repository.fenceHosts({ token: newToken(), holders: holders.slice(start, start + maxFenced), reason }, options);
    }
  }

  /**
   * Lists those that a host has open, in all namespaces that the caller may read.
   * After a fence they are listed with no writer, until somebody opens them.
   */
  async *sandboxes(host: string, options?: CallOptions): AsyncGenerator<Sandbox> {
    const request = { host: named(host), pageSize };
    for await (const page of pages((pageToken) => this.#sandboxes.listSandboxes({ ...request, pageToken }, options))) {
      yield* page.sandboxes;
    }
  }
}

/** A node takes an empty name for all hosts, but it is more likely a variable that was not set. */
function named(host: string): string {
  if (!host) throw new TypeError("give a host");
  return host;
}
