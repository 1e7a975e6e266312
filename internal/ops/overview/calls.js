// The fleet page's calls: those under way, past ones by party and date, and why one was bad. It follows page.js in one script.
/* global $, el, count, state, get */

/**
 * @typedef {{call: string, parties: {party: string, since: string, silent?: boolean}[]}} LiveCall
 * @typedef {{at: number, seconds: number, over?: number, cause: string, when: string, why: string}} Spell
 * @typedef {{party: string, started: string, seconds: number, about: string, streams: {summary: string, spells: Spell[]}[]}} Stay
 */

const callsAtOnce = 24, mostFound = 200;
const causes = ["uplink", "downlink", "relay", "processor", "device", "unknown"];
const typed = (/** @type {string} */ id) => $(id).value.trim();
const note = (/** @type {string} */ text, className = "dim") => el("div", "card " + className, text);
const failure = (/** @type {any} */ error) => note(error.message, "bad");

/** @type {(path: string, query?: Record<string, string>) => Promise<any>} */
async function ask(path, query = {}) {
  const answer = await get(`${path}?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`, 60000);
  const body = await answer.json().catch(() => ({message: `The coordinator answered ${answer.status}.`}));
  if (!answer.ok) throw new Error(body.message);
  return body;
}

/** @type {(label: string, act: () => void, className?: string) => HTMLElement} */
const button = (label, act, className = "") => Object.assign(el("button", className, label), {type: "button", onclick: act});

// What each page of live calls so far came after, the latest request, and when the next is due.
const live = {afters: [""], asking: 0, due: 0};

/** @param {LiveCall} call */
function callCard({call, parties}) {
  return el("section", "card", el("h3", "", call), ...parties.map(p =>
    el("div", "head", p.party, p.silent ? state("silent") : el("span", "dim time", "since " + new Date(p.since).toLocaleTimeString()))));
}

async function refreshCalls() {
  if (performance.now() < live.due) return;
  const asking = ++live.asking, began = performance.now(), prefix = typed("prefix"), party = typed("present");
  live.due = Infinity;
  const page = await ask("v1/live", {prefix, party, after: live.afters.at(-1) ?? "", limit: `${callsAtOnce}`}).catch(error => ({error}));
  if (asking != live.asking) return;
  live.due = began + 50 * (performance.now() - began); // listing many calls is work for a coordinator
  $("live-count").textContent = page.error ? "" : `: ${count(page.total)}`;
  const none = page.error ? failure(page.error) : note(live.afters.length > 1 ? "No more." : prefix || party ? "None matches." : "None.");
  $("calls").replaceChildren(...page.calls?.length ? page.calls.map(callCard) : [none]);
  $("pages").replaceChildren(
    ...live.afters.length > 1 ? [button("Previous", () => turnTo(live.afters.slice(0, -1)))] : [],
    ...page.next ? [button("Next", () => turnTo([...live.afters, page.next]))] : []);
}

/** @param {string[]} afters */
function turnTo(afters) {
  Object.assign(live, {afters, due: 0});
  refreshCalls();
}

// Each search or explanation takes the place of the last.
let searches = 0, explanations = 0;

async function findReports() {
  const search = ++searches, list = el("div", "card found"), status = el("p", "dim", "Searching…");
  /** @type {(day: string, later: number) => string} */
  const midnight = (day, later) => {
    const date = new Date(day + "T00:00");
    return day && new Date(date.setDate(date.getDate() + later)).toISOString();
  };
  const query = {party: typed("party"), since: midnight(typed("from"), 0), until: midnight(typed("until"), 1), after: ""};
  $("found").replaceChildren(status, list);
  try {
    let more = true;
    while (more && list.children.length < mostFound && search == searches) {
      const page = await ask("v1/reports", query), room = mostFound - list.children.length;
      for (const {id, stored} of page.reports.slice(0, room)) {
        const [call, party] = id.split(/[/~]/);
        list.append(el("div", "", el("span", "dim time", new Date(stored).toLocaleString()), button(call, () => explain(call), "link"), decodeURIComponent(party)));
      }
      [more, query.after] = [page.more || page.reports.length > room, page.next];
    }
    status.textContent = more ? `The first ${mostFound} reports. Name a party or fewer days for the rest.` : `Reports found: ${list.children.length}.`;
  } catch (error) {
    status.replaceWith(failure(error));
  }
}

/** @type {(spells: Spell[], seconds: number) => HTMLElement} */
function timeline(spells, seconds) {
  return el("div", "timeline", ...spells.map(spell => {
    const mark = Object.assign(el("div", `cause-${spell.cause}${spell.over ? " scattered" : ""}`), {title: `${spell.when}: ${spell.why}`});
    Object.assign(mark.style, {left: `${100 * spell.at / seconds}%`, width: `${100 * (spell.over ?? spell.seconds) / seconds}%`});
    return mark;
  }));
}

/** @param {Stay} stay */
function stayCard({party, started, seconds, about, streams}) {
  const marks = [0, 1, 2, 3, 4].map(n => Math.round(seconds * n / 4)).map(s => `${Math.floor(s / 60)}:${`${s % 60}`.padStart(2, "0")}`);
  return el("section", "card stay",
    el("div", "head", el("h3", "", `What ${party} received`), el("span", "dim", "dialled " + new Date(started).toLocaleString())), el("div", "dim", about),
    ...streams.flatMap(({summary, spells}) => [
      el("p", "", summary), timeline(spells, seconds || 1), el("div", "head dim", ...marks.map(mark => el("small", "", mark))),
      ...spells.map(s => el("div", "spell", el("i", "cause-" + s.cause), el("span", "dim", s.when), el("span", "", s.why))),
    ]));
}

/** @param {string} call */
async function explain(call) {
  const explanation = ++explanations;
  $("call").value = call;
  $("explained").replaceChildren(note("Reading its reports…"));
  const drawn = await ask(`v1/calls/${encodeURIComponent(call)}/explanation`).then(({summary, stays}) => [
    el("section", "card", el("h3", "", call), el("p", "", summary.join(" ")), el("div", "legend", ...causes.map(c => el("span", "", el("i", "cause-" + c), c)))),
    ...stays.map(stayCard),
  ], error => [failure(error)]);
  if (explanation != explanations) return;
  $("explained").replaceChildren(...drawn);
  $("explained").scrollIntoView({block: "nearest"});
}

for (const [form, act] of Object.entries({filter: () => turnTo([""]), find: findReports, explain: () => explain(typed("call"))})) {
  $(form).onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    act();
  };
}
$("from").value = $("until").value = new Date().toLocaleDateString("sv"); // which writes a date as an input takes it
