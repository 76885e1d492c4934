// admin makes a call of AdminService. Its JSON has 64-bit numbers as strings, and no zeros.
export async function admin(method, request = {}) {
  const reply = await fetch(`/tidemark.v1.AdminService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(25_000),
  });
  const body = await reply.json().catch(() => ({}));
  if (!reply.ok) throw new Error(body.message ?? `HTTP ${reply.status}`);
  return body;
}

// visible spells out control characters, such as those that reverse the text after them.
const spell = (c) => `\\u{${c.codePointAt(0).toString(16)}}`;
const visible = (child) => (typeof child === "string" ? child.replace(/[\p{Cc}\p{Cf}]/gu, spell) : child);

// el makes an element. Strings become text, never markup: users choose the names of hosts.
export function el(name, className, ...children) {
  const e = document.createElement(name);
  if (className) e.className = className;
  e.append(...children.filter((child) => child != null).map(visible));
  return e;
}

export const byID = (id) => document.getElementById(id);
export const tag = (tone, text) => el("span", `tag ${tone}`, text);
export const number = (n) => Number(n ?? 0);
export const count = (n) => number(n).toLocaleString("en");
export const total = (items, of) => items.reduce((sum, item) => sum + number(of(item)), 0);

export function bytes(n) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(number(n), 1)) / 10), units.length - 1);
  return `${Number((number(n) / 1024 ** power).toPrecision(4))} ${units[power]}`;
}

export function duration(ms) {
  const [size, unit] = [[3600_000, "h"], [60_000, "min"], [1000, "s"]].find(([size]) => number(ms) >= size) ?? [1, "ms"];
  return `${Number((number(ms) / size).toFixed(1))} ${unit}`;
}

export function table(heads, rows) {
  const row = (kind, cells) => el("tr", "", ...cells.map((cell) => el(kind, "", cell)));
  return el("table", "", row("th", heads), ...rows.map((cells) => row("td", cells)));
}
