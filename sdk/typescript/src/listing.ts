// What all listings have in common.

export const pageSize = 1000;

/** A node takes an empty namespace for "default", but it is more likely a variable that was not set. */
export function named(namespace: string): string {
  if (!namespace) throw new TypeError('give a namespace; the default one is "default"');
  return namespace;
}

/** A page may be short or empty before the last. */
export async function* pages<Page extends { nextPageToken: string }>(fetch: (token: string) => Promise<Page>): AsyncGenerator<Page> {
  let token = "";
  do {
    const page = await fetch(token);
    yield page;
    token = page.nextPageToken;
  } while (token);
}
