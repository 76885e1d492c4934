import { addSample } from "./charts.js";
import { byID, bytes, count, duration, el, number, repeat, table, tag } from "./common.js";
import { showFamily } from "./family.js";
import { admin } from "./session.js";

const address = (url = "") => el("code", "", url.replace(/^https?:\/\//, ""));

// Each of these shows a table, and returns what needs attention.

function showShards(shards = []) {
  const heads = ["Shard", "Leader", "Snapshots", "Holds", "Layers", "Live", "Reclaimed", "Backlog", "Oldest garbage", "Full marks", "Collector"];
  byID("shards").replaceChildren(table(heads, shards.map(({ leader, collector: c }, id) => (!c ? [id, tag("bad", "no answer"), ...heads.slice(2).fill("")] : [
    id, address(leader), count(c.snapshots), count(c.holds), count(c.layers), bytes(c.bytes), bytes(c.deletedBytes),
    count(number(c.proposed) + number(c.condemned)), duration(c.oldestGarbageMs), count(c.fullMarks),
    c.paused ? tag("bad", "paused") : tag("good", "running"),
  ]))));
  return shards.flatMap(({ error, collector }, id) => (
    error ? [`Shard ${id}: ${error}`] : collector.paused ? [`Deletion is paused on shard ${id}: ${collector.paused}`] : []));
}

function showNodes(nodes = []) {
  const late = (n) => (n.replicas ?? []).filter((r) => !r.ready);
  byID("nodes").replaceChildren(table(["Node", "Zone", "State", "Replicas", "Lag"], nodes.map((n) => [
    Object.assign(address(n.url), { title: n.version ?? "" }), n.zone ?? "",
    n.error ? tag("bad", "no answer") : n.duty ? tag("warn", n.duty) : late(n).length ? tag("warn", "not ready") : tag("good", "ready"),
    n.replicas?.length ?? "", n.replicas ? count(Math.max(...n.replicas.map((r) => number(r.lag)))) : "",
  ])));
  return nodes.flatMap((n) => (
    n.error ? [`Node ${n.url}: ${n.error}`] : late(n).map((r) => `Shard ${r.shard ?? 0} on ${n.url}: ${r.why ?? "it is catching up"}`)));
}

async function showStatus() {
  let troubles;
  try {
    const status = await admin("GetStatus");
    byID("repository").textContent = `repository ${status.repository}`;
    addSample(status);
    troubles = [...showNodes(status.nodes), ...showShards(status.shards)];
    document.body.className = "";
  } catch (error) {
    troubles = [`This node gives no status, so what is below is out of date: ${error.message}`];
    document.body.className = "stale";
  }
  byID("troubles").replaceChildren(...troubles.map((text) => el("li", "", text)));
  byID("health").className = troubles.length ? "tag bad" : "tag good";
  byID("health").textContent = troubles.length ? "Needs attention" : "All nodes and shards are well";
}

async function showSuspects() {
  let parts;
  try {
    const { suspects = [], ...all } = await admin("ListSuspects");
    parts = suspects.length === 0 ? [el("p", "quiet", "None.")] : [
      table(["Host", "Suspect for", "Holds", "Pinned"], suspects.slice(0, 10).map((s) => [
        Object.assign(el("span", "warn", s.holder.host), { title: s.holder.id }),
        duration(Math.max(Date.now() - s.holder.suspectSinceUnixMs, 0)), count(s.holds), bytes(s.pinnedBytes),
      ])),
      el("p", "quiet", `${count(all.count)} in all. Fencing would free at least ${bytes(all.pinnedBytes)}. ${all.incomplete ?? ""}`),
    ];
  } catch (error) {
    parts = [el("p", "bad", error.message)];
  }
  byID("suspects").replaceChildren(...parts);
}

// watchCluster keeps the operator's page up to date for as long as the console is open.
export function watchCluster() {
  byID("search").addEventListener("submit", (event) => {
    event.preventDefault();
    history.pushState(null, "", `#${encodeURIComponent(byID("subject").value.trim())}`);
    showFamily();
  });
  repeat(showStatus, 2000);
  repeat(showSuspects, 10_000);
}
