// Carries out the tests' commands with the TypeScript SDK. See ../doc.go.

import { createInterface } from "node:readline";
import { Agent, Cluster, type Snapshot, TidemarkError, type Volume } from "tidemark";

interface Command {
  id: number;
  op: string;
  name: string;
  volume: string;
  snapshot: string;
  namespace: string;
  grant: string;
  token: string;
  number: number;
  undeletions: number;
  expected: string | null;
  labels: Record<string, string> | null;
  host_labels: string[] | null;
}

const volumes = new Map<string, Volume>();
const clients: { cluster?: Cluster; agent?: Agent } = {};
const cluster = () => (clients.cluster ??= new Cluster({ timeoutMs: 1000 * Number(process.env.TIMEOUT_SECONDS) }));
const agent = () => (clients.agent ??= new Agent());

function opened(volume: Volume): object {
  volumes.set(volume.name, volume);
  return { text: volume.path() };
}

function described(snapshot: Snapshot): object {
  return { text: snapshot.id, labels: snapshot.labels, numbers: { expires: snapshot.expiresUnixMs } };
}

async function listed<Item>(listing: AsyncIterable<Item>, nameOf: (item: Item) => string): Promise<object> {
  const items = [];
  for await (const item of listing) items.push(nameOf(item));
  return { items };
}

async function carryOut(c: Command): Promise<object | void> {
  const volume = volumes.get(c.volume) as Volume;
  const labels = c.labels ?? undefined;
  const token = c.token || undefined;
  switch (c.op) {
    case "create_volume":
      return opened(await agent().createVolume(c.name, { files: { disk: c.number }, grant: c.grant }));
    case "open_volume":
      return opened(await agent().openVolume(c.name, { snapshot: c.snapshot, grant: c.grant }));
    case "fork":
      return opened(await volume.fork(c.name, c.snapshot));
    case "checkpoint":
      return described(await volume.checkpoint({ labels, ttlMs: c.number || undefined }));
    case "extend":
      return volume.extend(c.grant);
    case "close":
      return volume.close();
    case "list_volumes":
      return { items: (await agent().listVolumes()).map((each) => each.name) };
    case "get_snapshot":
      return described(await cluster().getSnapshot(c.snapshot));
    case "list_snapshots":
      return listed(cluster().listSnapshots(c.namespace, { labels }), (snapshot) => snapshot.id);
    case "delete_snapshot":
      return cluster().deleteSnapshot(c.snapshot);
    case "trash_snapshot":
      return cluster().deleteSnapshot(c.snapshot, { trashForMs: c.number, undeletions: BigInt(c.undeletions) });
    case "purge_snapshot":
      return cluster().deleteSnapshot(c.snapshot, { purge: true, undeletions: BigInt(c.undeletions) });
    case "undelete_snapshot":
      return described(await cluster().undeleteSnapshot(c.snapshot));
    case "list_trash":
      return listed(cluster().listSnapshots(c.namespace, { trashed: true }), (snapshot) => snapshot.id);
    case "set_trash":
      return cluster().setTrash(c.namespace, c.number || null);
    case "set_expiry":
      return described(await cluster().setExpiry(c.snapshot, c.number || null));
    case "set_name":
      return { text: await cluster().setName(c.name, c.snapshot, { expected: c.expected ?? undefined, token }) };
    case "remove_name":
      return { text: await cluster().removeName(c.name) };
    case "list_names":
      return listed(cluster().listNames({ prefix: c.name }), (name) => name.name);
    case "list_namespaces":
      return listed(cluster().listNamespaces(), (namespace) => namespace.name);
    case "usage": {
      const { usage, quota } = await cluster().getNamespace(c.namespace);
      return { numbers: { snapshots: usage?.snapshots, bytes: usage?.storedBytes, limit: quota?.names } };
    }
    case "limit_names":
      return cluster().setQuota(c.namespace, { names: c.number });
    case "plan_retention": {
      const plan = await cluster().planRetention(c.namespace, { labels, keepLast: c.number });
      return { items: plan.snapshots.map((snapshot) => snapshot.id) };
    }
    case "prune":
    case "prune_dry_run": {
      const pruned = await cluster().prune(c.namespace, { labels, keepLast: c.number }, { dryRun: c.op !== "prune" });
      return { items: pruned.map((one) => one.snapshot?.id ?? "") };
    }
    case "set_retention":
      return cluster().setRetention(c.namespace, { labels, keepLast: c.number });
    case "sign_grant": {
      const target = { snapshot: c.snapshot || undefined, namespace: c.namespace || undefined };
      const terms = { labels, hostLabels: c.host_labels ?? undefined, validForMs: 3600_000 };
      return { text: await cluster().signGrant({ host: c.name, token, ...target, ...terms }) };
    }
    case "create_api_key": {
      const created = await cluster().createApiKey({ name: c.name, write: [c.namespace], signsGrants: true });
      return { text: created.secret, items: [created.key?.id] };
    }
    case "revoke":
      return cluster().revoke(c.name);
  }
  throw new Error(c.op);
}

function failed(error: Error): object {
  if (error instanceof TidemarkError) return { reason: error.reason, message: error.message, token: error.token };
  return { reason: "exception", message: error.stack };
}

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line) as Command;
  void carryOut(command)
    .catch(failed)
    .then((result) => console.log(JSON.stringify({ id: command.id, ...result })));
}
