// Takes sandboxes, snapshots and names through their lives. The arguments are the host and a template in the namespace "acme".

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";

import { Agent, Cluster, hasReason } from "tidemark";

const [host = "", template = ""] = process.argv.slice(2);
const cluster = new Cluster();
const agent = new Agent();
const { sandboxes } = cluster;
const hour = 3600_000;

const created = await sandboxes.create("acme/typed", template);
const volume = await agent.openVolume("vm", { grant: await cluster.signGrant({ host, sandbox: created }) });
writeFileSync(volume.path("disk"), "one");
const first = await volume.checkpoint();
writeFileSync(volume.path("disk"), "two");
const second = await volume.checkpoint();
const grant = await cluster.signGrant({ host, sandbox: created });
await assert.rejects(agent.openVolume("other", { grant }), (error) => hasReason(error, "sandbox_taken"));
await volume.close();

for (let round = 0; round < 2; round++) {
  await sandboxes.undelete(await sandboxes.delete(await sandboxes.get(created.name), { trashForMs: hour }));
}

const name = "acme/typed:latest";
await cluster.setName(name, second.id, { expected: "" });
assert.equal(await cluster.setName(name, first.id), second.id);
await assert.rejects(cluster.setName(name, second.id, { expected: "" }), (error) => hasReason(error, "name_moved"));
await assert.rejects(cluster.deleteSnapshot(first.id), (error) => hasReason(error, "snapshot_named"));
await cluster.deleteSnapshot(first.id, { trashForMs: hour, names: [name] });
await assert.rejects(cluster.resolve(name), (error) => hasReason(error, "not_found"));
const back = await cluster.undeleteSnapshot(first.id);
const named = await sandboxes.create("acme/typed-named", name);
assert.equal(await cluster.removeName(name), first.id);
await cluster.deleteSnapshot(first.id, { undeletions: back.undeletions });

const fork = await sandboxes.fork(await sandboxes.get(created.name), "acme/typed-fork");
for (const [sandbox, text] of [[created, "two"], [fork, "two"], [named, "one"]] as const) {
  const opened = await agent.openVolume("vm", { grant: await cluster.signGrant({ host, sandbox }) });
  assert.equal(readFileSync(opened.path("disk"), "utf8"), text);
  await opened.close();
}
for (const sandbox of [fork, named]) await sandboxes.delete(await sandboxes.get(sandbox.name));
// This could be from before the checkpoint's undeletion.
await assert.rejects(sandboxes.delete(await sandboxes.get(created.name)), (error) => hasReason(error, "sandbox_moved"));
