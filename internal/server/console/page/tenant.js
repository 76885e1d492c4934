// One tenant: its usage, and its snapshots by label or by the start of a name.

import { bytes, count, el, linkTo, number, pageAddress, repeat, table, tag, time, total, untrusted } from "./common.js";
import {
  fill, isSnapshot, labelLinks, labelTag, loading, measures, nameTags, retentionOf, searchBox, snapshotAddress, tenantAddress, trail, usageOf,
} from "./parts.js";
import { sandboxSection } from "./sandbox.js";
import { listSome, repository, session, tenants } from "./session.js";

const snapshotsAtOnce = 200;
const mostNames = 1000;
const mostFoundByName = 50; // each takes a call

export function tenantPage(parameters, signal) {
  const namespace = parameters.get("name") || "default";
  const values = parameters.getAll("value");
  const labels = parameters.getAll("label").map((name, i) => [name, values[i] ?? ""]);
  const named = parameters.get("named") ?? "";

  const usage = el("div", "cards");
  repeat(() => fill(usage, () => usageCards(namespace)), 3000, signal);
  const list = Object.assign(loading(), { id: "snapshots" });
  fill(list, () => (named ? findByName(namespace, named) : browse(list, { namespace, labels }, [])));

  function search(text) {
    const [, name, value] = /^([^=]+)=(.*)$/.exec(text) ?? [];
    if (name) return tenantAddress(namespace, [...labels.filter(([other]) => other !== name.trim()), [name.trim(), value.trim()]]);
    if (isSnapshot(text)) return snapshotAddress(text);
    return pageAddress("tenant", ["name", namespace], ["named", text]);
  }
  const filters = labels.map((label) => Object.assign(
    linkTo(tenantAddress(namespace, labels.filter((other) => other !== label)), labelTag(label), " ×"), { className: "link filter" }));
  const toolbar = el("div", "toolbar", el("h2", "", "Snapshots"), ...filters, searchBox("label=value, the start of a name, or an ID", named, search));
  const trash = Object.assign(loading(), { id: "trash" });
  fill(trash, () => trashTable(namespace, labels));
  const trashSection = el("section", "", el("h2", "", "Trash"), trash);
  return [trail(untrusted(namespace)), usage, sandboxSection(namespace), el("section", "", toolbar, list), trashSection];
}

// trashTable shows one page, because the trash has no index of labels and a search could be long.
async function trashTable(namespace, labels) {
  const request = { namespace, labels: Object.fromEntries(labels), trashed: true, pageSize: snapshotsAtOnce };
  const { snapshots = [], nextPageToken } = await repository("ListSnapshots", request);
  if (snapshots.length === 0 && !nextPageToken) return [el("p", "quiet", "There is nothing to undelete.")];
  const latestFirst = snapshots.toSorted((a, b) => number(b.deletedUnixMs) - number(a.deletedUnixMs));
  return [
    table(["Snapshot", "Deleted (UTC)", "Kept until (UTC)", "Former names", "Labels"], latestFirst.map((s) => [
      linkTo(snapshotAddress(s.id), el("code", "", s.id)),
      time(s.deletedUnixMs),
      time(s.trashedUntilUnixMs),
      nameTags(s.formerNames ?? []),
      labelLinks(s.namespace, s.labels, labels),
    ])),
    nextPageToken ? el("p", "warn", "There may be more. See them all with tidemark ls --deleted.") : null,
  ];
}

async function usageCards(name) {
  const { namespace } = await tenants("GetNamespace", { namespace: name });
  const card = (title, content) => el("section", "", el("h2", "", title), content);
  return [...measures.map((measure) => card(measure.title, usageOf(namespace, measure))), card("Retention", retentionOf(namespace))];
}

// A tenant's names begin with its namespace. An admin may have given its snapshots any others.
async function listNames(namespace, start, enough) {
  const prefixes = new Set([start.startsWith(`${namespace}/`) ? start : `${namespace}/${start}`]);
  if (session.isAdmin) prefixes.add(start);
  const lists = await Promise.all([...prefixes].map((prefix) => listSome(repository, "ListNames", "names", { prefix }, enough)));
  const unique = new Map(lists.flatMap((list) => list.items).map((name) => [name.name, name]));
  return { bySnapshot: Map.groupBy(unique.values(), (name) => name.snapshot), more: lists.some((list) => list.next) };
}

// browse shows the next snapshots together with those that are shown already.
async function browse(list, { namespace, labels }, shown, pageToken) {
  const request = { namespace, labels: Object.fromEntries(labels), sizes: true, withMissing: true, pageToken };
  const [{ items, next }, names] = await Promise.all([
    listSome(repository, "ListSnapshots", "snapshots", request, snapshotsAtOnce),
    // A namespace may have characters that no name can begin with.
    /^\w[\w./-]{0,250}$/.test(namespace) ? listNames(namespace, "", mostNames) : { bySnapshot: new Map() },
  ]);
  const all = [...shown, ...items];
  if (all.length === 0) return [el("p", "quiet", labels.length ? "No snapshot has those labels." : "It has no snapshots.")];
  const more = el("button", "", "Show more");
  more.addEventListener("click", () => {
    more.disabled = true;
    fill(list, () => browse(list, { namespace, labels }, all, next));
  });
  return [
    snapshotTable(all, names, labels),
    next
      ? el("p", "warn", `These are ${count(all.length)} of them. They are fetched shard by shard, so newer ones may be among the rest. `, more)
      : el("p", "quiet", `${count(all.length)} in all. A size is that of the whole chain, so shared layers count in each.`),
    names.more ? el("p", "warn", "There are too many names to show them all here. A snapshot's own page has all of its names.") : null,
  ];
}

async function findByName(namespace, start) {
  const names = await listNames(namespace, start, mostFoundByName);
  const found = await Promise.all([...names.bySnapshot.keys()].map(async (id) => {
    try {
      const { snapshot, chain = [] } = await repository("GetSnapshot", { snapshot: id });
      return { ...snapshot, depth: chain.length, size: total(chain, (layer) => layer.spec.size) };
    } catch (error) {
      if (error.status === 404 || error.status === 403) return null; // it was just deleted, or is another tenant's
      throw error;
    }
  }));
  const own = found.filter((snapshot) => snapshot?.namespace === namespace);
  return [
    own.length ? snapshotTable(own, names, []) : el("p", "quiet", "No name begins like that."),
    names.more ? el("p", "warn", "More names begin like that. Type more of the one that you want.") : null,
  ];
}

function snapshotTable(snapshots, names, filters) {
  const newestFirst = snapshots.toSorted((a, b) => number(b.createdUnixMs) - number(a.createdUnixMs));
  return table(["Snapshot", "Created (UTC)", "Expires (UTC)", "Layers", "Size", "Names", "Labels"], newestFirst.map((s) => [
    linkTo(snapshotAddress(s.id), el("code", "", s.id)),
    time(s.createdUnixMs),
    s.expiresUnixMs ? time(s.expiresUnixMs) : el("span", "quiet", "–"),
    count(s.depth),
    s.missing ? tag("bad", "missing a layer") : bytes(s.size),
    nameTags((names.bySnapshot.get(s.id) ?? []).map(({ name }) => name)),
    labelLinks(s.namespace, s.labels, filters),
  ]));
}
