// Sandboxes: a tenant's list of them, and one with its checkpoints.

import { count, el, linkTo, pageAddress, table, tag, time, untrusted } from "./common.js";
import { fill, labelLinks, loading, snapshotAddress, tenantAddress, trail } from "./parts.js";
import { listSome, sandboxes } from "./session.js";

const mostSandboxes = 200;
const mostCheckpoints = 1000;

export const sandboxAddress = (sandbox) => pageAddress("sandbox", ["id", sandbox]);

const none = (text) => el("span", "quiet", text);
const snapshotLink = (id) => (id ? linkTo(snapshotAddress(id), el("code", "", id)) : none("None"));
const writerOf = (box) => (box.writer ? untrusted(box.writerHost ?? box.writer) : none("None"));

// sandboxSection stays hidden unless the namespace has some.
export function sandboxSection(namespace) {
  const section = Object.assign(el("section"), { id: "sandboxes", hidden: true });
  fill(section, async () => {
    const { items, next } = await listSome(sandboxes, "ListSandboxes", "sandboxes", { namespace }, mostSandboxes);
    section.hidden = items.length === 0;
    const rows = items.toSorted((a, b) => a.name.localeCompare(b.name)).map((box) => [
      linkTo(sandboxAddress(box.id), untrusted(box.name)), count(box.sequence), snapshotLink(box.head), writerOf(box),
    ]);
    return [
      el("h2", "", "Sandboxes"),
      table(["Sandbox", "Sequence", "Head", "Writer"], rows),
      next ? el("p", "warn", `These are ${count(items.length)} of them. The command line lists them all.`) : null,
    ];
  });
  return section;
}

export function sandboxPage(parameters) {
  const wanted = parameters.get("id") ?? "";
  const heading = el("div", "", trail(untrusted(wanted)));
  const details = Object.assign(loading(), { id: "sandbox" });
  fill(details, async () => {
    const { sandbox: box } = await sandboxes("GetSandbox", { sandbox: wanted });
    const { items, next } = await listSome(sandboxes, "ListCheckpoints", "snapshots", { sandbox: box.id }, mostCheckpoints);
    heading.replaceChildren(trail(linkTo(tenantAddress(box.namespace), untrusted(box.namespace)), untrusted(box.name)));
    return [
      facts(box),
      el("h2", "later", "Checkpoints, oldest first"),
      table(["Sequence", "Snapshot", "Created (UTC)", "Labels"], items.map((s) => [
        count(s.sequence),
        el("div", "", snapshotLink(s.id), s.missing ? tag("bad", "missing a layer") : null),
        time(s.createdUnixMs),
        labelLinks(s.namespace, s.labels),
      ])),
      next ? el("p", "warn", "It has later checkpoints too. The command line lists them all.") : null,
    ];
  });
  return [heading, el("section", "", details)];
}

function facts(box) {
  const rows = [
    ["ID", el("code", "", box.id)],
    ["Generation", el("code", "", box.generation)], // It is too large for a number.
    ["Sequence", count(box.sequence)],
    ["Head", snapshotLink(box.head)],
    ["Writer", writerOf(box)],
    ["Created (UTC)", time(box.createdUnixMs)],
    ["Expires (UTC)", box.expiresUnixMs ? time(box.expiresUnixMs) : none("Never")],
  ];
  if (box.deleted) rows.push(["In the trash until (UTC)", time(box.trashedUntilUnixMs)]);
  return el("dl", "", ...rows.flatMap(([title, content]) => [el("dt", "", title), el("dd", "", content)]));
}
