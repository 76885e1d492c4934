// One HTTP request to one node or agent, on a connection that is kept for the next.

import { statSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { join } from "node:path";
import type { TLSSocket } from "node:tls";

import { ConfigurationError, TidemarkError } from "./errors.js";
import { bindKey } from "./grants.js";
import { protocolHeader } from "./protocol.js";

export interface Reply {
  status: number;
  body: string;
  /** The groups that have given it. */
  groups: string;
}

export interface Endpoint {
  readonly name: string;
  post(path: string, body: string, signal: AbortSignal): Promise<Reply>;
  close(): void;
}

/** The contents of PEM files. */
export interface Certificates {
  ca?: string;
  cert?: string;
  key?: string;
}

// Node closes an idle connection after this timeout, which is shorter than a node's.
export const pooling = { keepAlive: true, maxFreeSockets: 64, timeout: 60_000 };
// A resumed session does not show the server's certificate.
const fullHandshakes = { maxCachedSessions: 0 };
export const json = { "Content-Type": "application/json", ...protocolHeader };

export function exchange(request: http.ClientRequest, body: string, apiKey?: string): Promise<Reply> {
  return new Promise((resolve, reject) => {
    request.on("error", reject);
    request.on("response", (response) => {
      const chunks: Buffer[] = [];
      const groups = String(response.headers["tidemark-group"] ?? "");
      response.on("error", reject);
      response.on("data", (chunk: Buffer) => chunks.push(chunk));
      response.on("end", () => resolve({ status: response.statusCode ?? 0, body: Buffer.concat(chunks).toString(), groups }));
    });
    if (apiKey) sendWithKey(request, body, apiKey);
    else request.end(body);
  });
}

/** Waits for the server's certificate, and binds the key to it. */
function sendWithKey(request: http.ClientRequest, body: string, apiKey: string): void {
  request.once("socket", (socket) => {
    const send = () => {
      const serial = (socket as TLSSocket).getPeerCertificate()?.serialNumber;
      if (serial) request.setHeader("Authorization", `Bearer ${bindKey(apiKey, serial)}`).end(body);
      else request.destroy(new Error("the connection has closed"));
    };
    if (request.reusedSocket) send();
    else socket.once("secureConnect", send);
  });
}

export class NodeEndpoint implements Endpoint {
  readonly #url: URL;
  readonly #pool: http.Agent;
  readonly #apiKey: string | undefined;

  constructor(
    readonly name: string,
    certificates: Certificates,
    apiKey: string | undefined,
  ) {
    if (!URL.canParse(name) || !/^https?:\/\//.test(name)) {
      throw new ConfigurationError(`"${name}" is not a node's URL; give one like "https://host:7401"`);
    }
    this.#url = new URL(name);
    const secure = this.#url.protocol === "https:";
    this.#pool = secure ? new https.Agent({ ...pooling, ...certificates, ...fullHandshakes }) : new http.Agent(pooling);
    // A node without TLS has no use for a key, and a mistyped URL must not reveal one.
    this.#apiKey = secure ? apiKey : undefined;
  }

  async post(path: string, body: string, signal: AbortSignal): Promise<Reply> {
    const client = this.#url.protocol === "https:" ? https : http;
    const request = client.request(new URL(path, this.#url), { method: "POST", headers: json, agent: this.#pool, signal });
    const reply = await exchange(request, body, this.#apiKey).catch((error: NodeJS.ErrnoException) => {
      throw this.#explain(error);
    });
    if (reply.status === 400 && reply.body.startsWith("Client sent an HTTP request to an HTTPS server")) {
      throw new ConfigurationError(`${this.name} speaks TLS; use https://${this.#url.host}`);
    }
    return reply;
  }

  close(): void {
    this.#pool.destroy();
  }

  #explain(cause: NodeJS.ErrnoException): Error {
    const text = `${cause.code} ${cause.message}`;
    if (/wrong.version.number|packet.length.too.long|record.layer.failure/i.test(text)) {
      return new ConfigurationError(`${this.name} does not speak TLS; use http://${this.#url.host}`, { cause });
    }
    if (/_ALERT_| alert /.test(text)) {
      return new ConfigurationError(`${this.name} refused the TLS handshake: ${cause.message}; check the credential`, { cause });
    }
    if (/CERT|SIGNATURE/.test(cause.code ?? "")) {
      const advice = "give the cluster's authority.crt as authority or TIDEMARK_AUTHORITY, and use the URL that the node was given";
      return new ConfigurationError(`the certificate of ${this.name} is not trusted: ${cause.message}; ${advice}`, { cause });
    }
    return cause;
  }
}

export class AgentEndpoint implements Endpoint {
  readonly #pool = new http.Agent(pooling);

  constructor(readonly name: string) {}

  async post(path: string, body: string, signal: AbortSignal): Promise<Reply> {
    try {
      const isDirectory = statSync(this.name, { throwIfNoEntry: false })?.isDirectory();
      const socketPath = isDirectory ? join(this.name, "agent.sock") : this.name;
      return await exchange(http.request({ socketPath, method: "POST", path, headers: json, agent: this.#pool, signal }), body);
    } catch (cause) {
      if ((cause as NodeJS.ErrnoException).code !== "EACCES") throw cause;
      throw new TidemarkError("permission_denied", `permission_denied: only the agent's user may connect to ${this.name}`, { cause });
    }
  }

  close(): void {
    this.#pool.destroy();
  }
}
