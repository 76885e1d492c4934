// Signs the visitor in, and shows the page that the address names.

import { watchCluster } from "./cluster.js";
import { byID, el, untrusted, visible } from "./common.js";
import { showFamily } from "./family.js";
import { sandboxPage } from "./sandbox.js";
import { forgetKey, identify, session, signIn, signOut } from "./session.js";
import { snapshotPage } from "./snapshot.js";
import { tenantPage } from "./tenant.js";
import { tenantsPage } from "./tenants.js";

// Each takes the address's parameters and a signal that the visitor has left, and returns its parts.
const pages = new Map([["tenants", tenantsPage], ["tenant", tenantPage], ["snapshot", snapshotPage], ["sandbox", sandboxPage]]);
let visit = new AbortController();

function showOnly(id) {
  for (const main of document.querySelectorAll("main")) main.hidden = main.id !== id;
  byID("cluster-tab").ariaCurrent = id === "cluster" ? "page" : null;
  byID("tenants-tab").ariaCurrent = id === "page" ? "page" : null;
}

// An address such as #/tenant?name=ci is a page. Any other, such as #app:latest, is the cluster's, with that family.
function navigate() {
  visit.abort();
  visit = new AbortController();
  const [, name, query] = /^#\/(\w+)\??(.*)$/.exec(location.hash) ?? [];
  if (!name && session.isAdmin) {
    showOnly("cluster");
    showFamily();
    return;
  }
  const page = pages.get(name) ?? tenantsPage;
  byID("page").replaceChildren(...page(new URLSearchParams(query), visit.signal));
  showOnly("page");
}

function askForKey(error) {
  if (!byID("sign-in").hidden) return;
  visit.abort();
  removeEventListener("hashchange", navigate);
  byID("page").replaceChildren();
  byID("refusal").textContent = session.hasKey || session.caller ? visible(error.message) : "";
  forgetKey();
  for (const id of ["tabs", "repository", "health", "caller", "sign-out"]) byID(id).hidden = true;
  showOnly("sign-in");
  byID("key").focus();
}

function enter() {
  const { caller, isAdmin, hasKey } = session;
  if (caller) byID("caller").replaceChildren(untrusted(caller.name ?? ""), el("span", "quiet", ` (${caller.role})`));
  byID("tabs").hidden = false;
  byID("sign-out").hidden = !hasKey;
  byID("cluster-tab").hidden = !isAdmin;
  byID("health").hidden = !isAdmin;
  if (isAdmin) watchCluster();
  addEventListener("hashchange", navigate);
  navigate();
}

async function start() {
  try {
    await identify();
    enter();
  } catch (error) {
    if (error.status === 401) return;
    byID("health").textContent = visible(`Connecting… ${error.message}`);
    setTimeout(start, 2000);
  }
}

session.onRefused = askForKey;
byID("sign-out").addEventListener("click", signOut);
byID("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const key = byID("key").value.trim();
  if (/^[\w.-]+$/.test(key)) signIn(key);
  else byID("refusal").textContent = "That is not an API key.";
});
start();
