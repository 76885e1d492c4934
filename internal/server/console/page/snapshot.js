// One snapshot, with its chain.

import { bytes, el, linkTo, table, tag, time, total, untrusted } from "./common.js";
import { fill, labelLinks, loading, nameTags, tenantAddress, trail } from "./parts.js";
import { sandboxAddress } from "./sandbox.js";
import { listSome, repository, session } from "./session.js";

export function snapshotPage(parameters) {
  const wanted = parameters.get("id") ?? "";
  const heading = el("div", "", trail(untrusted(wanted)));
  const details = Object.assign(loading(), { id: "snapshot" });
  fill(details, async () => {
    const id = wanted.includes(":") ? (await repository("GetName", { name: wanted })).snapshot : wanted;
    const { snapshot, chain = [] } = await repository("GetSnapshot", { snapshot: id, orTrashed: true });
    const names = await listSome(repository, "ListNames", "names", { snapshot: id }, 1000);
    heading.replaceChildren(trail(linkTo(tenantAddress(snapshot.namespace), untrusted(snapshot.namespace)), snapshot.id));
    return [facts(snapshot, chain, names.items.map(({ name }) => name)), el("h2", "later", "Chain, root first"), chainTable(chain)];
  });
  return [heading, el("section", "", details)];
}

function facts(snapshot, chain, names) {
  const none = (text) => el("span", "quiet", text);
  const by = snapshot.publishedBy ?? {};
  const rows = [
    ["Created (UTC)", time(snapshot.createdUnixMs)],
    ["Expires (UTC)", snapshot.expiresUnixMs ? time(snapshot.expiresUnixMs) : none("Never")],
    ["Size", bytes(total(chain, (layer) => layer.spec.size)), snapshot.missing ? tag("bad", "missing a layer") : null],
    ["Published by", untrusted(by.name ?? by.holder ?? "–"), by.grantedBy ? none(` under a grant of ${by.grantedBy}`) : null],
    ["Names", names.length ? nameTags(names) : none("None")],
    ["Labels", snapshot.labels ? labelLinks(snapshot.namespace, snapshot.labels) : none("None")],
  ];
  if (snapshot.sandbox) rows.push(["Sandbox", linkTo(sandboxAddress(snapshot.sandbox), `Checkpoint ${snapshot.sequence} of ${snapshot.sandbox}`)]);
  if (snapshot.trashedUntilUnixMs) {
    const command = el("code", "", `tidemark undelete ${snapshot.id}`);
    rows.unshift(["Deleted", "In the trash until ", time(snapshot.trashedUntilUnixMs), ". To bring it back: ", command]);
  }
  if (session.isAdmin) rows.push(["Family", linkTo(`#${snapshot.id}`, "Its relatives, and who holds them")]);
  return el("dl", "", ...rows.flatMap(([title, ...content]) => [el("dt", "", title), el("dd", "", ...content)]));
}

function chainTable(chain) {
  return table(["Layer", "Kind", "Size", "SHA-256"], chain.map(({ id, spec }) => [
    el("code", "", id), untrusted((spec.kind ?? "").split(":")[0]), bytes(spec.size), el("code", "quiet", spec.sha256),
  ]));
}
