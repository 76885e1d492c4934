import { randomUUID } from "node:crypto";

/** Returns a token that identifies one request across its retries. It is a UUIDv7. */
export function newToken(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  // After its version digit, a random UUID has the same form.
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/** Returns a token that only one shard may decide. It is a UUIDv8. */
export function newTokenFor(shard: number): string {
  const token = newToken();
  return `${token.slice(0, 14)}8${shard.toString(16).padStart(3, "0")}-a${token.slice(20)}`;
}
