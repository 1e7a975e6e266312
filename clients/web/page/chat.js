// Messages, each with its fate.
import {MOST_MESSAGE_BYTES} from '../src/index.js';
import {$, element} from './dom.js';
import {CHAT} from './words.js';

// Nobody types so many, and a hostile party must not fill the page.
const MOST_MESSAGES = 1000;

export class Chat {
  unread = 0;

  #call;
  #changed;
  #list = $('messages');
  #input = $('text', HTMLInputElement);
  /** Who was warned of, by each message that was sent from here. @type {WeakMap<Element, Set<string>>} */
  #sent = new WeakMap();
  #scrolling = false;

  /**
   * @param {import('../src/index.js').Call} call
   * @param {() => void} changed
   */
  constructor(call, changed) {
    this.#call = call;
    this.#changed = changed;
    call.addEventListener('message', ({detail: {from, text}}) => this.add(call.parties.get(from)?.displayName ?? from, text));
    call.addEventListener('missed', ({detail: {from, messages}}) => this.add(from, element('i', {}, CHAT.missed(messages))));
    call.addEventListener('undelivered', ({detail: {to, messages}}) => this.#warn(to, messages));
    this.#input.oninput = () => this.#refuse(this.#excess());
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
    try {
      await this.#call.send(text);
      this.#sent.set(this.add('You', text), new Set());
    } catch {
      input.value = `${text} ${input.value}`.trim();
      this.#refuse(CHAT.unsent);
    }
  }

  /**
   * Marks the last messages for which a party has not been named already.
   * @param {string} to
   * @param {number} count
   */
  #warn(to, count) {
    const lines = [...this.#list.children].filter(line => this.#sent.get(line)?.has(to) === false);
    for (const line of lines.slice(-count)) {
      this.#sent.get(line)?.add(to);
      line.append(element('i', {}, CHAT.undelivered(to)));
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
