// Draws the page from the public API. Each part is asked for and fails by itself, and one that is
// stale loses its colours and says since when.

import { get, Part } from "./api.js";
import { advice, byId, clock, count, fill, fillList, name, pageOf, plural, put, secondsBetween, sentence, showFailure, showVerdict, span, toLand } from "./draw.js";
import { listenForSearches, search, showHosts } from "./hosts.js";
import { answers, byCause, isBehind, isBiller, problems, silentBillers } from "./problems.js";
import { showTenants } from "./tenants.js";
import { askWindows, listenForPaging, showWindows } from "./windows.js";

/** @typedef {import("./api.js").Holders} Holders */
/** @typedef {import("./api.js").HostPage} HostPage */
/** @typedef {import("./api.js").Reader} Reader */
/** @typedef {import("./api.js").Status} Status */
/** @typedef {import("./api.js").Watermark} Watermark */
/** @typedef {typeof parts} Parts */

const HISTORY_MS = 5 * 60_000;
// The chart joins no two samples that are further apart.
const GAP_MS = 2500;

/** By the wall clock, which goes on while the machine sleeps. @type {{at: number, lag: number}[]} */
const samples = [];
let backlogPeak = 0;

/** @type {Part<Status>} */
const status = new Part(() => get("v1/status"));
/** @type {Part<Watermark>} */
const watermark = new Part(async () => {
  const w = /** @type {Watermark} */ (await get("v1/watermark"));
  samples.push({ at: Date.now(), lag: Math.max(0, secondsBetween(w.watermark, w.cell_clock)) });
  return w;
});
const parts = {
  status,
  watermark,
  /** A recovered cell gives these while it gives no watermark. @type {Part<Holders>} */
  holders: new Part(() => get("v1/holders")),
  /** @type {Part<Status[]>} */
  replicas: new Part(async () => /** @type {{replicas: Status[]}} */ (await get("v1/replicas")).replicas),
  /** @type {Part<Reader[]>} */
  readers: new Part(async () => /** @type {{readers: Reader[]}} */ (await get("v1/readers")).readers),
  /** @type {Part<HostPage>} */
  hosts: new Part(() => get("v1/hosts?state=live,fenced")),
  windows: new Part(async () => watermark.answer && status.answer && askWindows(watermark.answer, status.answer.window_seconds)),
  search,
};

/** @type {(id: string, ...sources: Part<unknown>[]) => void} */
function showStaleness(id, ...sources) {
  const failed = [...sources, status].find((part) => part.failure);
  showFailure(id, failed?.failure, sources[0].answeredAt);
}

/** @type {() => void} */
function showHeadline() {
  const waiting = Object.values(parts).some((part) => !part.answeredAt);
  const cell = status.answer?.cell ?? "";
  put(byId("cell"), cell);
  showVerdict(problems(parts), waiting, cell);

  const dead = (parts.replicas.answer ?? []).filter((r) => !answers(r)).map((r) => r.replica);
  const peers = (status.answer?.replicas ?? []).filter((addr) => addr !== status.answer?.replica && !dead.includes(addr));
  byId("elsewhere").hidden = peers.length === 0 || !(status.failure || watermark.failure);
  put(byId("elsewhere"), "Ask another replica:", ...peers.flatMap((addr) => [" ", { text: addr, href: pageOf(addr) }]));
}

/** @type {(own: Status, replicas: Status[]) => void} */
function showReplicas(own, replicas) {
  const known = !parts.replicas.failure && !status.failure;
  const all = replicas.length > 0 ? replicas : [own];
  fill("replicas", all.map((r) => [
    { text: r.replica, href: answers(r) ? pageOf(r.replica) : undefined },
    known ? r.role : "unknown",
    answers(r) ? `${count(Math.round(r.bytes / 2 ** 20))} MiB` : "",
  ]));
  const details = all.filter((r) => r.detail).map((r) => `${r.replica}: ${r.detail}.`);
  const tooOld = (own.too_old ?? []).map((addr) => `${addr} is not admitted, as its release is too old for the cell's level. Upgrade it.`);
  const level = own.level ? ` The cell is at level ${own.level}.` : "";
  fillList("replica", "p", [`Seen from ${own.replica}, in term ${own.term}.${level}`, ...tooOld, ...details].map((content) => ({ content })));
}

