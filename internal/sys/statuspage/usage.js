// Looks a tenant up in a biller's /v1/usage, and plots its recent windows or the days of a month.
// The page's address has what was asked, so that it can be shared. The tenant's text is only ever set as text.

import { get, Part } from "./api.js";
import { byId, clock, count, dropLines, fill, fillList, lossLines, name, passedHosts, plural, put, resize, showFailure } from "./draw.js";

/** @typedef {number | string} Sum */
/** @typedef {{running_us: Sum, vcpu_milli_us: Sum, memory_mib_us: Sum, values: Record<string, Sum>, sizes_us: Record<string, Sum>}} Amounts */
/** @typedef {Amounts & {lines: (Amounts & {dimensions: Record<string, string>})[], lines_omitted?: boolean}} Total */
/** @typedef {Amounts & {window_start: string, closed: boolean}} Row */
/** @typedef {{day: string, end: string, closed: boolean, total: Total}} Day */
/** @typedef {{cell: string, host: string, epoch: number, reason: string}} Holder */
/** @typedef {{complete_through?: string, passed?: import("./api.js").Passed[], losses?: import("./api.js").Loss[], drops?: import("./api.js").Drop[], unresolved?: number, left_out_before?: string}} Doubts */
/** @typedef {Doubts & {tenant: string, as_of: string, closed_through?: string, closed: Total, open: Total, windows?: Row[], days?: Day[], held_by: Holder[], silent_cells?: string[]}} Reply */
/** @typedef {{tenant: string, month: string, tz: string}} View What was asked. With no month, it is the recent windows. */
/** @typedef {{slot: number, label: string, state: string, amounts: Amounts, lines?: Total}} Bar A window or a day. */
/** @typedef {{bars: Bar[], slots: number, each: string, first: string, last: string, range: string}} Plot */
/** @typedef {Reply & Plot & {view: View, windowMS: number}} Usage */
/** @typedef {{label: string, of: (a: Amounts) => bigint, perUnit: bigint}} Measure Sums stay exact, and are divided by perUnit only to be shown. */
/** @typedef {{closed_through?: string, window_seconds?: number}} Bills */

const CLOSED_WINDOWS = 24;
const MOST_LINES = 10;
const MOST_DAY_LINES = 4;
const MOST_HOLDERS = 5;
const MONTH_POLL_MS = 15_000; // a month takes the database far longer than a few windows

/** @type {View} */
let view = { tenant: "", month: "", tz: "" };
let chosenLabel = "";
/** @type {Part<{bills: Bills}> | undefined} */
let fleet;
/** @type {Bills | undefined} The last that the database gave. */
let bills;

/** @type {Part<Usage>} */
const usage = new Part(async () => {
  if (fleet?.answer?.bills.window_seconds) bills = fleet.answer.bills;
  const asked = view;
  if (!asked.tenant || !bills?.window_seconds) return undefined;
  if (asked.month && usage.answer?.view === asked && Date.now() - usage.answeredAt < MONTH_POLL_MS) return undefined;
  const windowMS = bills.window_seconds * 1000;
  const from = bills.closed_through ? Date.parse(bills.closed_through) - CLOSED_WINDOWS * windowMS : 0;
  /** @type {Record<string, string>} */
  const range = asked.month ? { by: "day", period: asked.month, tz: asked.tz } : { by: "window", from: new Date(from || windowMS).toISOString() };
  /** @type {(tenant: string) => Promise<Reply>} */
  const ask = (tenant) => get(`v1/usage?${new URLSearchParams({ tenant, ...range })}`);
  /** @type {(reply: Reply) => boolean} */
  const hasRows = (reply) => Boolean((reply.windows ?? reply.days)?.length);
  let reply = await ask(asked.tenant);
  // A name may have spaces around it, but a pasted one mostly has them by mistake.
  if (!hasRows(reply) && ![asked.tenant, ""].includes(asked.tenant.trim())) {
    const trimmed = await ask(asked.tenant.trim());
    if (hasRows(trimmed)) reply = trimmed;
  }
  return { ...reply, ...(asked.month ? plotOfDays(reply, asked) : plotOfWindows(reply, from, windowMS)), view: asked, windowMS };
}, "the biller");

/** @type {(reply: Reply, closed: boolean, endMS: number) => string} */
const stateOf = ({ complete_through }, closed, endMS) => (!closed ? "open" : complete_through && endMS > Date.parse(complete_through) ? "unproven" : "billed");

