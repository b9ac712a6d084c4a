// The table of windows: the newest first, a page at a time.

import { get, Refusal } from "./api.js";
import { byId, clock, count, dropLines, fill, lossLines, plural, put } from "./draw.js";

/** @typedef {import("./api.js").Manifest} Manifest */
/** @typedef {import("./api.js").Watermark} Watermark */
/** @typedef {{manifests: Manifest[], open: number, newest: boolean}} WindowPage */

const PAGE_ROWS = 10;

/** The start of the top row, once the reader has paged back. @type {number | undefined} */
let top;
let shown = { top: 0, present: 0, length: 0 };
/** Sealed windows do not change, and finding one searches the log. @type {Map<number, Manifest>} */
let sealed = new Map();

/** @type {(start: number) => Promise<Manifest[]>} */
async function manifestAt(start) {
  try {
    return [sealed.get(start) ?? (await get(`v1/windows/${new Date(start).toISOString()}?resealed=true`))];
  } catch (error) {
    if (error instanceof Refusal && error.code === "cursor_expired") return []; // past retention
    sealed.clear(); // the cell may have been recovered
    throw error;
  }
}

/** @type {(w: Watermark, seconds: number) => Promise<WindowPage>} */
export async function askWindows(w, seconds) {
  const length = seconds * 1000;
  /** @type {(time: string) => number} */
  const startOf = (time) => Math.floor(Date.parse(time) / length) * length;
  const oldestOpen = startOf(w.watermark);
  const present = Math.max(startOf(w.cell_clock), oldestOpen);
  shown = { top: top ?? present, present, length };
  const starts = Array.from({ length: PAGE_ROWS }, (_, back) => shown.top - back * length);
  // A cell's first watermark seals all the windows before it at one cursor. The one just after 1970 shows which cursor that is.
  const [beforeCell, ...found] = await Promise.all([length, ...starts].map(manifestAt));
  sealed = new Map([beforeCell, ...found].flat().filter((m) => m.sealed).map((m) => [Date.parse(m.start), m]));
  const manifests = found.flat().filter((m) => !m.sealed || m.events > 0 || m.to_cursor !== beforeCell[0]?.to_cursor);
  return { manifests, open: (present - oldestOpen) / length + 1, newest: top === undefined };
}

/** @type {(page: WindowPage, cell: string) => void} */
export function showWindows({ manifests, open, newest }, cell) {
  fill("windows", manifests.map((m) => {
    const losses = lossLines(m.losses.map((loss) => ({ ...loss, cell })));
    return [clock(m.start), m.sealed ? "sealed" : "open", count(m.events), count(m.moved), { text: [...losses, ...dropLines(m.drops)].join("\n") || "none" }];
  }));
  byId("windows-part").classList.toggle("wide", manifests.some((m) => m.losses.length > 0 || m.drops));
  put(byId("open-count"), `${plural(open, "open window")}.`);
  byId("newer").ariaDisabled = String(newest);
  byId("older").ariaDisabled = String(manifests.length < PAGE_ROWS);
}

/** @type {(refresh: () => void) => void} */
export function listenForPaging(refresh) {
  for (const [id, direction] of /** @type {const} */ ([["newer", 1], ["older", -1]])) {
    byId(id).addEventListener("click", () => {
      if (byId(id).ariaDisabled === "true") return;
      const next = (top ?? shown.top) + direction * PAGE_ROWS * shown.length;
      top = next < shown.present ? next : undefined;
      refresh();
    });
  }
}