/** @type {(readers: Reader[]) => void} */
function showReaders(readers) {
  const silent = silentBillers(readers);
  /** @type {(r: Reader) => string} */
  const stateOf = (r) => (isBehind(r) || r.pins_retention ? "behind" : silent.includes(r) ? "silent" : "current");
  fill("readers", readers.map((r) => [r.name, stateOf(r), span(r.behind_seconds)]));
  const notes = readers.filter((r) => stateOf(r) !== "current").map((r) => {
    const pins = r.pins_retention ? " Retention waits for it." : "";
    const remedy = r.running
      ? "It is running, and may be waiting for another cell or its database: see its log, or its fleet page."
      : "If it is running, it may be waiting for another cell or its database: see its log. " +
        `Otherwise restart it. Only if it is gone for good, remove it with \`DELETE /v1/readers/${r.name}\`.`;
    return `${r.name} has got to the events of ${clock(r.cursor_time)}.${pins} ${remedy}`;
  });
  const proven = watermark.answer?.watermark;
  for (const { name: reader, closed_through } of readers) {
    if (!watermark.answer?.cutoff || !proven || !closed_through || secondsBetween(proven, closed_through) <= 0) continue;
    notes.push(`${reader} has billed before ${clock(closed_through)}. Its bills after the watermark are not proven, and may be too high or too low.`);
  }
  if (!readers.some(isBiller)) notes.push("No biller is registered. Start `plimsoll tally`, or have your own reader register.");
  fillList("reader-notes", "p", notes.map((content) => ({ content })));
}

/** @type {() => void} */
function showChart() {
  const now = Date.now();
  while (samples.length > 0 && samples[0].at < now - HISTORY_MS) samples.shift();
  const top = Math.max(1, ...samples.map((s) => s.lag));
  const width = Math.max(30_000, now - (samples[0]?.at ?? now));
  byId("chart-top").textContent = span(top);
  byId("chart-from").textContent = `${span(width / 1000)} ago`;
  const steps = samples.map((s, i) => {
    const joined = i > 0 && s.at - samples[i - 1].at < GAP_MS;
    const point = `${598 - (548 * (now - s.at)) / width},${210 - (200 * s.lag) / top}`;
    return joined ? `L${point}` : `M${point}h0`; // so that a sample by itself is a dot
  });
  byId("chart-line").setAttribute("d", steps.join(""));
}

/** @type {(w: Watermark) => void} */
function showWatermark(w) {
  put(byId("watermark"), clock(w.watermark));
  put(byId("lag"), watermark.failure ? "unknown" : span(Math.max(0, secondsBetween(w.watermark, w.cell_clock))));
  byId("cutoff").hidden = !w.cutoff;
  if (w.cutoff) put(byId("cutoff"), `A biller with \`--close-at cutoff\` can bill before ${clock(w.cutoff)}, without ${plural(w.passed ?? 0, "passed host")}.`);
  backlogPeak = w.backlog_events ? Math.max(backlogPeak, w.backlog_events) : 0;
  byId("backlog").hidden = !backlogPeak;
  Object.assign(byId("backlog-bar"), { max: backlogPeak || 1, value: backlogPeak - w.backlog_events });
  put(byId("backlog-text"), sentence(`Backlog: ${toLand(w.backlog_events, w.seconds_left)}`));
}

/** @type {(holders: Holders) => void} */
function showHolders({ held_by, cell_clock }) {
  const groups = byCause(held_by, parts.hosts.answer?.hosts ?? []).filter(({ first }) => first.cause || first === held_by[0]);
  fill("holders", groups.map(({ first, all }) => [
    first.cause && all > 1 ? { text: `${name(first)} and ${count(all - 1)} more`, finds: first.cause } : name(first),
    first.cause === "recovery_unconfirmed" ? "unconfirmed" : first.reason,
    span(Math.max(0, secondsBetween(first.bound, cell_clock))),
    first.since ? clock(first.since) : "",
    advice(first) || "No host needs attention.",
  ]));
}

/** @type {() => void} */
function render() {
  showHeadline();
  showChart();
  if (status.answer) showReplicas(status.answer, parts.replicas.answer ?? []);
  if (watermark.answer) showWatermark(watermark.answer);
  if (parts.holders.answer) showHolders(parts.holders.answer);
  if (parts.holders.answer) showTenants(parts.holders.answer);
  if (parts.readers.answer) showReaders(parts.readers.answer);
  if (parts.windows.answer) showWindows(parts.windows.answer, status.answer?.cell ?? "");
  showHosts(parts);
  showStaleness("watermark-part", watermark);
  showStaleness("replicas-part", parts.replicas);
  showStaleness("readers-part", parts.readers);
  showStaleness("holders-part", parts.holders);
  showStaleness("tenants-part", parts.holders);
  showStaleness("hosts-part", parts.hosts, search);
  showStaleness("windows-part", parts.windows, watermark);
}

let renderDue = false;

/** Draws once for answers that come together. @type {() => void} */
function renderSoon() {
  if (renderDue) return;
  renderDue = true;
  setTimeout(() => {
    renderDue = false;
    render();
  }, 50);
}

listenForSearches(render);
listenForPaging(() => parts.windows.refresh());
for (const part of Object.values(parts)) {
  void part.poll(() => {
    if (part === watermark) parts.windows.refresh(); // which windows are open follows from it
    renderSoon();
  });
}
setInterval(renderSoon, 1000); // a part that gets no answer becomes stale by itself