/** Takes a start of 0 if no window has closed. @type {(reply: Reply, start: number, windowMS: number) => Plot} */
function plotOfWindows(reply, start, windowMS) {
  const { windows = [], as_of } = reply;
  const from = start || (Math.floor(Date.parse(windows[0]?.window_start ?? as_of) / windowMS) - CLOSED_WINDOWS) * windowMS;
  const bars = windows.map((w) => {
    const at = Date.parse(w.window_start);
    return { slot: (at - from) / windowMS, label: clock(at), state: stateOf(reply, w.closed, at + windowMS), amounts: w };
  });
  const slots = Math.max(Math.ceil((Date.parse(as_of) - from) / windowMS), ...bars.map((bar) => bar.slot + 1), 1);
  return { bars, slots, each: "window", first: clock(from), last: clock(from + slots * windowMS), range: `since ${clock(from)}` };
}

/** @type {(reply: Reply, view: View) => Plot} */
function plotOfDays(reply, { month, tz }) {
  const [year, number] = month.split("-").map(Number);
  const slots = new Date(Date.UTC(year, number, 0)).getUTCDate();
  const bars = (reply.days ?? []).map(({ day, end, closed, total }) => (
    { slot: Number(day.slice(-2)) - 1, label: day, state: stateOf(reply, closed, Date.parse(end)), amounts: total, lines: total }));
  return { bars, slots, each: "day", first: `${month}-01`, last: `${month}-${slots}`, range: `in ${month} (${tz || "UTC"})` };
}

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

/** Draws the bars. An adjustment can make one negative, which is then a refund. @type {(plot: Plot, measure: Measure) => void} */
function showPlot({ bars, slots, each, first, last }, measure) {
  const values = bars.map((bar) => measure.of(bar.amounts));
  const [low, high] = [values.reduce((a, b) => (a < b ? a : b), 0n), values.reduce((a, b) => (a > b ? a : b), 0n)];
  const percent = 100 / Number(high - low || 1);
  resize(byId("usage-plot"), "i", bars.length).forEach((bar, i) => {
    const { slot, label, state } = bars[i];
    bar.className = values[i] < 0 ? `${state} refund` : state;
    bar.title = `${label}, ${state}: ${values[i] < 0 ? "a refund, " : ""}${amount(values[i], measure)}`;
    Object.assign(bar.style, {
      left: `${(slot / slots) * 100}%`,
      width: `${85 / slots}%`,
      bottom: `${(Math.min(Number(values[i]), 0) - Number(low)) * percent}%`,
      height: `${Math.abs(Number(values[i])) * percent}%`,
    });
  });
  byId("usage-plot").style.setProperty("--zero", `${-Number(low) * percent}%`);
  byId("usage-refund").hidden = low === 0n;
  byId("usage-unproven").hidden = !byId("usage-plot").querySelector(".unproven");
  const scale = `${measure.label} in each ${each}, from ${amount(low, measure)} to ${amount(high, measure)}`;
  byId("usage-plot").ariaLabel = scale;
  put(byId("usage-scale"), { text: scale });
  put(byId("usage-from"), first);
  put(byId("usage-to"), last);
}

/** @type {(line: Total["lines"][number]) => string} */
const textOf = (line) => Object.entries(line.dimensions).map((pair) => pair.join("=")).join(", ") || "No dimensions";

/** Shows each day's total, and how much of it some lines have. @type {(bars: Bar[], measure: Measure, names: string[]) => void} */
function showDays(bars, measure, names) {
  const shown = names.slice(0, MOST_DAY_LINES);
  const hasOthers = names.length > shown.length;
  fillList("usage-days-head", "th", ["Day", "State", "All", ...shown, ...(hasOthers ? ["Other lines"] : [])].map((text) => ({ content: { text } })));
  fill("usage-days", bars.map(({ label, state, amounts, lines }) => {
    const all = measure.of(amounts);
    const sums = shown.map((name) => (lines?.lines ?? []).filter((line) => textOf(line) === name).reduce((sum, line) => sum + measure.of(line), 0n));
    const parts = [...sums, sums.reduce((rest, sum) => rest - sum, all)].map((sum) => (lines?.lines_omitted ? "Too many lines" : amount(sum, measure)));
    return [label, state, amount(all, measure), ...parts];
  }));
}

