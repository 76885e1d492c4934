// visible spells out control characters, such as those that reverse the text after them.
const spell = (c) => `\\u{${c.codePointAt(0).toString(16)}}`;
export const visible = (child) => (typeof child === "string" ? child.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, spell) : child);

// el makes an element. Strings become text, never markup: users choose names and labels.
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
  const [size, unit] = [[86400_000, "d"], [3600_000, "h"], [60_000, "min"], [1000, "s"]].find(([size]) => number(ms) >= size) ?? [1, "ms"];
  return `${Number((number(ms) / size).toFixed(1))} ${unit}`;
}

export function table(heads, rows) {
  const row = (kind, cells) => el("tr", "", ...cells.map((cell) => el(kind, "", cell)));
  return el("table", "", row("th", heads), ...rows.map((cells) => row("td", cells)));
}

// untrusted shows text that a user chose. It is cut short if it is long, and stays inside its own box.
export const untrusted = (text) => Object.assign(el("bdi", "untrusted", text), { title: visible(text) });

export function time(unixMs) {
  const iso = new Date(number(unixMs)).toJSON() ?? "";
  return Object.assign(el("time", "", iso.slice(0, 19).replace("T", " ")), { dateTime: iso });
}

// pageAddress returns the address of one of the console's pages. Parameters are pairs of a name and a value.
export const pageAddress = (page, ...parameters) => `#/${page}?${new URLSearchParams(parameters)}`;
export const linkTo = (href, ...children) => Object.assign(el("a", "link", ...children), { href });

// repeat waits for each answer, so that a slow cluster gets fewer questions.
export async function repeat(show, rest, signal) {
  while (!signal?.aborted) {
    await show();
    await new Promise((resolve) => setTimeout(resolve, rest));
  }
}
