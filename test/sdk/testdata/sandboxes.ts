// Takes a sandbox through its life with the TypeScript SDK. The arguments are the host and a template in the namespace "acme".

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";

import { Agent, Cluster, hasReason, type Reason, type Sandbox, type Volume } from "tidemark";

const [host = "", template = ""] = process.argv.slice(2);
const cluster = new Cluster();
const agent = new Agent();
const { sandboxes } = cluster;

async function open(name: string, sandbox: Sandbox | string, takeOver?: bigint): Promise<Volume> {
  return agent.openVolume(name, { grant: await cluster.signGrant({ host, sandbox, takeOver }) });
}

function write(volume: Volume, text: string): void {
  writeFileSync(volume.path("disk"), text);
}

function refused(reason: Reason, call: Promise<unknown>): Promise<void> {
  return assert.rejects(call, (error) => hasReason(error, reason));
}

async function all<T>(listing: AsyncIterable<T>): Promise<T[]> {
  const items: T[] = [];
  for await (const item of listing) items.push(item);
  return items;
}

const created = await sandboxes.create("acme/typed", template);
const first = await open("first", created);
write(first, "one");
assert.equal((await first.checkpoint()).sequence, 1n);
await refused("sandbox_taken", open("second", "acme/typed"));
const second = await open("second", "acme/typed", first.info.sandbox?.generation);
write(second, "two");
await second.checkpoint();
await second.close();

write(first, "stale");
await refused("sandbox_taken", first.checkpoint());
const rescued = await sandboxes.create("acme/rescued", null);
await first.extend(await cluster.signGrant({ host, sandbox: rescued }));
await first.checkpoint({ saveAs: rescued.name });
await first.close();

await refused("sandbox_taken", sandboxes.rollBack(created, 1));
const fork = await sandboxes.fork(created, "acme/fork");
const back = await sandboxes.rollBack(await sandboxes.get(created.name), 1);
assert.deepEqual((await all(sandboxes.log(back))).map(({ sequence }) => sequence), [1n, 2n, 3n]);
const deleted = await sandboxes.delete(await sandboxes.setExpiry(back, 3600_000), { trashForMs: 3600_000 });
assert.deepEqual(await all(sandboxes.list("acme", { deleted: true })), [deleted]);
assert.ok((await sandboxes.undelete(deleted)).expiresUnixMs > Date.now());

const started = await agent.openVolume("new", { grant: await cluster.signGrant({ host, newSandbox: "acme/new", source: fork.name, ttlMs: 60_000 }) });
assert.equal(readFileSync(started.path("disk"), "utf8"), "two");
await started.close();
assert.ok((await sandboxes.get("acme/new")).expiresUnixMs > 0);
await sandboxes.delete(await sandboxes.get("acme/new"));

const results = await sandboxes.createMany(["acme/one", rescued.name, "acme/two"], rescued.name);
assert.deepEqual(results.map(({ reason }) => reason), ["", "already_exists", ""]);
const gone = await sandboxes.deleteMany(results.flatMap(({ sandbox }) => sandbox ?? []), { purge: true });
assert.deepEqual(gone.map(({ sandbox }) => sandbox?.deleted), [true, true]);

const child = await sandboxes.fork(rescued, "acme/child", { labels: { search: "7", move: "e4" } });
await sandboxes.createMany(["acme/grandchild"], child.name, { labels: { search: "7" } });
assert.deepEqual([child.parent, { ...child.labels }], [rescued.id, { search: "7", move: "e4" }]);
assert.deepEqual((await all(sandboxes.list("acme", { parent: child.name }))).map(({ name }) => name), ["acme/grandchild"]);
const searched = await all(sandboxes.list("acme", { labels: { search: "7" } }));
assert.deepEqual(searched.map(({ name }) => name).sort(), ["acme/child", "acme/grandchild"]);
await sandboxes.deleteMany(searched, { purge: true });

for (const [sandbox, text] of [[created, "one"], [fork, "two"], [rescued, "stale"]] as const) {
  const volume = await open("last", sandbox);
  assert.equal(readFileSync(volume.path("disk"), "utf8"), text);
  await volume.checkpointEvery(60_000);
  assert.equal((await agent.listVolumes())[0]?.info.checkpointEveryMs, 60_000);
  assert.equal(await volume.suspend(), (await sandboxes.get(sandbox.id)).head);
  await sandboxes.delete(await sandboxes.get(sandbox.id));
}
assert.deepEqual(await all(sandboxes.list("acme")), []);