/** Shows the totals, and the largest lines. Returns the names of all the lines, largest first. @type {(u: Usage, measure: Measure) => string[]} */
function showLines({ closed, open }, measure) {
  /** @type {Map<string, [bigint, bigint]>} */
  const lines = new Map();
  [closed, open].forEach((total, side) => {
    for (const line of closed.lines_omitted || open.lines_omitted ? [] : total.lines) {
      const text = textOf(line);
      const sums = lines.get(text) ?? [0n, 0n];
      sums[side] += measure.of(line);
      lines.set(text, sums);
    }
  });
  const largest = [...lines].filter(([, sums]) => sums.some(Boolean)).sort(([, a], [, b]) => Number(b[0] + b[1] - a[0] - a[1]));
  /** @type {[string, [bigint, bigint]][]} */
  const rows = [["All", [measure.of(closed), measure.of(open)]], ...largest.slice(0, MOST_LINES)];
  fill("usage-lines", rows.map(([text, [billed, unbilled]]) => [{ text }, ...[billed, unbilled, billed + unbilled].map((sum) => amount(sum, measure))]));
  return largest.map(([text]) => text);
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
  const { tenant, month } = view;
  const answer = usage.answer?.view === view ? usage.answer : undefined;
  if (tenant) showFailure("usage-part", usage.failure, answer ? usage.answeredAt : 0);
  else showFailure("usage-part", fleet?.failure, fleet?.answeredAt ?? 0);
  byId("usage").hidden = !answer?.bars.length;
  const doubts = answer ? doubtsAbout(answer) : [];
  const found = month ? `Usage ${answer?.range} by` : "Tenant";
  const state = !answer ? "Looking up" : answer.bars.length > 0 ? found : `No ${doubts.length > 0 ? "known " : ""}usage ${answer.range} by`;
  const prompt = "Enter a tenant's exact name to see its recent windows. Add a month to see its days.";
  put(byId("usage-tenant"), { text: tenant ? `${state} ${visible(answer?.tenant ?? tenant)}` : prompt });
  const notes = answer?.bars.length ? showFigures(answer) : [];
  fillList("usage-notes", "p", [...notes, ...doubts].map((text) => ({ content: { text } })));
}

/** Shows the plot and the table, and returns the notes on them. @type {(answer: Usage) => string[]} */
function showFigures(answer) {
  const measures = measuresOf(answer);
  const used = measures.find((m) => answer.bars.some((bar) => m.of(bar.amounts)));
  const measure = measures.find((m) => m.label === chosenLabel) ?? used ?? measures[0];
  fillList("usage-measure", "option", measures.map((m) => ({ content: { text: m.label } })));
  menu.selectedIndex = measures.indexOf(measure);
  showPlot(answer, measure);
  const names = showLines(answer, measure);
  byId("usage-month-table").hidden = !view.month;
  showDays(view.month ? answer.bars : [], measure, names);
  return notesOn(answer, names.length - MOST_LINES);
}

const menu = /** @type {HTMLSelectElement} */ (byId("usage-measure"));

const [nameInput, monthInput, zoneInput] = ["usage-name", "usage-month", "usage-zone"].map((id) => /** @type {HTMLInputElement} */ (byId(id)));

/** Puts the view in the page's address, after the #, which no server logs. */
function share() {
  const fields = Object.entries({ ...view, amount: chosenLabel }).filter(([, value]) => value);
  history.replaceState(null, "", `#${new URLSearchParams(fields)}`);
  Object.assign(byId("usage-link"), { href: location.href, hidden: !view.tenant });
}

/** @type {(asked: View, label: string) => void} */
function lookUp(asked, label) {
  [view, chosenLabel] = [asked, label];
  share();
  usage.refresh();
  showUsage();
}

function followLink() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const [tenant, month, tz, label] = ["tenant", "month", "tz", "amount"].map((name) => fields.get(name) ?? "");
  if (!tenant) return;
  [nameInput.value, monthInput.value, zoneInput.value] = [tenant, month, tz];
  lookUp({ tenant, month, tz }, label);
  byId("usage-part").scrollIntoView();
}

/** Starts the lookup. @type {(ofFleet: Part<{bills: Bills}>) => void} */
export function watchUsage(ofFleet) {
  fleet = ofFleet;
  byId("usage-form").addEventListener("submit", (event) => {
    event.preventDefault();
    lookUp({ tenant: nameInput.value, month: monthInput.value, tz: zoneInput.value.trim() }, "");
  });
  menu.addEventListener("change", () => {
    chosenLabel = menu.selectedOptions[0].textContent ?? "";
    share();
    showUsage();
  });
  addEventListener("hashchange", followLink);
  followLink();
  void usage.poll(showUsage);
}
