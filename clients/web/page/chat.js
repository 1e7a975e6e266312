// Messages, each with its fate.
import {MOST_MESSAGE_BYTES} from '../src/index.js';
import {$, element} from './dom.js';
import {CHAT} from './words.js';

// Nobody types so many, and a hostile party must not fill the page.
const MOST_MESSAGES = 1000;

export class Chat {
  unread = 0;
  /** Our messages that may not have arrived. @type {Set<Element>} */
  doubted = new Set();

  #call;
  #changed;
  #list = $('messages');
  #input = $('text', HTMLTextAreaElement);
  /** For each message that was sent from here, who had left by then, and who has been warned of. @type {Map<Element, {away: string[], warned: Set<string>}>} */
  #sent = new Map();
  /** What to call all who have been in the call. @type {Map<string, string>} */
  #names = new Map();
  #scrolling = false;

  /**
   * @param {import('../src/index.js').Call} call
   * @param {() => void} changed
   */
  constructor(call, changed) {
    this.#call = call;
    this.#changed = changed;
    call.addEventListener('message', ({detail: {from, text, data}}) => {
      const line = this.add(this.nameOf(from), text);
      if (String(new TextEncoder().encode(text)) != String(data)) line.append(element('i', {}, CHAT.garbled));
    });
    call.addEventListener('roster', () => this.#greet());
    call.addEventListener('missed', ({detail: {from, messages}}) => this.add(this.nameOf(from), element('i', {}, CHAT.missed(messages))));
    call.addEventListener('undelivered', ({detail: {to, messages}}) => this.#warn(to, messages));
    this.#input.oninput = () => this.#refuse(this.#excess());
    this.#input.onkeydown = event => {
      if (event.key != 'Enter' || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.#send();
    };
    $('compose').onsubmit = event => {
      event.preventDefault();
      this.#send();
    };
  }

  /** Call it when the messages have come into view. */
  seen() {
    this.unread = 0;
    this.#list.scrollTop = this.#list.scrollHeight;
  }

  /** @param {string} party */
  nameOf(party) {
    return this.#names.get(party) ?? party;
  }

  // One who comes back, as after a reload, has not had what was written meanwhile.
  #greet() {
    for (const {name, displayName, recorder} of this.#call.parties.values()) {
      if (!recorder) this.#names.set(name, displayName);
      this.#mark(this.#unmarked(name).filter(line => this.#sent.get(line)?.away.includes(name)), name);
      if ($('refusal').textContent == CHAT.unheard) this.#refuse('');
    }
  }

  #excess() {
    const bytes = new Blob([this.#input.value.trim()]).size;
    return bytes > MOST_MESSAGE_BYTES ? CHAT.tooLong : '';
  }

  /** @param {string} why */
  #refuse(why) {
    $('refusal').textContent = why;
    return why;
  }

  async #send() {
    const input = this.#input, text = input.value.trim();
    if (!text || this.#refuse(this.#call.parties.size ? this.#excess() : CHAT.unheard)) return;
    input.value = '';
    const away = [...this.#names.keys()].filter(name => !this.#call.parties.has(name));
    try {
      await this.#call.send(text);
      this.#sent.set(this.add('You', text), {away, warned: new Set()});
    } catch {
      input.value = `${text} ${input.value}`.trim();
      this.#refuse(CHAT.unsent);
    }
  }

  /**
   * Marks the last messages for which a party has not been named already. Those from after it left matter only if it comes back.
   * @param {string} to
   * @param {number} count
   */
  #warn(to, count) {
    const last = this.#unmarked(to).slice(-count);
    this.#mark(last.filter(line => !this.#sent.get(line)?.away.includes(to)), to);
  }

  /** @param {string} party */
  #unmarked(party) {
    return [...this.#sent].filter(([, {warned}]) => !warned.has(party)).map(([line]) => line);
  }

  /** @type {(lines: Element[], party: string) => void} */
  #mark(lines, party) {
    for (const line of lines) {
      this.#sent.get(line)?.warned.add(party);
      line.append(element('i', {}, CHAT.undelivered(this.nameOf(party))));
      this.doubted.add(line);
    }
    if (lines.length) this.#show();
  }

  /**
   * @param {string} from
   * @param {Node | string} text
   */
  add(from, text) {
    const line = this.#list.appendChild(element('li', {dir: 'auto'}, element('b', {}, from), text));
    if (this.#list.children.length > MOST_MESSAGES) this.#list.firstElementChild?.remove();
    this.#show();
    return line;
  }

  #show() {
    if (document.body.dataset.side != 'chat') this.unread++;
    if (this.#scrolling) return;
    this.#scrolling = true;
    requestAnimationFrame(() => {
      this.#scrolling = false;
      this.#list.scrollTop = this.#list.scrollHeight;
      this.#changed();
    });
  }
}
