// What the person chose, for as long as the tab lasts. Its history outlives a reload even where storage is forbidden, but not the opening of a link.

/** @returns {Record<string, {on?: boolean, id?: string} | undefined>} */
export function choices() {
  try {
    return JSON.parse(sessionStorage.choices);
  } catch {
    return history.state ?? {};
  }
}

/** @type {(name: string, choice: {on?: boolean, id?: string}) => void} */
export function remember(name, choice) {
  current = {...current, [name]: {...current[name], ...choice}};
  keepChoices();
}

let current = choices();

/** Call it too when the tab has a new entry in its history. */
export function keepChoices() {
  history.replaceState(current, '');
  try {
    delete sessionStorage.choices; // so that a full storage leaves no older ones
    sessionStorage.choices = JSON.stringify(current);
  } catch { /* the history must do */ }
}
