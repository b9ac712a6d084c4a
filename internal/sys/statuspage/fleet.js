// Draws the fleet's page from a biller's /v1/fleet. If that goes stale, the page loses its colours and says since when.

import { get, Part } from "./api.js";
import { advice, byId, clock, count, dropLines, fill, fillList, lossLines, name, pageOf, passedHosts, plural, put, secondsBetween, sentence, showFailure, showVerdict, span } from "./draw.js";
import { cellName, closable, closableIn, closesAtCutoff, lagOf, ofCell, ofDropped, problemsOfFleet, unprovenWindow } from "./fleet-problems.js";
import { answers, serves } from "./problems.js";
import { showTenants } from "./tenants.js";
import { showUsage, watchUsage } from "./usage.js";

/** @typedef {import("./draw.js").Cell} Cell */
/** @typedef {import("./fleet-problems.js").CellReport} CellReport */
/** @typedef {import("./fleet-problems.js").Fleet} Fleet */
/** @typedef {import("./fleet-problems.js").Window} Window */
/** @typedef {import("./problems.js").Problem} Problem */

const PAGE_ROWS = 5;
const MOST_PROBLEMS = 5;
const MOST_LOSSES = 5;
const STATE_OF_TONE = { bad: "trouble", warn: "degraded", busy: "landing" };

/** @type {Part<Fleet>} */
const fleet = new Part(() => get("v1/fleet"), "the biller");
let firstRow = 0;

/** @type {() => void} */
function showHeadline() {
  const since = fleet.answeredAt ? ` since ${clock(fleet.answeredAt)}` : "";
  /** @type {Problem[]} */
  const found = fleet.failure ? [{ text: `No answer from ${location.host}${since}`, tone: "bad" }] : fleet.answer ? problemsOfFleet(fleet.answer) : [];
  const more = found.splice(MOST_PROBLEMS);
  if (more.length > 0) found.push({ text: `${count(more.length)} more, below`, tone: more[0].tone });
  showVerdict(found, !fleet.answer, "fleet");
}

/** @type {(f: Fleet) => void} */
function showWatermark(f) {
  const lags = f.cells.map(lagOf);
  const known = f.watermark && !fleet.failure;
  put(byId("watermark"), f.watermark ? clock(f.watermark) : "unknown");
  put(byId("lag"), known ? span(Math.max(...lags.map((lag) => lag ?? 0))) : "unknown");
  const atMost = f.watermark_at_most ? ` The lowest of the others is ${clock(f.watermark_at_most)}, in ${f.furthest_cell}.` : "";
  const silent = lags.filter((lag) => lag === undefined).length;
  const note = silent > 0 ? `No watermark from ${silent} of ${plural(lags.length, "cell")}.${atMost}` : `The lowest of ${plural(lags.length, "cell")}, in ${f.furthest_cell}.`;
  put(byId("watermark-note"), { text: note });
}

/** @type {(cells: CellReport[]) => import("./api.js").Loss[]} */
const lossesOf = (cells) => cells.flatMap((c) => (c.losses ?? []).map((loss) => ({ ...loss, cell: c.cell })));

/** Names the lost cells and the latest lost hosts, however old their windows are. @type {(f: Fleet) => string[]} */
function lossNotes({ bills, cells }) {
  const losses = lossesOf(cells).sort((a, b) => secondsBetween(a.to, b.to));
  const earlier = losses.splice(MOST_LOSSES).length;
  return [
    ...(bills.cells ?? []).filter((c) => c.lost).map((c) => `Cell ${c.name} was lost, so bills${c.whole ? ` from ${clock(c.whole)}` : ""} may lack its events.`),
    ...losses.map((loss) => `Bills from ${clock(loss.from)} to ${clock(loss.to)} may lack events. ${lossLines([loss])[0]}`),
    ...(earlier > 0 ? [`${plural(earlier, "more lost host")} not shown.`] : []),
  ];
}

