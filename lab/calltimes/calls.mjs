// See run.sh.

import assert from "node:assert";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";

import { Cluster } from "tidemark";

/** @type {<Result>(what: string, call: () => Promise<Result>) => Promise<Result>} */
const timed = async (what, call) => {
  const began = performance.now();
  const result = await call();
  console.log(performance.now() - began, what);
  return result;
};

/** @type {<Item>(items: AsyncIterable<Item>) => Promise<Item[]>} */
const all = async (items) => {
  const found = [];
  for await (const item of items) found.push(item);
  return found;
};

/** @type {(prefix: string, count: number) => string[]} */
const names = (prefix, count) => Array.from({ length: count }, (_, n) => `${prefix}-${n + 1}`);

const name = process.argv[2];
const cluster = new Cluster();
const [boxes, host] = [cluster.sandboxes, cluster.agent(process.env.TIDEMARK_AGENT)];
await boxes.get("rl/start");
await host.listVolumes();

await timed("create 1", () => boxes.createMany([`rl/${name}`], "rl/start", { labels: { only: name } }));
const one = await timed("list 1 by label", () => all(boxes.list("rl", { labels: { only: name } })));
await timed("create 1,000", () => boxes.createMany(names(`rl/${name}`, 1000), `rl/${name}`));
const many = await timed("list 1,000 by parent", () => all(boxes.list("rl", { parent: `rl/${name}` })));
const results = await timed("delete 1,000", () => boxes.deleteMany(many, { purge: true }));
assert(one.length === 1 && many.length === 1000 && !results.some((result) => result.reason));
await timed("delete 1", () => boxes.deleteMany(one, { purge: true }));
const vm = await timed("run", () => host.run(`rl/${name}`, "counter", { source: "rl/start", mayRollBack: true }));
await timed("ask 1 byte", () => vm.ask("x"));
await timed("ask 32 KiB", () => vm.ask("x".repeat(32768)));
await timed("pause", () => vm.pause());
await timed("unpause", () => vm.unpause());
let step;
for (const [size, count] of [["4 KiB", 4 << 10], ["64 MiB", 64 << 20]]) {
  writeFileSync(vm.path("data"), randomBytes(count), { flag: "r+" });
  step = await timed(`capture ${size}`, () => vm.capture());
  await timed(`durable ${size}`, () => step.durable());
}
const { children: forks } = await timed("fork 1", () => vm.forkMany([`${vm.name}-0`]));
forks.push(...(await timed("fork 256", () => vm.forkMany(names(vm.name, 256)))).children);
const closeSome = async () => {
  while (forks.length > 0) await forks.pop().close({ discard: true });
};
await timed("close 257, eight at once", () => Promise.all(Array.from({ length: 8 }, closeSome)));
await timed("roll back", () => vm.rollBack(step));
await timed("start", () => vm.start("counter"));
await timed("stop", () => vm.stop());
await vm.close({ discard: true });
await boxes.delete(await boxes.get(`rl/${name}`), { purge: true });
