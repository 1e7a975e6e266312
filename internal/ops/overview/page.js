// @ts-nocheck
/* global refreshCalls */
"use strict";
const everyMs = 2000, patienceMs = 8000, samples = 150;
const $ = id => document.getElementById(id);
const count = n => n.toLocaleString("en");
const past = new Map(); // each region's share of seats in use, oldest first

// el builds an element. Strings become text nodes, so nothing that a relay says is markup.
function el(tag, className, ...children) {
  const e = Object.assign(document.createElement(tag), {className});
  e.append(...children);
  return e;
}
const state = s => el("span", s.replace(" ", "-"), s);

function sparkline(shares) {
  const [svg, line] = ["svg", "polyline"].map(tag => document.createElementNS("http://www.w3.org/2000/svg", tag));
  svg.setAttribute("viewBox", `0 -5 ${samples} 110`);
  svg.setAttribute("preserveAspectRatio", "none");
  const step = samples / Math.max(shares.length - 1, 1);
  line.setAttribute("points", shares.map((s, i) => `${i * step},${100 - 100 * s}`).join(" "));
  svg.append(line);
  return svg;
}

function relayRow(r) {
  const fill = el("div", "");
  fill.style.width = `${100 * r.calls / (r.capacity || 1)}%`;
  const seats = r.state === "silent" ? "–" : `${count(r.calls)} / ${count(r.capacity)}`;
  const row = el("div", "relay", el("span", "", r.id), el("div", "bar " + r.state, fill), el("span", "dim", seats), state(r.state));
  row.title = `${r.addr}, health ${r.health.toFixed(2)}`;
  return row;
}

function regionCard(r) {
  const share = r.seated / (r.capacity || 1);
  past.set(r.name, [...past.get(r.name) ?? [share], share].slice(-samples));
  const summary = el("span", "dim", `${Math.round(100 * share)}% in use, ${count(r.free)} free`);
  return el("section", "card", el("div", "head", el("h3", "", r.name || "no region"), summary),
    sparkline(past.get(r.name)), ...r.relays.map(relayRow));
}

function draw({coordinators, regions, troubles, notes, advice}) {
  const relays = regions.flatMap(r => r.relays), sum = key => count(regions.reduce((n, r) => n + r[key], 0));
  const some = (all, bad) => `${all.filter(x => !bad.includes(x.state)).length} of ${all.length}`;
  $("troubles").className = troubles.length ? "card bad" : "card ok";
  $("troubles").replaceChildren(...(troubles.length ? troubles : ["all is well"]).concat(notes ?? [], advice ?? []).map(t => el("div", "", t)));
  $("totals").replaceChildren(...[
    [sum("seated"), sum("seated") === "1" ? "seat in use" : "seats in use"], [sum("free"), "free for new calls"],
    [some(relays, ["silent"]), "relays heard"], [some(coordinators, ["not ready", "unreachable"]), "coordinators ready"],
  ].map(([figure, what]) => el("div", "card", el("b", "", figure), el("span", "dim", what))));
  $("coordinators").replaceChildren(...coordinators.map(c =>
    el("div", "card", el("div", "head", c.cell ? `${c.addr} in cell ${c.cell}` : c.addr, state(c.state)), el("div", "dim", c.why ?? ""))));
  $("regions").replaceChildren(...regions.map(regionCard));
}

function askForToken(why) {
  sessionStorage.removeItem("token");
  $("refusal").textContent = why;
  $("age").textContent = "";
  $("login").hidden = false;
  $("fleet").hidden = true;
}

const get = (path, ms = patienceMs) => fetch(path, {headers: {Authorization: "Bearer " + encodeURIComponent(sessionStorage.token)}, signal: AbortSignal.timeout(ms)});

async function refresh() {
  if (!isSecureContext) return askForToken("This address would send the token in the clear. Open the page at localhost, through a tunnel, or by HTTPS.");
  try {
    const answer = await get("v1/fleet");
    const body = await answer.json();
    if (answer.status === 401 || answer.status === 403) return askForToken(body.message);
    draw(body);
    Object.assign($("fleet"), {hidden: false, className: ""});
    Object.assign($("age"), {className: "dim", textContent: "live, " + new Date().toLocaleTimeString()});
    refreshCalls();
  } catch {
    $("fleet").className = "stale";
    Object.assign($("age"), {className: "bad", textContent: "This coordinator does not answer, so these figures are old. Trying again."});
  }
  setTimeout(refresh, everyMs);
}

$("login").onsubmit = event => {
  event.preventDefault();
  sessionStorage.token = $("token").value.trim();
  $("login").hidden = true;
  refresh();
};
// A token after the # is never sent as part of the address, and is taken out of the address bar.
if (location.hash) {
  sessionStorage.token = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
}
sessionStorage.token ? refresh() : askForToken("");
