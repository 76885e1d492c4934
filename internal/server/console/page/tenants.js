// The list of tenants, with their usage.

import { count, el, linkTo, number, pageAddress, repeat, table, untrusted } from "./common.js";
import { fill, isSnapshot, loading, measures, retentionOf, searchBox, snapshotAddress, tenantAddress, usageOf } from "./parts.js";
import { listSome, session, tenants } from "./session.js";

const mostShown = 1000;

export function tenantsPage(parameters, signal) {
  const prefix = parameters.get("prefix") ?? "";
  const list = Object.assign(loading(), { id: "tenants" });
  repeat(() => fill(list, () => tenantTable(prefix)), 3000, signal);
  const search = (text) => (isSnapshot(text) ? snapshotAddress(text) : pageAddress("tenants", ["prefix", text]));
  const toolbar = el("div", "toolbar", el("h2", "", "Tenants, largest first"), searchBox("A tenant, or a snapshot's ID or name", prefix, search));
  return [el("section", "", toolbar, list)];
}

// requestsFor covers a user's namespaces that begin with a prefix. One that ends in "*" stands for many.
function requestsFor(prefix) {
  if (session.isAdmin) return [{ prefix }];
  const scopes = [...(session.caller.write ?? []), ...(session.caller.read ?? [])];
  const namespaces = scopes.filter((scope) => !scope.endsWith("*") && scope.startsWith(prefix));
  const starts = scopes.filter((scope) => scope.endsWith("*")).map((scope) => scope.slice(0, -1));
  const requests = starts.flatMap((start) => (prefix.startsWith(start) ? [{ prefix }] : start.startsWith(prefix) ? [{ prefix: start }] : []));
  return namespaces.length ? [{ namespaces }, ...requests] : requests;
}

async function tenantTable(prefix) {
  const lists = await Promise.all(requestsFor(prefix).map((request) => listSome(tenants, "ListNamespaces", "namespaces", request, mostShown)));
  const items = [...new Map(lists.flatMap((list) => list.items).map((tenant) => [tenant.name, tenant])).values()];
  if (items.length === 0) return [el("p", "quiet", prefix ? "No tenant's name begins like that." : "Nothing is stored yet.")];
  items.sort((a, b) => number(b.usage?.storedBytes) - number(a.usage?.storedBytes));
  const rows = items.map((tenant) => [
    linkTo(tenantAddress(tenant.name), untrusted(tenant.name)), ...measures.map((measure) => usageOf(tenant, measure)), retentionOf(tenant),
  ]);
  return [
    table(["Namespace", ...measures.map((measure) => measure.title), "Retention"], rows),
    lists.some((list) => list.next) ? el("p", "warn", `These are only the first ${count(mostShown)} by name. Search for the start of a name to see others.`) : null,
  ];
}
