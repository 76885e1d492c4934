// Snapshots of container images. docs/how-to/images.md explains them.

import type { Agent } from "./agent.js";
import type { Cluster } from "./cluster.js";
import { type Init, milliseconds, present } from "./codec.js";
import type * as messages from "./messages.js";
import type { AgentService } from "./services.js";
import { newToken } from "./tokens.js";
import type { CallOptions, TokenOptions } from "./transport.js";

export type ImageOptions = { size: number } & Init<Omit<messages.ImageSource, "source">>;
export type ImageGrantOptions = CallOptions & { host: string; namespace: string; labels?: Record<string, string> };
export type PublishImageOptions = TokenOptions & Init<Omit<messages.ImportImageRequest, "image" | "size" | "token">>;

const rootLabel = "tidemark.image.root";
const stagesLabel = "tidemark.image.stages";
const maxCandidates = 20_000;

/** A container image that an agent can reach, for a disk of `size` bytes. */
export class Image {
  readonly #service: AgentService;
  readonly #request: Init<messages.InspectImageRequest>;

  /** `source` is like "oci:/DIR:TAG", "docker-archive:/FILE" or "docker://REGISTRY/NAME:TAG". */
  constructor(agent: Agent, source: string, { size, ...image }: ImageOptions) {
    this.#service = agent.service;
    this.#request = { image: { ...image, source }, size };
  }

  /** Returns its ID and its configuration, and reads none of its layers. */
  inspect(options?: CallOptions): Promise<messages.InspectImageResponse> {
    return this.#service.inspectImage(this.#request, options);
  }

  /** Signs a grant for `publish`. It lets the host read the import of that namespace which has the most in common with this image. */
  async signGrant(cluster: Cluster, { host, namespace, labels, ...call }: ImageGrantOptions): Promise<string> {
    const { stages } = await this.inspect(call);
    let best = { place: -1, created: Infinity, id: undefined as string | undefined };
    let seen = 0;
    for await (const snapshot of cluster.listSnapshots(namespace, { ...call, labels: { [rootLabel]: present(stages[0]) } })) {
      const place = Math.max(...(snapshot.labels[stagesLabel] ?? "").split(".").map((stage) => stages.indexOf(stage)));
      if ((place - best.place || snapshot.createdUnixMs - best.created) > 0) best = { place, created: snapshot.createdUnixMs, id: snapshot.id };
      seen++;
      if (seen === maxCandidates) break;
    }
    return cluster.signGrant({ ...call, host, namespace, labels, snapshot: best.id, hostLabels: ["tidemark.image", rootLabel, stagesLabel] });
  }

  /**
   * Imports it as a snapshot whose file "disk" is an ext4 file system. It is refused with "does_not_fit"
   * if the disk is too small. After another failure, repeat it with the same `token` and a new grant.
   */
  async publish({ timeoutMs, signal, token = newToken(), ttlMs, ...request }: PublishImageOptions = {}): Promise<messages.Snapshot> {
    const whole = { startedUnixMs: Date.now(), ...request, ...this.#request, token, ttlMs: milliseconds(ttlMs) };
    return present((await this.#service.importImage(whole, { timeoutMs, signal })).snapshot);
  }
}
