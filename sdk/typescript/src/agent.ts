// The volumes of this host's agent.

import { join } from "node:path";

import { type Init, milliseconds, present } from "./codec.js";
import { AgentEndpoint, type Endpoint } from "./endpoint.js";
import { ConfigurationError } from "./errors.js";
import type * as messages from "./messages.js";
import { AgentService } from "./services.js";
import { newToken } from "./tokens.js";
import { type CallOptions, type TokenOptions, Transport } from "./transport.js";

export interface AgentOptions {
  /** The agent's socket or its state directory. The default is in TIDEMARK_AGENT. */
  socket?: string;
  /** How long a call may take. The default is 10 minutes. */
  timeoutMs?: number;
}

export type CreateVolumeOptions = TokenOptions & Init<Omit<messages.CreateVolumeRequest, "name" | "token">>;
export type OpenVolumeOptions = TokenOptions & Init<Omit<messages.OpenVolumeRequest, "name" | "token">>;
export type AttachOptions = CallOptions & Init<Omit<messages.AttachVmRequest, "name" | "id">>;
export type CheckpointOptions = TokenOptions & Init<Omit<messages.CheckpointVolumeRequest, "name" | "id" | "token">>;
export type SavingOptions = Omit<CheckpointOptions, "token" | "last" | "acceptLoss" | "saveAs" | "startedUnixMs">;
export type CaptureOptions = TokenOptions & Omit<SavingOptions, "template">;
export type ForkOptions = CaptureOptions & { capture?: Capture; grant?: string };
export type RollBackOptions = TokenOptions & Init<Pick<messages.RollBackVolumeRequest, "labels" | "grant">>;
export type AttachFirecrackerOptions = CallOptions & Init<Omit<messages.AttachFirecrackerRequest, "name" | "id">>;
export type CloseOptions = CallOptions & { discard?: boolean };

// A restart takes much less, so after this time the agent is not running.
const maxAbsenceMs = 10_000;
// No volume has this ID.
const noVolume = 2n ** 64n - 1n;

function localEndpoint(socket: string | undefined): Endpoint {
  if (!socket) throw new ConfigurationError("give the agent's socket, or set TIDEMARK_AGENT");
  if (socket.includes("://")) throw new ConfigurationError(`${socket} is a URL, so call new Cluster().agent(url)`);
  return new AgentEndpoint(socket);
}

/** A client of `tidemark agent`. Each call is repeated while the agent restarts. */
export class Agent {
  readonly service: AgentService;
  readonly #transport: Transport;

  /** Only RemoteAgent gives an endpoint. */
  constructor({ socket = process.env.TIDEMARK_AGENT, timeoutMs = 600_000 }: AgentOptions = {}, endpoint: Endpoint = localEndpoint(socket)) {
    this.#transport = new Transport([endpoint], { timeoutMs, tryTimeoutMs: Infinity, maxAbsenceMs, maxInFlight: Infinity });
    this.service = new AgentService(this.#transport);
  }

  /** Closes the connections, which is optional. Volumes stay open. */
  close(): void {
    this.#transport.close();
  }

  /** Makes a volume of files that have the given sizes, and are full of zeros. */
  async createVolume(name: string, { timeoutMs, signal, token = newToken(), ...request }: CreateVolumeOptions = {}): Promise<Volume> {
    const reply = await this.service.createVolume({ startedUnixMs: Date.now(), ...request, name, token }, { timeoutMs, signal });
    return new Volume(this.service, present(reply.volume));
  }

  /** Makes the files of a snapshot appear. Give the snapshot, or a grant that names it. A name that is already open is refused, unless `token` repeats the call that opened it. */
  async openVolume(name: string, { timeoutMs, signal, token = newToken(), ...request }: OpenVolumeOptions): Promise<Volume> {
    request.startedUnixMs ??= Date.now();
    if (request.forkOf && !request.forkOfId) {
      // With the time and then the ID, no repeat can fork a later volume of the same name.
      const { volumes } = await this.service.listVolumes({ name: request.forkOf, startedUnixMs: Date.now() }, { timeoutMs, signal });
      request.forkOfId = volumes.find((volume) => volume.name === request.forkOf)?.id ?? noVolume;
    }
    const reply = await this.service.openVolume({ ...request, name, token }, { timeoutMs, signal });
    return new Volume(this.service, present(reply.volume));
  }

  /** Fetches a snapshot into the host's cache, so that a later resume need not. It uses up the grant, if there is one. */
  warm({ timeoutMs, signal, ...request }: CallOptions & Init<messages.WarmSnapshotRequest>): Promise<messages.WarmSnapshotResponse> {
    return this.service.warmSnapshot(request, { timeoutMs, signal });
  }

  async listVolumes(options?: CallOptions): Promise<Volume[]> {
    const reply = await this.service.listVolumes({}, options);
    return reply.volumes.map((info) => new Volume(this.service, info));
  }

  /** Makes the host refuse new volumes with "host_cordoned", even after a reboot. It waits for the opens that have begun. */
  async cordon(options?: CallOptions): Promise<void> {
    await this.service.setCordon({ cordoned: true }, options);
  }

  async uncordon(options?: CallOptions): Promise<void> {
    await this.service.setCordon({ cordoned: false }, options);
  }

  status(options?: CallOptions): Promise<messages.GetAgentStatusResponse> {
    return this.service.getAgentStatus({}, options);
  }
}

/** A checkpoint that is on its host. Until it is durable, a crash of that machine loses it. */
export class Capture {
  readonly #service: AgentService;
  readonly #volume: string;

