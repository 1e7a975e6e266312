// Names and files come from other people, so they are only ever appended as text.

/** @type {<Tag extends keyof HTMLElementTagNameMap>(parent: Element, tag: Tag, fields?: Partial<HTMLElementTagNameMap[Tag]>) => HTMLElementTagNameMap[Tag]} */
export const add = (parent, tag, fields) => parent.appendChild(Object.assign(document.createElement(tag), fields));

export const recording = add(document.body, 'p', {id: 'recording', role: 'alert'});
export const status = add(document.body, 'p', {id: 'status', role: 'status'});
export const stage = add(document.body, 'main');
export const voices = add(document.body, 'div', {id: 'voices'});
export const notes = add(document.body, 'ul', {role: 'log'});
export const controls = add(document.body, 'nav');

/** @param {string} textContent */
export function note(textContent) {
  const line = add(notes, 'li', {textContent});
  line.scrollIntoView();
  return line;
}

/**
 * A button that waits for what it does, and says if that fails.
 * @type {(textContent: string, action: (click: MouseEvent) => unknown, parent?: Element) => HTMLButtonElement}
 */
export function button(textContent, action, parent = controls) {
  const made = add(parent, 'button', {textContent});
  made.onclick = async click => {
    if (made.ariaDisabled) return;
    made.ariaDisabled = 'true';
    try {
      await action(click);
    } catch (error) {
      note(`${textContent}: ${Object(error).message}`);
    }
    made.ariaDisabled = null;
  };
  return made;
}
