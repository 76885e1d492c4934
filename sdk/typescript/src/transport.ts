// Repeats a request, unchanged, until its answer is final or its time is up.

import { setTimeout as sleep } from "node:timers/promises";

import { RetryBudget } from "./budget.js";
import { encode } from "./codec.js";
import type { Endpoint, Reply } from "./endpoint.js";
import { ConfigurationError, hasReason, TidemarkError } from "./errors.js";
import { Groups } from "./groups.js";
import { Semaphore } from "./semaphore.js";

export interface CallOptions {
  /** How long to keep trying, in place of the client's own setting. */
  timeoutMs?: number;
  /** Gives up the call, which may still take effect. */
  signal?: AbortSignal;
}

export interface TokenOptions extends CallOptions {
  /** The token of an earlier call whose outcome is open, to repeat that call. */
  token?: string;
}

export interface Limits {
  timeoutMs: number | undefined;
  /** How long the first try of a call may take. It doubles whenever it runs out. */
  tryTimeoutMs: number;
  /** A call ends early if no connection can be made for this long. */
  maxAbsenceMs: number;
  /** Each try takes a connection. Thousands of TLS handshakes at once would all time out, so further tries wait. */
  maxInFlight: number;
  /** As in ClusterOptions. */
  earlyAnswers?: boolean;
}

const firstPauseMs = 10;
const longestPauseMs = 1000;
// These calls read a whole namespace or wait for every shard, so a long silence does not show that their node is stuck. A probe does.
const longCalls = /\/(PlanRetention|Prune|ListEvents|PlanDeletion|DeleteNamespace|SetRetention|SetQuota|SetTrash)$/;
const longIfFresh = /\/GetNamespace$/;
// A node may list for 40 s before it begins to answer a long call.
const defaultTimeoutMs = (isLong: boolean): number => (isLong ? 90_000 : 30_000);
const probe = "/tidemark.v1.RepositoryService/GetTopology";
const holdCalls = /\/(Pin|AddLayers|Release)$/;
// Connect gives these codes to errors that leave the outcome open.
const openCodes = ["unavailable", "canceled", "deadline_exceeded", "aborted", "internal", "unknown"];

// A timer that is given more than 31 bits fires at once.
const timerMs = (wanted: number) => Math.max(Math.min(wanted, 2 ** 31 - 1), 1);

class TryTimeout extends Error {}

/** Calls go to one endpoint for as long as it answers, and then to the next. */
export class Transport {
  readonly #endpoints: readonly Endpoint[];
  readonly #limits: Limits;
  readonly #inFlight: Semaphore;
  readonly #groups = new Groups();
  readonly #budget = new RetryBudget();
  #preferred: number;
  #hasAnswered = false;

  constructor(endpoints: readonly Endpoint[], limits: Limits) {
    this.#endpoints = endpoints;
    this.#limits = limits;
    this.#inFlight = new Semaphore(limits.maxInFlight);
    this.#preferred = Math.floor(Math.random() * endpoints.length);
  }

