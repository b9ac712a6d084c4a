// Looks a tenant up in a biller's /v1/usage, and plots its recent windows. The tenant's text is only ever set as text.

import { get, Part } from "./api.js";
import { byId, clock, count, dropLines, fill, fillList, lossLines, name, passedHosts, plural, put, resize, showFailure } from "./draw.js";

/** @typedef {number | string} Sum */
/** @typedef {{running_us: Sum, vcpu_milli_us: Sum, memory_mib_us: Sum, values: Record<string, Sum>, sizes_us: Record<string, Sum>}} Amounts */
/** @typedef {Amounts & {lines: (Amounts & {dimensions: Record<string, string>})[], lines_omitted?: boolean}} Total */
/** @typedef {Amounts & {window_start: string, closed: boolean}} Row */
/** @typedef {{cell: string, host: string, epoch: number, reason: string}} Holder */
/** @typedef {{complete_through?: string, passed?: import("./api.js").Passed[], losses?: import("./api.js").Loss[], drops?: import("./api.js").Drop[], unresolved?: number, left_out_before?: string}} Doubts */
/** @typedef {Doubts & {tenant: string, as_of: string, closed_through?: string, closed: Total, open: Total, windows: Row[], held_by: Holder[], silent_cells?: string[]}} Reply */
/** @typedef {Reply & {typed: string, from: number, windowMS: number}} Usage A reply, with the name that was asked for, the start of its range and the length of a window. */
/** @typedef {{label: string, of: (a: Amounts) => bigint, perUnit: bigint}} Measure Sums stay exact, and are divided by perUnit only to be shown. */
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
  const typed = tenant;
  const from = bills.closed_through ? Date.parse(bills.closed_through) - CLOSED_WINDOWS * windowMS : 0;
  /** @type {(name: string) => Promise<Reply>} */
  const ask = (name) => get(`v1/usage?${new URLSearchParams({ tenant: name, by: "window", from: new Date(from || windowMS).toISOString() })}`);
  let reply = await ask(typed);
  // A name may have spaces around it, but a pasted one mostly has them by mistake.
  if (reply.windows.length === 0 && ![typed, ""].includes(typed.trim())) {
    const trimmed = await ask(typed.trim());
    if (trimmed.windows.length > 0) reply = trimmed;
  }
  const first = Math.floor(Date.parse(reply.windows[0]?.window_start ?? reply.as_of) / windowMS) * windowMS;
  return { ...reply, typed, windowMS, from: from || first - CLOSED_WINDOWS * windowMS };
}, "the biller");

/** Quotes a name that has spaces or other characters which would not be seen. @type {(name: string) => string} */
const visible = (name) => (/^\s|\s$|\s\s|[^\S ]|\p{C}/u.test(name) ? JSON.stringify(name) : name);

/** @type {(sum: bigint, measure: Measure) => string} */
function amount(sum, { perUnit }) {
  const units = Number(sum) / Number(perUnit);
  if (Math.abs(units) < 100) return units.toLocaleString("en", { maximumSignificantDigits: 3 });
  return count((sum + (sum < 0 ? -perUnit : perUnit) / 2n) / perUnit);
}

/** Gives time in hours, or in seconds if windows are short. @type {(u: Usage) => Measure[]} */
function measuresOf({ closed, open, windowMS }) {
  const [unit, micros] = windowMS < 600_000 ? ["seconds", 1_000_000n] : ["hours", 3_600_000_000n];
  /** @type {(field: "values" | "sizes_us", suffix: string, perUnit: bigint) => Measure[]} */
  const named = (field, suffix, perUnit) => [...new Set([...Object.keys(closed[field]), ...Object.keys(open[field])])].sort().map((key) => ({
    label: key + suffix,
    of: (a) => (Object.hasOwn(a[field], key) ? BigInt(a[field][key]) : 0n),
    perUnit,
  }));
  return [
    { label: `Sandbox-${unit}`, of: (a) => BigInt(a.running_us), perUnit: micros },
    { label: `vCPU-${unit}`, of: (a) => BigInt(a.vcpu_milli_us), perUnit: 1000n * micros },
    { label: `Memory GiB-${unit}`, of: (a) => BigInt(a.memory_mib_us), perUnit: 1024n * micros },
    ...named("sizes_us", ` × ${unit}`, micros),
    ...named("values", " (meter)", 1n),
  ];
}

