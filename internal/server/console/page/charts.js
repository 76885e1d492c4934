import { byID, bytes, count, duration, el, number, total } from "./common.js";

const inLayers = (n) => `in ${count(n)} ${n === 1 ? "layer" : "layers"}`;

// The charts show the last 15 minutes that the page has been open.
const span = 15 * 60_000;
let samples = [];
let earlier = new Map(); // a node's URL → its histogram at the last sample

export function addSample({ nodes = [], shards = [] }) {
  // A sum that lacks a shard would look like a loss of data.
  const sum = (field) => (shards.every((s) => s.collector) ? total(shards, (s) => s.collector[field]) : null);
  const now = { at: Date.now(), live: sum("bytes"), reclaimed: sum("deletedBytes"), latency: p99(recentGrants(nodes)) };
  samples = [...samples.filter((s) => s.at > now.at - span), now];
  chart("live", bytes, now.live === null ? "" : inLayers(sum("layers")));
  chart("reclaimed", bytes, now.reclaimed === null ? "" : inLayers(sum("deletedLayers")));
  chart("latency", duration, now.latency === null ? "no grants just now" : "promised: under 50 ms");
}

// recentGrants adds up what each node has counted since the last sample.
function recentGrants(nodes) {
  const sum = [];
  for (const { url, grants = [] } of nodes.filter((n) => !n.error && earlier.has(n.url))) {
    const before = earlier.get(url);
    const restarted = number(grants.at(-1)?.calls) < number(before.at(-1)?.calls);
    grants.forEach((bucket, i) => {
      sum[i] ??= { upTo: bucket.upToMs, calls: 0 };
      sum[i].calls += number(bucket.calls) - (restarted ? 0 : number(before[i]?.calls));
    });
  }
  earlier = new Map(nodes.filter((n) => !n.error).map((n) => [n.url, n.grants ?? []]));
  return sum;
}

// p99 interpolates inside a bucket, as Prometheus does.
function p99(buckets) {
  const rank = 0.99 * number(buckets.at(-1)?.calls);
  if (rank === 0) return null;
  const i = buckets.findIndex((b) => b.calls >= rank);
  const [low, high] = [buckets[i - 1] ?? { upTo: 0, calls: 0 }, buckets[i]];
  return low.upTo + ((high.upTo ?? low.upTo) - low.upTo) * (rank - low.calls) / (high.calls - low.calls);
}

function svg(name, attributes, ...children) {
  const e = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) e.setAttribute(key, value);
  e.append(...children);
  return e;
}

function chart(field, format, remark) {
  const last = samples.at(-1);
  byID(field).querySelector("output").replaceChildren(last[field] === null ? "– " : `${format(last[field])} `, el("small", "", remark));

  const [width, top, bottom] = [360, 16, 76];
  const shown = Math.max(last.at - samples[0].at, 10_000);
  const most = Math.max(...samples.map((s) => s[field] ?? 0)) || 1;
  const point = (s) => `${2 + (width - 4) * (1 - (last.at - s.at) / shown)} ${bottom - (bottom - top) * s[field] / most}`;
  const path = samples.map((s, i) => (s[field] === null ? "" : `${samples[i - 1]?.[field] == null ? "M" : "L"}${point(s)}h0`));
  byID(field).querySelector("div").replaceChildren(svg("svg", { viewBox: `0 0 ${width} 92`, "aria-hidden": true },
    svg("path", { class: "grid", d: `M0 ${top}H${width}M0 ${bottom}H${width}` }),
    svg("path", { class: "series", d: path.join("") }),
    svg("text", { y: top - 5 }, format(most)),
    svg("text", { y: bottom + 13 }, `${duration(Math.round(shown / 1000) * 1000)} ago`),
    svg("text", { x: width, y: bottom + 13, "text-anchor": "end" }, "now"),
  ));
}
