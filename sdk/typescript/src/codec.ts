// Converts between the interfaces of messages.ts and protobuf's JSON.

/** A message as a caller writes it, in which any field may be left out. */
export type Init<T> = T extends string | number | boolean | bigint | Uint8Array | undefined
  ? T
  : T extends (infer Item)[]
    ? readonly Init<Item>[]
    : { readonly [Name in keyof T]?: Init<T[Name]> };

interface Field {
  /** The name of a TypeScript type or of a message. */
  type: string;
  shape?: "optional" | "list" | "map";
  /** An enum's first value. */
  zero?: string;
}

/** The fields of each message. */
export type Schema = Record<string, Record<string, Field>>;

export function encode(message: object): string {
  return JSON.stringify(message, function (this: Record<string, unknown>, key, value: unknown) {
    const original = this[key]; // a Buffer has already turned itself into something else
    if (original instanceof Uint8Array) return Buffer.from(original).toString("base64");
    if (typeof value === "bigint") return value.toString();
    // JSON would make null of it, which means "not set": no limit, or no expiry.
    if (typeof value === "number" && !Number.isFinite(value)) throw new RangeError(`${key} is ${value}`);
    if (mustBeComplete.includes(key) && typeof value === "object" && value !== null) checkComplete(key, value);
    return value;
  });
}

// These fields are maps, or a rule. Without one of its entries, a rule or a listing would be about more snapshots.
const mustBeComplete = ["labels", "files", "rule"];

/** Refuses an object of which JSON would drop a part, such as a label whose variable is not set. */
export function checkComplete(name: string, entries: object): void {
  if (entries instanceof Map) throw new TypeError(`${name} must be a plain object, and not a Map`);
  for (const [key, value] of Object.entries(entries)) {
    if (value === undefined || value === null) throw new TypeError(`${name}.${key} is ${value}`);
  }
}

/** Fills in the fields that the reply left out, and ignores those from a newer node. */
export function decode<Message>(schema: Schema, type: string, json: unknown): Message {
  const sent = json as Record<string, unknown>;
  const message: Record<string, unknown> = {};
  for (const [name, field] of Object.entries(schema[type] ?? {})) {
    const value = sent[name];
    const convert = (item: unknown) => decodeValue(schema, field.type, item);
    if (field.shape === "list") {
      message[name] = ((value ?? []) as unknown[]).map(convert);
    } else if (field.shape === "map") {
      message[name] = Object.fromEntries(Object.entries(value ?? {}).map(([key, item]) => [key, convert(item)]));
    } else if (value !== undefined || field.shape !== "optional") {
      message[name] = convert(value ?? field.zero);
    }
  }
  return message as Message;
}

function decodeValue(schema: Schema, type: string, value: unknown): unknown {
  switch (type) {
    case "string":
      return value ?? "";
    case "boolean":
      return value ?? false;
    case "number":
      return Number(value ?? 0); // 64-bit numbers arrive as strings
    case "bigint":
      return BigInt((value ?? 0) as string);
    case "Uint8Array":
      return Buffer.from((value ?? "") as string, "base64");
    default:
      return decode(schema, type, value);
  }
}

/** Returns a part of a reply that the API always sends. */
export function present<T>(part: T | undefined): T {
  if (part === undefined) throw new TypeError("the reply is incomplete");
  return part;
}

/** The API takes 0 for "never", so a duration must not be rounded down to that. */
export function milliseconds(duration: number | null | undefined): number {
  if (duration === null || duration === undefined) return 0;
  if (!Number.isFinite(duration) || duration <= 0) throw new RangeError(`a duration must be positive, and this is ${duration}`);
  return Math.ceil(duration);
}