  constructor(
    service: AgentService,
    volume: string,
    readonly info: messages.CaptureVolumeResponse,
  ) {
    this.#service = service;
    this.#volume = volume;
  }

  /** Resolves to the snapshot, or rejects with the reason why there is none. It can be called again, also after the volume is closed. */
  async durable(options?: CallOptions): Promise<messages.Snapshot> {
    return present((await this.#service.awaitCapture({ name: this.#volume, id: this.info.id, token: this.info.token }, options)).snapshot);
  }
}

/** A directory of writable files. Only a checkpoint makes them durable. `await using` closes it, if it is saved. */
export class Volume {
  readonly #service: AgentService;

  constructor(
    service: AgentService,
    /** As it was when the volume was opened, listed or extended. */
    public info: messages.Volume,
  ) {
    this.#service = service;
  }

  get name(): string {
    return this.info.name;
  }

  /** Returns the path of one of its files, or without a name that of its directory. */
  path(file = ""): string {
    return join(this.info.path, file);
  }

  /**
   * Attaches a Firecracker that has no VM, and loads the volume's VM if it has one.
   * Its checkpoints then copy only what has changed.
   */
  attachFirecracker({ timeoutMs, signal, ...request }: AttachFirecrackerOptions): Promise<messages.AttachFirecrackerResponse> {
    return this.#service.attachFirecracker({ ...request, name: this.name, id: this.info.id }, { timeoutMs, signal });
  }

  /** Says that a VM which is running already is this volume's. One that writes no file of the volume needs that to be saved. */
  async attach({ timeoutMs, signal, ...vmm }: AttachOptions): Promise<void> {
    await this.#service.attachVm({ ...vmm, name: this.name, id: this.info.id }, { timeoutMs, signal });
  }

  /**
   * Has the agent run the VM as one of the machines that its operator has listed, and resolves once it runs.
   * The result is true if a saved VM was resumed, and false if one is booting. It is safe to repeat. `force` is as in Agent.openVolume.
   */
  async start(machine: string, { force = false, ...options }: CallOptions & { force?: boolean } = {}): Promise<boolean> {
    return (await this.#service.startVm({ name: this.name, id: this.info.id, machine, force }, options)).resumed;
  }

  /**
   * Sends a text to the service on the console of the VM from `start`, and resolves to its answer. It waits while the guest boots.
   * The guest gets it at most once, also if you repeat the call with its `token`.
   */
  async ask(question: string, { token = newToken(), ...options }: TokenOptions = {}): Promise<string> {
    return (await this.#service.askVm({ name: this.name, id: this.info.id, token, question }, options)).answer;
  }

  /** Kills the VMM that the agent has started or attached. The volume keeps its disks, and the memory that is not saved is lost. */
  async stop(options?: CallOptions): Promise<void> {
    await this.#service.stopVm({ name: this.name, id: this.info.id }, options);
  }

  /** Pauses the VM, which the agent must have started or attached. Only `unpause` lets it go on. */
  async pause(options?: CallOptions): Promise<void> {
    await this.#service.setVmPaused({ name: this.name, id: this.info.id, paused: true }, options);
  }

  /** Lets the paused VM go on. */
  async unpause(options?: CallOptions): Promise<void> {
    await this.#service.setVmPaused({ name: this.name, id: this.info.id, paused: false }, options);
  }

  /** Publishes the files as they are at one instant, and resolves once that is durable. Under a grant, the namespace is the grant's. */
  async checkpoint({ timeoutMs, signal, token = newToken(), ttlMs, ...request }: CheckpointOptions = {}): Promise<messages.Snapshot> {
    const whole = { startedUnixMs: Date.now(), ...request, name: this.name, id: this.info.id, token, ttlMs: milliseconds(ttlMs) };
    return present((await this.#service.checkpointVolume(whole, { timeoutMs, signal })).snapshot);
  }

  /**
   * Takes a `checkpoint`, and resolves as soon as later writes cannot get into it.
   * The agent makes it durable by itself, in order. It is not saved until Capture.durable has resolved.
   * If an earlier capture has failed and nobody has heard of that, this call rejects with its error instead, once.
   * With the `token` of an earlier call, it resolves to that capture again.
   */
  async capture({ timeoutMs, signal, token = newToken(), ttlMs, ...request }: CaptureOptions = {}): Promise<Capture> {
    const checkpoint = { ...request, name: this.name, id: this.info.id, token, ttlMs: milliseconds(ttlMs) };
    return new Capture(this.#service, this.name, await this.#service.captureVolume({ checkpoint }, { timeoutMs, signal }));
  }

  /**
   * Takes a `capture`, and opens up to 256 volumes on it without waiting for the bucket.
   * A child is a name, or a name with the sandbox that its first checkpoint creates, or with a grant in place of this volume's.
   * With `capture`, it forks that earlier one of this volume's, and takes none. If the host no longer holds it, `grant` names its snapshot.
   */
  async forkMany(
    children: readonly (string | Init<messages.Fork>)[],
    { timeoutMs, signal, token = newToken(), ttlMs, capture, grant, ...saving }: ForkOptions = {},
  ): Promise<{ children: Volume[]; capture: Capture }> {
    const request = {
      checkpoint: { ...saving, name: this.name, id: this.info.id, token, ttlMs: milliseconds(ttlMs) },
      children: children.map((child) => (typeof child === "string" ? { name: child } : child)),
      capture: capture?.info.token,
      grant,
    };
    const reply = await this.#service.forkVolume(request, { timeoutMs, signal });
    return {
      children: reply.children.map((info) => new Volume(this.#service, info)),
      capture: new Capture(this.#service, this.name, present(reply.capture)),
    };
  }

  /**
   * Goes back to one of this volume's captures, to a checkpoint by its ID, or with null to where it was forked or opened.
   * It drops the writes since the last capture, and kills a VMM that the agent has started or attached, so start the VM again.
   * It resolves to the capture that saves the rollback, or to null if the volume has gone back to its start before any checkpoint.
   */
  async rollBack(to: Capture | string | null, { timeoutMs, signal, token = newToken(), ...rest }: RollBackOptions = {}): Promise<Capture | null> {
    if (to === undefined) throw new TypeError("give a capture, a snapshot's ID, or null for the start");
    const target = to === null ? { start: true } : typeof to === "string" ? { snapshot: to } : { capture: to.info.token };
    const reply = await this.#service.rollBackVolume({ ...rest, ...target, name: this.name, id: this.info.id, token }, { timeoutMs, signal });
    this.info = present(reply.volume);
    return reply.capture ? new Capture(this.#service, this.name, reply.capture) : null;
  }

  /** Has the agent call `checkpoint` at an interval, until the volume is closed. Null ends that. Agent.status shows a failure. */
  async checkpointEvery(intervalMs: number | null, { timeoutMs, signal, ttlMs, ...request }: SavingOptions = {}): Promise<void> {
    if (intervalMs === undefined) throw new TypeError("give an interval, or null for none");
    const checkpoint = { ...request, name: this.name, id: this.info.id, ttlMs: milliseconds(ttlMs) };
    await this.#service.scheduleCheckpoints({ checkpoint, everyMs: milliseconds(intervalMs) }, { timeoutMs, signal });
  }

  /**
   * Pauses the VM, takes its last `checkpoint`, kills its VMM, and closes the volume. It resolves to the snapshot's ID.
   * If the checkpoint fails, the VM runs on. After a crash of the caller or of the agent, call it again.
   */
  async suspend({ timeoutMs, signal, ttlMs, ...request }: SavingOptions = {}): Promise<string> {
    const checkpoint = { ...request, name: this.name, id: this.info.id, ttlMs: milliseconds(ttlMs) };
    return (await this.#service.suspendVolume({ checkpoint }, { timeoutMs, signal })).snapshot;
  }

  /**
   * Opens this volume's latest checkpoint as a new volume on this host, under this volume's grant.
   * An older checkpoint may have been merged out of the volume's chain. It is then
   * refused with "not_granted", and takes Agent.openVolume and a grant of its own.
   */
  async fork(name: string, snapshot: string, { token = newToken(), ...options }: TokenOptions = {}): Promise<Volume> {
    const request = { name, snapshot, token, forkOf: this.name, forkOfId: this.info.id, memory: this.info.memory, startedUnixMs: Date.now() };
    const reply = await this.#service.openVolume(request, options);
    return new Volume(this.#service, present(reply.volume));
  }

  /** Gives the volume the terms of a new grant, which has its namespace and labels, and no snapshot. */
  async extend(grant: string, options?: CallOptions): Promise<void> {
    this.info = present((await this.#service.extendVolume({ name: this.name, id: this.info.id, grant }, options)).volume);
  }

  /**
   * Removes the volume. A later volume of the same name is left alone.
   * It is refused with "volume_in_use" while a VM runs on the volume, and with "unsaved_writes" if anything
   * has been written since the last checkpoint. `discard` closes it all the same, loses those writes, and kills a VM from `start`.
   */
  async close({ discard = false, ...options }: CloseOptions = {}): Promise<void> {
    await this.#service.closeVolume({ name: this.name, id: this.info.id, discard }, options);
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }
}