/** A window that `tally --from` leaves out counts as closed, but has no bill. @type {(f: Fleet) => void} */
function showBilling(f) {
  const { bills, biller } = f;
  const last = bills.windows?.[0];
  put(byId("billed"), last ? clock(last.window_end) : bills.error ? "unknown" : "no window yet");
  const length = bills.window_seconds * 1000;
  const start = !last && biller.from && length ? Math.ceil(Date.parse(biller.from) / length) * length : 0;
  const notes = start ? [`Billing starts with the window of ${clock(start)}.`] : [];
  if (bills.frontier && bills.frontier !== bills.closed_through && Date.parse(bills.frontier) > start) {
    notes.push(`Billed before ${clock(bills.frontier)} for all but ${plural(bills.held_tenants, "held tenant")}.`);
  }
  const unproven = unprovenWindow(f);
  byId("proof").hidden = !last || !(unproven || closesAtCutoff(f));
  if (last) put(byId("proven"), clock(last.complete_through));
  if (unproven) notes.push(`The last window was closed without ${passedHosts(unproven)}. Amounts may be too high or too low until adjustments follow.`);
  if (biller.standby) notes.push("This biller is a standby. Another closes the windows.");
  if (biller.read_through && !unproven) notes.push(`This biller has read every cell up to ${clock(biller.read_through)}.`);
  if (biller.not_ready) notes.push(sentence(biller.not_ready.replaceAll("`", "")));
  fillList("billing-notes", "p", [...notes, ...lossNotes(f)].map((text) => ({ content: { text } })));
}

/** @type {(c: CellReport, found: Problem[], fine: string) => Cell[]} */
function cellRow(c, found, fine) {
  const replicas = c.replicas ?? [];
  const up = replicas.filter(serves);
  const spares = c.spares ? `, with ${plural(c.spares.filter((s) => up.some((r) => r.replica === s.replica)).length, "spare")}` : "";
  const linked = up[0] ?? replicas.find(answers);
  const lag = lagOf(c);
  const state = found.length === 0 ? fine : c.watermark ? STATE_OF_TONE[found[0].tone] : "down";
  return [
    { text: cellName(c), href: linked && pageOf(linked.replica) },
    fleet.failure ? "unknown" : state,
    lag === undefined ? "unknown" : span(lag),
    c.hosts ? `${count(c.hosts.connected)} of ${count(c.hosts.live + c.hosts.fenced)}` : "",
    replicas.length > 0 ? `${up.length} of ${replicas.length}${spares}` : "",
    { text: [...found.map((p) => p.text), fine === "healthy" ? c.error : ""].map(sentence).join(" ").trim() },
  ];
}

/** @type {(f: Fleet) => void} */
function showCells(f) {
  fill("cells", [...f.cells.map((c) => cellRow(c, ofCell(c), "healthy")), ...f.dropped_cells.map((c) => cellRow(c, ofDropped(c), "dropped"))]);
}

/** @type {(f: Fleet) => void} */
function showHolders(f) {
  const { held_by, cells } = f;
  if (firstRow >= held_by.length) firstRow = 0;
  const rows = held_by.slice(firstRow, firstRow + PAGE_ROWS);
  fill("holders", rows.map((h) => [
    name(h),
    h.cause === "recovery_unconfirmed" ? "unconfirmed" : h.reason,
    { text: h.cell },
    span(Math.max(0, secondsBetween(h.bound, cells.find((c) => c.cell === h.cell)?.cell_clock ?? h.bound))),
    advice({ ...h, passed: h.passed && closesAtCutoff(f) }) || "No host needs attention.",
  ]));
  const range = held_by.length > PAGE_ROWS ? `${firstRow + 1} to ${firstRow + rows.length} of ${count(held_by.length)}. ` : "";
  put(byId("holder-count"), range + (cells.every((c) => c.cell_clock) ? "" : "The hosts of a cell that does not answer are not known."));
  showTenants({ held_by: held_by.map((h) => ({ ...h, host: `${h.cell}: ${h.host}` })) });
  byId("previous").ariaDisabled = String(firstRow === 0);
  byId("next").ariaDisabled = String(firstRow + PAGE_ROWS >= held_by.length);
}

