// What the pages about tenants and snapshots have in common.

import { bytes, count, duration, el, linkTo, number, pageAddress, untrusted } from "./common.js";

export const tenantAddress = (name, labels = []) => (
  pageAddress("tenant", ["name", name], ...labels.flatMap(([label, value]) => [["label", label], ["value", value]])));
export const snapshotAddress = (snapshot) => pageAddress("snapshot", ["id", snapshot]);

// A name has a colon, and an ID has its shard after its first letter.
export const isSnapshot = (text) => /^s\d+-\w+$|^[\w./-]+:[\w.-]+$/.test(text);

export function trail(...steps) {
  return el("h2", "trail", linkTo("#/tenants", "Tenants"), ...steps.flatMap((step) => [el("span", "quiet", " / "), step]));
}

export function searchBox(placeholder, value, search) {
  const input = Object.assign(el("input"), { value, placeholder, ariaLabel: placeholder, spellcheck: false, autocomplete: "off" });
  const form = el("form", "", input, el("button", "", "Search"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = search(input.value.trim());
  });
  return form;
}

// fill puts what load returns into an element, or else its error.
export async function fill(element, load) {
  const parts = await load().catch((error) => [el("p", "bad", error.message)]);
  const fresh = el("div", "", ...parts);
  // Replacing what has not changed would end the reader's selection.
  if (fresh.innerHTML !== element.innerHTML) element.replaceChildren(...fresh.childNodes);
}

export const loading = () => el("div", "", el("p", "quiet", "Loading…"));

export function labelTag([name, value]) {
  return el("span", "tag label", el("b", "", untrusted(name), " = "), untrusted(value));
}

// labelLinks shows labels, each of which leads to the namespace's snapshots that have it and the others given.
export function labelLinks(namespace, labels = {}, others = []) {
  const link = (label) => {
    const href = tenantAddress(namespace, [...others.filter(([name]) => name !== label[0]), label]);
    return Object.assign(el("a", "", labelTag(label)), { href });
  };
  return el("div", "wraps", ...Object.entries(labels).sort().map(link));
}

export const nameTags = (names) => el("div", "wraps", ...names.map((name) => el("span", "tag sea", untrusted(name))));

// measures are the columns of a tenant's usage. The quota on bytes counts open uploads too.
export const measures = [
  { title: "Stored", field: "storedBytes", limit: "bytes", format: bytes, pending: "openUploadBytes" },
  { title: "Snapshots", field: "snapshots", limit: "snapshots", format: count },
  { title: "Names", field: "names", limit: "names", format: count },
  { title: "Open uploads", field: "openUploads", limit: "openUploads", format: count },
];

export function usageOf({ usage = {}, quota = {} }, { field, limit, format, pending }) {
  const used = el("span", "used", format(usage[field]));
  const most = Number(quota[limit] ?? -1);
  if (most < 0) return el("div", "usage", used);
  const share = most === 0 ? 1 : (number(usage[field]) + number(usage[pending])) / most;
  const bar = el("div", share >= 1 ? "bad" : share >= 0.8 ? "warn" : "sea");
  bar.style.width = `${100 * Math.min(share, 1)}%`;
  return el("div", "usage", used, el("small", "", ` of ${format(most)}`), share < 0.01 ? null : el("div", "meter", bar));
}

export function retentionOf({ retention: rule }) {
  if (!rule) return el("span", "quiet", "Keeps all");
  const kept = [];
  if (rule.keepLast) kept.push(`the last ${count(rule.keepLast)}`);
  if (rule.perLabel) kept.push(" for each ", untrusted(rule.perLabel));
  if (rule.olderThanMs) kept.push(`${rule.keepLast ? ", and " : ""}those under ${duration(rule.olderThanMs)} old`);
  const labels = Object.entries(rule.labels ?? {});
  return el("div", "rule", "Keeps ", ...kept, labels.length ? " among " : null, ...labels.map(labelTag));
}
