// Decides what is wrong with a fleet. Each cell is judged as its own page would judge it.

import { clock, name, plural, secondsBetween, span } from "./draw.js";
import { answers, problemsOfCell, worstFirst } from "./problems.js";

/** @typedef {import("./api.js").Holder} Holder */
/** @typedef {import("./problems.js").Problem} Problem */
/** @typedef {{cell: string, cell_id?: string, store: string[], leader: string, replicas: import("./api.js").Status[] | null, spares?: import("./api.js").Spare[], room?: string, error?: string}} CellHead */
/** @typedef {{hosts?: {live: number, fenced: number, connected: number}, readers?: import("./api.js").Reader[], losses?: import("./api.js").Loss[], drops?: import("./api.js").Drop[]}} CellLists */
/** @typedef {CellHead & CellLists & Partial<import("./api.js").Watermark>} CellReport */
/** @typedef {{window_start: string, window_end: string, complete_through: string, passed: import("./api.js").Passed[] | null, passed_omitted?: number, closed_at: string, events: number, losses: import("./api.js").Loss[], drops?: {host: string, epoch: number}[], adjustments: number, unresolved: number}} Window */
/** @typedef {{name: string, lost?: boolean, whole?: string}} PinnedCell */
/** @typedef {{clock: string, from?: string, standby?: boolean, read_through?: string, waiting_seconds: number, not_ready?: string}} Biller */
/** @typedef {{cells: PinnedCell[] | null, window_seconds: number, close_at?: {from: string, cutoff: boolean}[], closed_through?: string, frontier?: string, held_tenants: number, windows: Window[] | null, error?: string}} Bills */
/** @typedef {{watermark?: string, watermark_at_most?: string, furthest_cell?: string, held_by: (Holder & {cell: string})[]}} Summary */
/** @typedef {Summary & {cells: CellReport[], dropped_cells: CellReport[], bills: Bills, biller: Biller}} Fleet */

// A biller needs a moment to close a window.
const BILLING_BEHIND_SECONDS = 10;

/** @type {(c: CellReport) => string} */
export const cellName = (c) => c.cell || c.store.join(", ");
/** @type {(c: CellReport) => number | undefined} */
export const lagOf = (c) => (c.watermark && c.cell_clock ? Math.max(0, secondsBetween(c.watermark, c.cell_clock)) : undefined);

/** @type {(c: CellReport) => Problem[]} */
export function ofCell(c) {
  const replicas = (c.replicas ?? []).map((r) => ({ ...r, room: c.room }));
  if (!c.watermark && !replicas.some(answers)) return [{ text: "The cell does not answer", tone: "bad" }];
  const { watermark, cell_clock, held_by = [], troubles } = c;
  return worstFirst(problemsOfCell({
    watermark: watermark && cell_clock ? { fresh: { watermark, cell_clock, troubles } } : { failure: c.error ?? "no watermark" },
    holders: { fresh: cell_clock ? { cell_clock, held_by } : undefined },
    replicas: { fresh: replicas },
    readers: { fresh: c.readers },
    status: { fresh: { unconfirmed: held_by.some((h) => h.cause === "recovery_unconfirmed"), spares: c.spares } },
    hosts: {},
    askedByBiller: true,
  }));
}

/** @type {(c: CellReport) => Problem[]} */
export function ofDropped({ hosts }) {
  const present = hosts ? hosts.live + hosts.fenced : 0;
  return present > 0 ? [{ text: `It has ${plural(present, "host")}, and is not billed`, tone: "bad" }] : [];
}

/** @type {(f: Fleet) => boolean} */
export const closesAtCutoff = ({ bills }) => Boolean(bills.close_at?.at(-1)?.cutoff);

/** The time before which a cell lets this biller close windows. @type {(f: Fleet, c: CellReport) => string | undefined} */
export const closableIn = (f, c) => (closesAtCutoff(f) && c.cutoff) || c.watermark;

/** The same for the whole fleet. Times have one length, so they sort as text. @type {(f: Fleet) => string | undefined} */
export const closable = (f) => f.watermark && f.cells.map((c) => closableIn(f, c)).sort()[0];

