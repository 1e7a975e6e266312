// What outlives a reload: it stays with the tab, for the link that is open in it.

const key = (/** @type {string} */ name) => `${name}${location.hash}`;

/**
 * Null if it was never kept, and undefined if the browser forbids keeping anything.
 * @param {string} name
 */
export function kept(name) {
  try {
    return JSON.parse(sessionStorage.getItem(key(name)) ?? 'null');
  } catch { /* there is no knowing */ }
}

/** @type {(name: string, value: unknown) => void} */
export function keep(name, value) {
  try {
    sessionStorage.setItem(key(name), JSON.stringify(value));
  } catch { /* kept says so */ }
}
