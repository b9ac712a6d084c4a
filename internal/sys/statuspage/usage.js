// Looks a tenant up in a biller's /v1/usage, and plots its recent windows. The tenant's text is only ever set as text.

import { get, Part } from "./api.js";
import { byId, clock, count, fill, fillList, name, plural, put, resize, showFailure } from "./draw.js";

/** @typedef {number | string} Sum */
/** @typedef {{running_us: Sum, vcpu_milli_us: Sum, memory_mib_us: Sum, values: Record<string, Sum>, sizes_us: Record<string, Sum>}} Amounts */
/** @typedef {Amounts & {lines: (Amounts & {dimensions: Record<string, string>})[], lines_omitted?: boolean}} Total */
/** @typedef {Amounts & {window_start: string, closed: boolean}} Row */
/** @typedef {{cell: string, host: string, epoch: number, reason: string}} Holder */
/** @typedef {{tenant: string, as_of: string, closed_through?: string, closed: Total, open: Total, windows: Row[], held_by: Holder[], silent_cells?: string[]}} Reply */
/** @typedef {Reply & {from: number, windowMS: number}} Usage A reply, with the start of its range and the length of a window. */
/** @typedef {{label: string, of: (a: Amounts) => number}} Measure */
/** @typedef {{closed_through?: string, window_seconds?: number}} Bills */

const CLOSED_WINDOWS = 24;
const MOST_LINES = 10;
const MOST_HOLDERS = 5;

let tenant = "";
let chosenLabel = "";
/** @type {Part<{bills: Bills}> | undefined} */
let fleet;
/** @type {Bills | undefined} The last that the database gave. */
let bills;

/** @type {Part<Usage>} */
const usage = new Part(async () => {
  if (fleet?.answer?.bills.window_seconds) bills = fleet.answer.bills;
  if (!tenant || !bills?.window_seconds) return undefined;
  const windowMS = bills.window_seconds * 1000;
  const query = new URLSearchParams({ tenant, by: "window" });
  const from = bills.closed_through ? Date.parse(bills.closed_through) - CLOSED_WINDOWS * windowMS : 0;
  query.set("from", new Date(from || windowMS).toISOString());
  /** @type {Reply} */
  const reply = await get(`v1/usage?${query}`);
  const first = Math.floor(Date.parse(reply.windows[0]?.window_start ?? reply.as_of) / windowMS) * windowMS;
  return { ...reply, windowMS, from: from || first - CLOSED_WINDOWS * windowMS };
}, "the biller");

/** @type {(n: number) => string} */
const amount = (n) => n.toLocaleString("en", Math.abs(n) < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });

/** Gives time in hours, or in seconds if windows are short. @type {(u: Usage) => Measure[]} */
function measuresOf({ closed, open, windowMS }) {
  const [unit, micros] = windowMS < 600_000 ? ["seconds", 1e6] : ["hours", 3.6e9];
  /** @type {(field: "values" | "sizes_us", suffix: string, divisor: number) => Measure[]} */
  const named = (field, suffix, divisor) => [...new Set([...Object.keys(closed[field]), ...Object.keys(open[field])])].sort().map((key) => ({
    label: key + suffix,
    of: (a) => (Object.hasOwn(a[field], key) ? Number(a[field][key]) / divisor : 0),
  }));
  return [
    { label: `Sandbox-${unit}`, of: (a) => Number(a.running_us) / micros },
    { label: `vCPU-${unit}`, of: (a) => Number(a.vcpu_milli_us) / 1000 / micros },
    { label: `Memory GiB-${unit}`, of: (a) => Number(a.memory_mib_us) / 1024 / micros },
    ...named("sizes_us", ` × ${unit}`, micros),
    ...named("values", " (meter)", 1),
  ];
}

/** Draws a bar for each window. An adjustment can make one negative. @type {(u: Usage, measure: Measure) => void} */
function showPlot({ windows, from, windowMS, as_of }, measure) {
  const slots = Math.max(Math.ceil((Date.parse(as_of) - from) / windowMS), ...windows.map((w) => (Date.parse(w.window_start) - from) / windowMS + 1), 1);
  const values = windows.map(measure.of);
  const [low, high] = [Math.min(0, ...values), Math.max(0, ...values)];
  const percent = 100 / (high - low || 1);
  resize(byId("usage-plot"), "i", windows.length).forEach((bar, i) => {
    const state = windows[i].closed ? "billed" : "open";
    bar.className = state;
    bar.title = `${clock(windows[i].window_start)}, ${state}: ${amount(values[i])}`;
    Object.assign(bar.style, {
      left: `${((Date.parse(windows[i].window_start) - from) / windowMS / slots) * 100}%`,
      width: `${85 / slots}%`,
      bottom: `${(Math.min(values[i], 0) - low) * percent}%`,
      height: `${Math.abs(values[i]) * percent}%`,
    });
  });
  const scale = `${measure.label} in each window, from ${amount(low)} to ${amount(high)}`;
  byId("usage-plot").ariaLabel = scale;
  put(byId("usage-scale"), { text: scale });
  put(byId("usage-from"), clock(from));
  put(byId("usage-to"), clock(from + slots * windowMS));
}