/** Draws a bar for each window. An adjustment can make one negative, which is then a refund. @type {(u: Usage, measure: Measure) => void} */
function showPlot({ windows, from, windowMS, as_of, complete_through }, measure) {
  const slots = Math.max(Math.ceil((Date.parse(as_of) - from) / windowMS), ...windows.map((w) => (Date.parse(w.window_start) - from) / windowMS + 1), 1);
  const values = windows.map(measure.of);
  const [low, high] = [values.reduce((a, b) => (a < b ? a : b), 0n), values.reduce((a, b) => (a > b ? a : b), 0n)];
  const percent = 100 / Number(high - low || 1);
  resize(byId("usage-plot"), "i", windows.length).forEach((bar, i) => {
    const unproven = complete_through && windows[i].window_start >= complete_through;
    const state = !windows[i].closed ? "open" : unproven ? "unproven" : "billed";
    bar.className = values[i] < 0 ? `${state} refund` : state;
    bar.title = `${clock(windows[i].window_start)}, ${state}: ${values[i] < 0 ? "a refund, " : ""}${amount(values[i], measure)}`;
    Object.assign(bar.style, {
      left: `${((Date.parse(windows[i].window_start) - from) / windowMS / slots) * 100}%`,
      width: `${85 / slots}%`,
      bottom: `${(Math.min(Number(values[i]), 0) - Number(low)) * percent}%`,
      height: `${Math.abs(Number(values[i])) * percent}%`,
    });
  });
  byId("usage-plot").style.setProperty("--zero", `${-Number(low) * percent}%`);
  byId("usage-refund").hidden = low === 0n;
  byId("usage-unproven").hidden = !byId("usage-plot").querySelector(".unproven");
  const scale = `${measure.label} in each window, from ${amount(low, measure)} to ${amount(high, measure)}`;
  byId("usage-plot").ariaLabel = scale;
  put(byId("usage-scale"), { text: scale });
  put(byId("usage-from"), clock(from));
  put(byId("usage-to"), clock(from + slots * windowMS));
}

/** Shows the totals, and the largest lines. Returns how many lines it leaves out. @type {(u: Usage, measure: Measure) => number} */
function showLines({ closed, open }, measure) {
  /** @type {Map<string, [bigint, bigint]>} */
  const lines = new Map();
  [closed, open].forEach((total, side) => {
    for (const line of closed.lines_omitted || open.lines_omitted ? [] : total.lines) {
      const text = Object.entries(line.dimensions).map((pair) => pair.join("=")).join(", ") || "No dimensions";
      const sums = lines.get(text) ?? [0n, 0n];
      sums[side] += measure.of(line);
      lines.set(text, sums);
    }
  });
  const largest = [...lines].filter(([, sums]) => sums.some(Boolean)).sort(([, a], [, b]) => Number(b[0] + b[1] - a[0] - a[1]));
  /** @type {[string, [bigint, bigint]][]} */
  const rows = [["All", [measure.of(closed), measure.of(open)]], ...largest.slice(0, MOST_LINES)];
  fill("usage-lines", rows.map(([text, [billed, unbilled]]) => [{ text }, ...[billed, unbilled, billed + unbilled].map((sum) => amount(sum, measure))]));
  return Math.max(largest.length - MOST_LINES, 0);
}

