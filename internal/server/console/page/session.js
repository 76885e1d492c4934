// Who the page is signed in as, and the calls that it makes. What a caller may see is the
// node's decision. The page only avoids asking for what would be refused.

// sessionStorage belongs to one tab, and no other origin can read it.
const keyItem = "tidemark-api-key";

export const session = {
  caller: null, // null on a cluster that has no credentials
  isAdmin: false,
  hasKey: sessionStorage.getItem(keyItem) !== null,
  onRefused() {},
};

// call returns the reply's JSON, which has 64-bit numbers as strings, and no zeros.
async function call(service, method, request = {}) {
  const headers = { "Content-Type": "application/json" };
  if (session.hasKey) headers.Authorization = `Bearer ${sessionStorage.getItem(keyItem)}`;
  const reply = await fetch(`/tidemark.v1.${service}/${method}`, {
    method: "POST",
    headers,
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(25_000),
  });
  if (reply.ok) return reply.json();
  const body = await reply.json().catch(() => ({}));
  const error = Object.assign(new Error(body.message ?? `HTTP ${reply.status}`), { status: reply.status });
  if (reply.status === 401) session.onRefused(error);
  throw error;
}

export const admin = (method, request) => call("AdminService", method, request);
export const repository = (method, request) => call("RepositoryService", method, request);
export const sandboxes = (method, request) => call("SandboxService", method, request);
export const tenants = (method, request) => call("TenantService", method, request);

// listSome follows a listing until it has enough items or ends. A page may be short or empty before the last.
export async function listSome(service, method, field, request, enough) {
  const items = [];
  let pageToken = request.pageToken;
  do {
    const page = await service(method, { ...request, pageToken, pageSize: enough - items.length });
    items.push(...(page[field] ?? []));
    pageToken = page.nextPageToken;
  } while (pageToken && items.length < enough);
  return { items, next: pageToken };
}

export async function identify() {
  try {
    session.caller = (await call("AccessService", "GetCaller")).caller;
  } catch (error) {
    if (error.status !== 404) throw error; // only a node that has a credential serves the call
  }
  session.isAdmin = session.caller === null || session.caller.role === "admin";
}

// Signing in or out loads the page again, so that nothing of the last caller's stays on it.
export function signIn(key) {
  sessionStorage.setItem(keyItem, key);
  location.reload();
}

export function signOut() {
  forgetKey();
  history.replaceState(null, "", "/");
  location.reload();
}

export function forgetKey() {
  sessionStorage.removeItem(keyItem);
  session.hasKey = false;
}
