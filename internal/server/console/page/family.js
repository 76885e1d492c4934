import { byID, bytes, el, tag } from "./common.js";
import { admin } from "./session.js";

let asked = 0;

// showFamily draws the family of the snapshot or layer that the page's address ends in.
export async function showFamily() {
  const turn = ++asked;
  let parts = [];
  try {
    const subject = byID("subject").value = decodeURIComponent(location.hash.slice(1));
    const kind = /^l\d+-[^:]*$/.test(subject) ? "layer" : "snapshot";
    if (subject) parts = draw(await admin("ExplainLayer", { [kind]: subject, limit: 200 }));
  } catch (error) {
    parts = [el("p", "bad", error.message)];
  }
  if (turn === asked) byID("family").replaceChildren(...parts);
}

function draw({ layer, relatives, holders = [] }) {
  const family = new Map(relatives.map((r) => [r.layer.id, r]));
  const children = Map.groupBy(relatives, (r) => r.layer.parent);
  const hosts = new Map(holders.map((h) => [h.id, h]));
  for (let r = family.get(layer); r; r = family.get(r.layer.parent)) r.own = true;

  // A chain goes on through an only child, or through the one that was asked about.
  function chain(first) {
    const parts = [];
    for (let r = first; r; ) {
      const below = children.get(r.layer.id) ?? [];
      const next = below.length === 1 && !r.own ? below[0] : below.find((child) => child.own);
      parts.push(row(r, hosts), ...below.filter((child) => child !== next).map((child) => el("div", "fork", chain(child))));
      r = next;
    }
    return el("div", "chain", ...parts);
  }
  const parent = relatives[0].layer.parent;
  return [...(parent ? [el("p", "quiet", "Below ", link(parent))] : []), chain(relatives[0])];
}

function link(id, content = el("code", "", id)) {
  return Object.assign(el("a", "", content), { href: `#${id}` });
}

function row({ layer, snapshots = [], holds = [], more, deletion, own }, hosts) {
  const state = layer.state.replace("LAYER_STATE_", "").toLowerCase();
  const when = deletion?.unixMs ? `${new Date(Number(deletion.unixMs)).toLocaleString()}: ` : "";
  return el("div", own ? "layer own" : "layer",
    link(layer.id),
    el("span", "quiet", `${(layer.spec.kind ?? "").split(":")[0]} ${bytes(layer.spec.size)}`),
    tag({ sealed: "quiet", open: "warn" }[state] ?? "bad", state),
    ...snapshots.map(snapshotTag),
    ...holds.map((hold) => holdTag(hold, hosts.get(hold.holder))),
    more ? tag("quiet", "has more") : null,
    deletion ? el("span", "quiet", when + deletion.why) : null);
}

function holdTag(hold, holder) {
  const trouble = holder.fenced ? ", fenced" : holder.suspect ? ", silent" : "";
  return Object.assign(tag(trouble ? "warn" : "good", `held by ${holder.host}${trouble}`), { title: `hold ${hold.id} of ${holder.id}` });
}

function snapshotTag(s) {
  if (s.trashedUntilUnixMs) return link(s.id, tag("quiet", `${s.id}, in the trash`));
  if (s.deleted) return tag("quiet", `reserve of ${s.id}, until the upgrade is finished`);
  return link(s.id, tag("sea", `snapshot ${s.id}`));
}