  async call(procedure: string, request: object, options: CallOptions = {}): Promise<unknown> {
    const mayBeEarly = this.#limits.earlyAnswers === true || Boolean((request as { ticket?: Uint8Array }).ticket?.length);
    const sent = holdCalls.test(procedure) && !mayBeEarly ? { ...request, durable: true } : request;
    try {
      return JSON.parse(await this.#deliver(procedure, sent, options));
    } catch (error) {
      if (error instanceof TidemarkError && "token" in request && typeof request.token === "string") error.token = request.token;
      throw error;
    }
  }

  close(): void {
    for (const endpoint of this.#endpoints) endpoint.close();
  }

  async #deliver(procedure: string, request: object, { timeoutMs, signal }: CallOptions): Promise<string> {
    const body = encode(request);
    const isLong = longCalls.test(procedure) || (longIfFresh.test(procedure) && (request as { fresh?: boolean }).fresh === true);
    let lastReached = performance.now();
    const deadline = lastReached + (timeoutMs ?? this.#limits.timeoutMs ?? defaultTimeoutMs(isLong));
    let tryTimeoutMs = this.#limits.tryTimeoutMs;
    let pauseMs = firstPauseMs;
    let at = this.#preferred;
    const failures = new Map<Endpoint, Error>();
    for (;;) {
      signal?.throwIfAborted();
      const endpoint = this.#endpoints[at] as Endpoint;
      if (!(await this.#inFlight.acquire(timerMs(deadline - performance.now()), signal))) {
        signal?.throwIfAborted();
        throw new TidemarkError("unavailable", "unavailable: gave up while this client's other calls took all its connections");
      }
      let failure: NodeJS.ErrnoException;
      try {
        const reply = await this.#try(endpoint, procedure, body, isLong, tryTimeoutMs, deadline - performance.now(), signal);
        this.#preferred = at;
        this.#budget.noteAnswer(failures.size > 0);
        return reply;
      } catch (error) {
        signal?.throwIfAborted();
        if (error instanceof TidemarkError) error.repeated = failures.size > 0;
        if (isFinal(error)) throw error;
        failure = error as Error;
      } finally {
        this.#inFlight.release();
      }
      // When a node dies, all its calls must get to another at once.
      const isFree = failures.size === 0 && !hasReason(failure, "overloaded");
      failures.set(endpoint, failure);
      this.#throwIfMisconfigured([...failures.values()]);
      if (failure instanceof TryTimeout) tryTimeoutMs *= 2;
      if (failure.syscall !== "connect") lastReached = performance.now();
      at = (at + 1) % this.#endpoints.length;
      this.#preferred = at;
      // Another node may do better at once, unless the cluster itself has asked for a pause.
      let mustPause = failures.size === this.#endpoints.length || hasReason(failure, "unavailable", "overloaded");
      while (mustPause && performance.now() < deadline) {
        const waitMs = Math.max(Math.min((pauseMs * (1 + Math.random())) / 2, deadline - performance.now()), 0);
        await sleep(waitMs, undefined, { signal }).catch(() => signal?.throwIfAborted());
        pauseMs = Math.min(pauseMs * 1.5, longestPauseMs);
        mustPause = !isFree && !this.#budget.take();
      }
      if (performance.now() >= Math.min(deadline, lastReached + this.#limits.maxAbsenceMs)) {
        const reason = hasReason(failure, "overloaded") ? "overloaded" : "unavailable";
        const message = `${reason}: gave up without an answer; ${endpoint.name} last said: ${failure.message}`;
        throw new TidemarkError(reason, message, { cause: failure });
      }
    }
  }

  async #try(endpoint: Endpoint, procedure: string, body: string, isLong: boolean, tryTimeoutMs: number, leftMs: number, signal?: AbortSignal): Promise<string> {
    signal?.throwIfAborted();
    const controller = new AbortController();
    const abort = () => controller.abort();
    const watch = isLong ? new AbortController() : undefined;
    const timer = setTimeout(abort, timerMs(watch ? leftMs : Math.min(tryTimeoutMs, leftMs)));
    if (watch) probeUntilSilent(endpoint, timerMs(tryTimeoutMs), watch.signal).catch(() => watch.signal.aborted || abort());
    signal?.addEventListener("abort", abort);
    let reply: Reply;
    try {
      reply = await endpoint.post(procedure, body, controller.signal);
      await this.#groups.check(endpoint, reply.groups, controller.signal);
    } catch (error) {
      throw controller.signal.aborted ? new TryTimeout("no reply in time") : error;
    } finally {
      clearTimeout(timer);
      watch?.abort();
      signal?.removeEventListener("abort", abort);
    }
    this.#hasAnswered = true;
    if (reply.status !== 200) throw refusal(reply);
    return reply.body;
  }

  // One bad node is passed over, and a client that has worked outlasts a botched change of certificates.
  #throwIfMisconfigured(failures: Error[]): void {
    const mistakes = failures.filter((failure) => failure instanceof ConfigurationError);
    const allTried = failures.length === this.#endpoints.length;
    if (allTried && !this.#hasAnswered && 2 * mistakes.length > failures.length) throw mistakes[0];
  }
}

async function probeUntilSilent(endpoint: Endpoint, periodMs: number, signal: AbortSignal): Promise<never> {
  for (;;) {
    await sleep(periodMs, undefined, { signal });
    await endpoint.post(probe, "{}", AbortSignal.timeout(Math.ceil(periodMs)));
  }
}

function isFinal(error: unknown): boolean {
  return error instanceof TidemarkError && !(error instanceof ConfigurationError) && !hasReason(error, "unavailable", "overloaded");
}

interface ConnectError {
  code?: string;
  message?: string;
  details?: { type?: string }[];
}

function parseError(body: string): ConnectError {
  try {
    return (JSON.parse(body) as ConnectError | null) ?? {};
  } catch {
    return {};
  }
}

function refusal({ status, body }: Reply): TidemarkError {
  const { code, message = code ?? "", details = [] } = parseError(body);
  if (code === undefined) {
    // It is from a proxy, or the node does not serve that call.
    const reason = status >= 500 || status === 408 || status === 429 ? "unavailable" : "unimplemented";
    return new TidemarkError(reason, `${reason}: HTTP ${status}: ${body.slice(0, 200).trim()}`);
  }
  if (details.some((detail) => detail.type === "tidemark.v1.ErrorDetail")) {
    return new TidemarkError(message.slice(0, message.indexOf(":")), message);
  }
  if (openCodes.includes(code)) return new TidemarkError("unavailable", message);
  // With no reason, this code means that the request is too large.
  return new TidemarkError(code === "resource_exhausted" ? "invalid_argument" : code, message);
}