/** @type {(w: Window, provenBefore: string) => Cell[]} */
function billedRow(w, provenBefore) {
  const notes = [`Billed ${span(Math.max(0, secondsBetween(w.window_end, w.closed_at)))} after its end`];
  if (w.adjustments) notes.push(plural(w.adjustments, "adjustment"));
  if (w.unresolved) notes.push(`${count(w.unresolved)} unresolved`);
  const proven = w.window_end <= provenBefore;
  const passed = w.complete_through < w.window_end ? [`Closed without ${passedHosts(w)}${proven ? ", and proven since" : ""}`] : [];
  return [clock(w.window_start), proven ? "billed" : "unproven", count(w.events), { text: [notes.join(", "), ...passed, ...lossLines(w.losses), ...dropLines(w.drops)].join("\n") }];
}

/** The windows that are not billed share a row for each state, as a stall can leave very many. @type {(f: Fleet) => void} */
function showWindows(f) {
  const { bills, biller, cells, watermark } = f;
  const rows = (bills.windows ?? []).map((w, _, all) => billedRow(w, all[0].complete_through));
  const [losses, drops] = [lossesOf(cells), cells.flatMap((c) => c.drops ?? [])];
  /** @type {(note: string, from: number, to: number) => Cell} */
  const withLosses = (note, from, to) => {
    /** @type {(gap: {from: string, to: string}) => boolean} */
    const touches = (gap) => Date.parse(gap.to) >= from && Date.parse(gap.from) < to;
    return { text: [note, ...lossLines(losses.filter(touches)), ...dropLines(drops.filter(touches))].join("\n") };
  };
  const unbilledFrom = bills.closed_through ?? watermark;
  if (unbilledFrom && bills.window_seconds) {
    const length = bills.window_seconds * 1000;
    const closed = Math.floor(Date.parse(unbilledFrom) / length) * length;
    /** @type {(time: string | undefined) => number} */
    const startOf = (time) => Math.max(closed, time ? Math.floor(Date.parse(time) / length) * length : 0);
    const due = startOf(closable(f));
    const clocks = cells.flatMap((c) => c.cell_clock ?? []);
    const present = Math.max(due, ...(clocks.length > 0 ? clocks : [biller.clock]).map(startOf));
    const waiting = cells.filter((c) => startOf(closableIn(f, c)) < present).length;
    const why = closesAtCutoff(f) ? "behind every cell's cutoff" : "sealed in every cell";
    if (due > closed) rows.unshift([clock(closed), "due", "", withLosses(`${plural((due - closed) / length, "window")} from here, ${why}`, closed, due)]);
    const awaited = waiting > 0 ? `, waiting for ${plural(waiting, "cell")}` : "";
    rows.unshift([clock(due), "open", "", withLosses(`${plural((present - due) / length + 1, "window")} from here${awaited}`, due, Infinity)]);
  }
  fill("windows", rows);
}

/** @type {() => void} */
function render() {
  showHeadline();
  showUsage();
  for (const show of [showWatermark, showBilling, showCells, showHolders, showWindows]) if (fleet.answer) show(fleet.answer);
  for (const id of ["watermark-part", "cells-part", "holders-part", "tenants-part"]) showFailure(id, fleet.failure, fleet.answeredAt);
  const unread = fleet.answer?.bills.error && `the database cannot be read: ${fleet.answer.bills.error}`;
  for (const id of ["billing-part", "windows-part"]) showFailure(id, fleet.failure ?? unread, fleet.failure ? fleet.answeredAt : 0);
}

for (const [id, direction] of /** @type {const} */ ([["previous", -1], ["next", 1]])) {
  byId(id).addEventListener("click", () => {
    if (byId(id).ariaDisabled !== "true") firstRow += direction * PAGE_ROWS;
    render();
  });
}
void fleet.poll(render);
watchUsage(fleet);
setInterval(render, 1000); // with no answer, the page becomes stale by itself