/** Shows the totals, and the largest lines. Returns how many lines it leaves out. @type {(u: Usage, measure: Measure) => number} */
function showLines({ closed, open }, measure) {
  /** @type {Map<string, [number, number]>} */
  const lines = new Map();
  [closed, open].forEach((total, side) => {
    for (const line of closed.lines_omitted || open.lines_omitted ? [] : total.lines) {
      const text = Object.entries(line.dimensions).map((pair) => pair.join("=")).join(", ") || "No dimensions";
      const sums = lines.get(text) ?? [0, 0];
      sums[side] += measure.of(line);
      lines.set(text, sums);
    }
  });
  const largest = [...lines].filter(([, sums]) => sums.some(Boolean)).sort(([, a], [, b]) => b[0] + b[1] - a[0] - a[1]);
  /** @type {[string, [number, number]][]} */
  const rows = [["All", [measure.of(closed), measure.of(open)]], ...largest.slice(0, MOST_LINES)];
  fill("usage-lines", rows.map(([text, [billed, unbilled]]) => [{ text }, amount(billed), amount(unbilled), amount(billed + unbilled)]));
  return Math.max(largest.length - MOST_LINES, 0);
}

/** @type {(u: Usage, moreLines: number) => string[]} */
function notesOn({ as_of, closed_through, closed, open, held_by, silent_cells }, moreLines) {
  const billed = closed_through ? `Billed before ${clock(closed_through)}.` : "No window is billed yet.";
  const notes = [`${billed} The open usage is an estimate, as of ${clock(as_of)}.`];
  if (moreLines > 0) notes.push(`${plural(moreLines, "smaller line")} not shown.`);
  if (closed.lines_omitted || open.lines_omitted) notes.push("The tenant has too many lines to show.");
  if (held_by.length > 0) {
    const hosts = held_by.slice(0, MOST_HOLDERS).map((h) => `${h.cell}: ${name(h)} (${h.reason})`);
    const more = held_by.length > MOST_HOLDERS ? ` and ${count(held_by.length - MOST_HOLDERS)} or more others` : "";
    notes.push(`It may lack events from ${hosts.join(", ")}${more}.`);
  }
  if (silent_cells) notes.push(`It may lack events from the cells that do not answer: ${silent_cells.join(", ")}.`);
  return notes;
}

/** @type {() => void} */
export function showUsage() {
  const answer = usage.answer?.tenant === tenant ? usage.answer : undefined;
  if (tenant) showFailure("usage-part", usage.failure, answer ? usage.answeredAt : 0);
  else showFailure("usage-part", fleet?.failure, fleet?.answeredAt ?? 0);
  byId("usage").hidden = !answer?.windows.length;
  const state = !answer ? "Looking up" : answer.windows.length > 0 ? "Tenant" : `No usage since ${clock(answer.from)} by`;
  put(byId("usage-tenant"), { text: tenant ? `${state} ${tenant}` : "Enter a tenant's exact name to see its recent windows." });
  if (!answer?.windows.length) return;
  const measures = measuresOf(answer);
  const measure = measures.find((m) => m.label === chosenLabel) ?? measures[0];
  fillList("usage-measure", "option", measures.map((m) => ({ content: { text: m.label } })));
  menu.selectedIndex = measures.indexOf(measure);
  showPlot(answer, measure);
  fillList("usage-notes", "p", notesOn(answer, showLines(answer, measure)).map((text) => ({ content: { text } })));
}

const menu = /** @type {HTMLSelectElement} */ (byId("usage-measure"));

/** Starts the lookup. @type {(ofFleet: Part<{bills: Bills}>) => void} */
export function watchUsage(ofFleet) {
  fleet = ofFleet;
  byId("usage-form").addEventListener("submit", (event) => {
    event.preventDefault();
    tenant = /** @type {HTMLInputElement} */ (byId("usage-name")).value;
    usage.refresh();
    showUsage();
  });
  menu.addEventListener("change", () => {
    chosenLabel = menu.selectedOptions[0].textContent ?? "";
    showUsage();
  });
  void usage.poll(showUsage);
}