/** @type {(u: Usage, moreLines: number) => string[]} */
function notesOn({ as_of, closed_through, closed, open, left_out_before }, moreLines) {
  const anyBilled = closed_through && (!left_out_before || Date.parse(closed_through) > Date.parse(left_out_before));
  const billed = anyBilled ? `Billed before ${clock(closed_through)}.` : "No window is billed yet.";
  const notes = [`${billed} The open usage is an estimate, as of ${clock(as_of)}.`];
  if (moreLines > 0) notes.push(`${plural(moreLines, "smaller line")} not shown.`);
  if (closed.lines_omitted || open.lines_omitted) notes.push("The tenant has too many lines to show.");
  return notes;
}

/** Says what the figures may lack, even if there are none. @type {(u: Usage) => string[]} */
function doubtsAbout({ closed_through, complete_through, passed, held_by, silent_cells, losses, drops, unresolved, left_out_before }) {
  const notes = [];
  if (complete_through && complete_through !== closed_through) {
    notes.push(`Its bills are proven only before ${clock(complete_through)}. Later windows were closed without ${passedHosts({ passed })}.`);
  }
  if (held_by.length > 0) {
    const hosts = held_by.slice(0, MOST_HOLDERS).map((h) => `${h.cell}: ${name(h)} (${h.reason})`);
    const more = held_by.length > MOST_HOLDERS ? ` and ${count(held_by.length - MOST_HOLDERS)} or more others` : "";
    notes.push(`It may lack events from ${hosts.join(", ")}${more}.`);
  }
  if (silent_cells) notes.push(`It may lack events from the cells that do not answer: ${silent_cells.join(", ")}.`);
  if (losses) notes.push("It may lack events that were declared lost.", ...lossLines(losses));
  if (drops) notes.push(`It lacks any usage that dropped hosts had not confirmed. ${dropLines(drops)[0]}.`);
  if (unresolved) notes.push(`Its bills have ${plural(unresolved, "unresolved adjustment")}.`);
  if (left_out_before) notes.push(`The biller leaves out the windows before ${clock(left_out_before)}.`);
  return notes;
}

/** @type {() => void} */
export function showUsage() {
  const answer = usage.answer?.typed === tenant ? usage.answer : undefined;
  if (tenant) showFailure("usage-part", usage.failure, answer ? usage.answeredAt : 0);
  else showFailure("usage-part", fleet?.failure, fleet?.answeredAt ?? 0);
  byId("usage").hidden = !answer?.windows.length;
  const doubts = answer ? doubtsAbout(answer) : [];
  const state = !answer ? "Looking up" : answer.windows.length > 0 ? "Tenant" : `No ${doubts.length > 0 ? "known " : ""}usage since ${clock(answer.from)} by`;
  put(byId("usage-tenant"), { text: tenant ? `${state} ${visible(answer?.tenant ?? tenant)}` : "Enter a tenant's exact name to see its recent windows." });
  const notes = answer?.windows.length ? showFigures(answer) : [];
  fillList("usage-notes", "p", [...notes, ...doubts].map((text) => ({ content: { text } })));
}

/** Shows the plot and the table, and returns the notes on them. @type {(answer: Usage) => string[]} */
function showFigures(answer) {
  const measures = measuresOf(answer);
  const used = measures.find((m) => answer.windows.some(m.of));
  const measure = measures.find((m) => m.label === chosenLabel) ?? used ?? measures[0];
  fillList("usage-measure", "option", measures.map((m) => ({ content: { text: m.label } })));
  menu.selectedIndex = measures.indexOf(measure);
  showPlot(answer, measure);
  return notesOn(answer, showLines(answer, measure));
}

const menu = /** @type {HTMLSelectElement} */ (byId("usage-measure"));

/** Starts the lookup. @type {(ofFleet: Part<{bills: Bills}>) => void} */
export function watchUsage(ofFleet) {
  fleet = ofFleet;
  byId("usage-form").addEventListener("submit", (event) => {
    event.preventDefault();
    tenant = /** @type {HTMLInputElement} */ (byId("usage-name")).value;
    chosenLabel = "";
    usage.refresh();
    showUsage();
  });
  menu.addEventListener("change", () => {
    chosenLabel = menu.selectedOptions[0].textContent ?? "";
    showUsage();
  });
  void usage.poll(showUsage);
}
