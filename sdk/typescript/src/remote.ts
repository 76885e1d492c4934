// The agent of another machine. docs/how-to/fleet.md is the guide.

import https from "node:https";

import { Agent, type Volume } from "./agent.js";
import type { Cluster } from "./cluster.js";
import { type Endpoint, exchange, json, pooling, type Reply } from "./endpoint.js";
import { ConfigurationError } from "./errors.js";
import { type GrantOptions, passFor } from "./grants.js";
import type { CallOptions } from "./transport.js";

export type RunOptions = CallOptions & Pick<GrantOptions, "source" | "ttlMs" | "takeOver" | "mayRollBack" | "labels" | "hostLabels" | "validForMs">;

export class RemoteEndpoint implements Endpoint {
  readonly host: string;
  readonly #origin: string;
  readonly #pool: https.Agent;
  readonly #headers: Record<string, string>;

  constructor(
    readonly name: string,
    authority: string | undefined,
    apiKey: string,
  ) {
    if (!URL.canParse(name) || !name.startsWith("https://")) {
      throw new ConfigurationError(`"${name}" is not an agent's URL; give one like "https://vm-17:7402" or "https://vm-17@10.0.0.7:7402"`);
    }
    const url = new URL(name);
    this.host = url.username || url.hostname;
    this.#origin = url.origin;
    this.#pool = new https.Agent({ ...pooling, ca: authority, servername: `${this.host}.host.invalid` });
    this.#headers = { ...json, Authorization: `Bearer ${passFor(apiKey, this.host)}` };
  }

  async post(path: string, body: string, signal: AbortSignal): Promise<Reply> {
    try {
      return await exchange(https.request(new URL(path, this.#origin), { method: "POST", headers: this.#headers, agent: this.#pool, signal }), body);
    } catch (cause) {
      const { code = "", message } = cause as NodeJS.ErrnoException;
      if (/wrong.version.number|packet.length.too.long|record.layer.failure/i.test(`${code} ${message}`)) {
        throw new ConfigurationError(`${this.name} does not speak TLS; give the address of the agent's --listen`, { cause });
      }
      if (!/CERT|SIGNATURE/.test(code)) throw cause;
      const advice = "give the cluster's authority.crt, and the host's name as in https://NAME@ADDRESS:PORT";
      throw new ConfigurationError(`the certificate of ${this.name} is not that of host ${this.host}: ${message}; ${advice}`, { cause });
    }
  }

  close(): void {
    this.#pool.destroy();
  }
}

/** It comes from Cluster.agent. Its volumes are called NAMESPACE@NAME, and their paths are those on their host. */
export class RemoteAgent extends Agent {
  /** The host's name, which its grants must have. */
  readonly host: string;
  readonly #cluster: Cluster;

  constructor(cluster: Cluster, endpoint: RemoteEndpoint, timeoutMs?: number) {
    super({ timeoutMs }, endpoint);
    this.host = endpoint.host;
    this.#cluster = cluster;
  }

  /**
   * Signs a grant for the sandbox with a name like "acme/box", opens that as the volume "acme@box", and starts its VM.
   * With `source`, which is a snapshot or a sandbox, it first creates the sandbox, with `ttlMs` and `labels`.
   * `hostLabels` names the labels that its checkpoints may have.
   * If the VM does not start, it closes the volume again. A sandbox that it has created stays.
   */
  async run(sandbox: string, machine: string, { timeoutMs, signal, labels = {}, ...terms }: RunOptions = {}): Promise<Volume> {
    if (!sandbox.includes("/") || terms.source === "") throw new TypeError(`give a sandbox's name, like "acme/box", and a source that is not empty`);
    const call = { timeoutMs, signal };
    if (Object.keys(labels).length > 0) {
      // A grant cannot label a sandbox.
      if (!terms.source) throw new TypeError("only a new sandbox takes labels, so give its source");
      const { sandboxes } = this.#cluster;
      await sandboxes.create(sandbox, await sandboxes.sourceId(terms.source, call), { ttlMs: terms.ttlMs, labels, ...call });
      terms.source = terms.ttlMs = undefined;
    }
    const grant = await this.#cluster.signGrant({ ...terms, ...call, host: this.host, ...(terms.source ? { newSandbox: sandbox } : { sandbox }) });
    const volume = await this.openVolume(sandbox.replaceAll("/", "@"), { grant, ...call });
    try {
      await volume.start(machine, call);
    } catch (failure) {
      await volume.close({ discard: true, timeoutMs }).catch(() => {}); // the first error says more
      throw failure;
    }
    return volume;
  }
}