/** The last window, if the bills are not proven up to its end. @type {(f: Fleet) => Window | undefined} */
export function unprovenWindow({ bills }) {
  const last = bills.windows?.[0];
  return last && last.complete_through < last.window_end ? last : undefined;
}

/** Whether the hosts that hold the watermark leave billing free to go on. @type {(f: Fleet) => boolean} */
const billsGoOn = (f) => closesAtCutoff(f) && f.cells.every((c) => c.cell_clock && c.watermark && secondsBetween(c.cutoff ?? c.watermark, c.cell_clock) < BILLING_BEHIND_SECONDS);

/** How far the fleet has gone past the end of the first window that is not billed. @type {(f: Fleet) => number} */
function billingBehind(f) {
  const { watermark, bills, biller } = f;
  if (!watermark) return 0;
  if (bills.closed_through) return secondsBetween(bills.closed_through, closable(f) ?? watermark) - bills.window_seconds;
  return Math.max(biller.waiting_seconds, biller.read_through ? secondsBetween(biller.read_through, watermark) : 0);
}

/** @type {(f: Fleet) => Generator<Problem>} */
function* ofBilling(f) {
  if (f.bills.error) yield { text: "The billing database cannot be read", tone: "bad" };
  const behind = billingBehind(f);
  if (behind > BILLING_BEHIND_SECONDS) yield { text: `Billing is ${span(behind)} behind the ${closesAtCutoff(f) ? "cutoff" : "watermark"}`, tone: "bad" };
  else if (f.biller.not_ready) yield { text: "The biller is not ready", tone: "warn" };
  const unproven = unprovenWindow(f);
  if (unproven) yield { text: `The last ${span(secondsBetween(unproven.complete_through, unproven.window_end))} of bills are not proven`, tone: "warn" };
  const doubtful = f.bills.windows?.find((w) => w.unresolved > 0);
  if (doubtful) yield { text: `The window of ${clock(doubtful.window_start)} has unresolved adjustments`, tone: "warn" };
}

/** @type {(f: Fleet) => Generator<Problem>} */
function* ofTheCells(f) {
  const silent = f.cells.filter((c) => !c.watermark);
  if (silent.length > 0) {
    const who = silent.length === 1 ? `Cell ${cellName(silent[0])} gives` : `${silent.length} cells give`;
    yield { text: `${who} no watermark, so no window can close`, tone: "bad" };
  }
  const troubled = f.cells.filter((c) => c.watermark).map((c) => ({ c, worst: ofCell(c)[0] })).filter(({ worst }) => worst);
  const stalled = f.held_by.filter((h) => h.reason !== "healthy");
  const held = troubled.filter(({ c }) => stalled.some((h) => h.cell === c.cell));
  const goesOn = billsGoOn(f) ? "; bills do not wait" : "";
  // Hosts in several cells are summed up. One cell's own words say more.
  const summed = held.length > 1 ? held : [];
  if (summed.length > 0) {
    const who = `${plural(stalled.length, "host")} in ${summed.length} cells, the furthest ${name(stalled[0])} in ${stalled[0].cell}`;
    const lag = Math.max(...summed.map(({ c }) => lagOf(c) ?? 0));
    yield { text: `Held back ${span(lag)} by ${who}${goesOn}`, tone: worstFirst(summed.map(({ worst }) => worst))[0].tone };
  }
  for (const { c } of troubled) {
    const isSummed = summed.some((s) => s.c === c);
    for (const { text, tone, holds } of ofCell(c)) if (!(isSummed && holds)) yield { text: `${c.cell}: ${text}${holds ? goesOn : ""}`, tone };
  }
  for (const c of f.dropped_cells) for (const { text, tone } of ofDropped(c)) yield { text: `${c.cell} was dropped: ${text}`, tone };
}

/** @type {(f: Fleet) => Problem[]} */
export const problemsOfFleet = (f) => worstFirst([...ofTheCells(f), ...ofBilling(f)]);
