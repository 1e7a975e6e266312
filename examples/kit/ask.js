// The page's way to its backend. The secret in its link stands in for a sign-in.

/** @type {(method: string, path: string) => Promise<any>} */
export async function ask(method, path) {
  const response = await fetch(path, {method, headers: {Invitation: location.hash.slice(1)}});
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
