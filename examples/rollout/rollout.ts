// Searches from a sandbox, over some hosts: rollout.js NAMESPACE/NAME AGENT_URL...

import { Cluster } from "tidemark";

const cluster = new Cluster();
const hosts = process.argv.slice(3).map((url) => cluster.agent(url));
let best = process.argv[2];

async function attempt(move: number) {
  const vm = await hosts[move % hosts.length].run(`${best}.${move}`, "debian", { source: best });
  return { score: parseInt(await vm.ask(`echo ${move} >> /moves; cksum < /moves`)), name: `${best}.${move}`, vm };
}

for (let step = 0; step < 3; step++) {
  const [winner, ...losers] = (await Promise.all([0, 1, 2, 3, 4, 5].map(attempt))).sort((a, b) => b.score - a.score);
  await winner.vm.suspend();
  await Promise.all(losers.map(({ vm }) => vm.close({ discard: true })));
  await cluster.sandboxes.deleteMany(await Promise.all(losers.map(({ name }) => cluster.sandboxes.get(name))));
  best = winner.name;
  console.log(best, winner.score);
}
